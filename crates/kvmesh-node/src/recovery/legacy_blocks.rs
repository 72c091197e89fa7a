//! Replaces the quarantined blocks of earlier releases by computing them again.

use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use tokio::sync::Notify;

use crate::environment::Environment;
use crate::household::Household;
use crate::placement::pinning::Pinner;
use crate::scheduling::jobs::Purpose;
use crate::scheduling::work_queue::WorkQueue;
use crate::templates::{Template, TemplateRegistry};
use crate::trust::Trust;

/// Each pass tokenizes the marked texts, and the store reports blocks for minutes after a start.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(new)]
pub struct LegacyRecovery {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    trust: Arc<Trust>,
    work: Arc<WorkQueue>,
    household: Arc<Household>,
    pinner: Arc<Pinner>,
    #[new(default)]
    resident_texts_changed: Notify,
}

impl LegacyRecovery {
    fn list_quarantined_templates(&self) -> Vec<Arc<Template>> {
        let published_templates = (self.templates.get_published_texts().into_iter())
            .filter(|text| self.trust.is_any_quarantined(&text.blocks))
            .filter_map(|text| self.templates.resolve_published(text.get_anchor()));
        let marked_templates = (self.templates.list_own_texts().into_iter())
            .filter_map(|text| self.templates.resolve_template(text))
            .filter(|template| {
                // A registered text that no prompt has used has leading blocks in common with its base.
                let is_marked = self
                    .templates
                    .library()
                    .is_marked_here(&template.version.id);
                let start = if is_marked {
                    0
                } else {
                    template.chain.len() - 1
                };
                self.trust.is_any_quarantined(&template.chain[start..])
            });
        published_templates.chain(marked_templates).collect()
    }

    /// Recomputes the quarantined blocks whose tokens this box knows, as the store finds them. A prompt
    /// that needs one of the others computes and replaces it.
    pub async fn recompute_legacy_blocks(self: Arc<Self>) {
        self.templates.library().wait_until_loaded().await;
        loop {
            tokio::select! {
                biased;
                () = self.env.store.wait_for_legacy_block() => self.trust.quarantine_legacy_blocks(),
                () = self.resident_texts_changed.notified() => {}
            }
            if !self.trust.has_quarantined_blocks() {
                continue;
            }
            for template in self.list_quarantined_templates() {
                self.work.run_job(Purpose::Attestation, template).await;
            }
            self.pinner.queue_published_jobs(false);
            self.household
                .rebuild_prefixes_with(|ids| self.trust.is_any_quarantined(ids));
            self.work.wake_scheduler();
            tokio::time::sleep(MIN_PASS_INTERVAL).await;
        }
    }

    pub fn handle_resident_text_change(&self) {
        self.resident_texts_changed.notify_one();
    }
}
