//! Ends the sharing of a marked text.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use derive_new::new;
use kvmesh_net::mesh::Urgency;
use kvmesh_platform::Disk;

use crate::cache::BlockCache;
use crate::demand::advertiser::Advertiser;
use crate::demand::rendezvous::client::RendezvousClient;
use crate::environment::Environment;
use crate::scheduling::work_queue::WorkQueue;
use crate::templates::TemplateRegistry;

#[derive(new)]
pub struct Withdrawer {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    cache: Arc<BlockCache>,
    work: Arc<WorkQueue>,
    advertiser: Arc<Advertiser>,
    rendezvous: Arc<RendezvousClient>,
}

impl Withdrawer {
    /// Withdraws the texts whose registration ended while this process was not running.
    pub async fn withdraw_unregistered_texts(self: Arc<Self>) {
        let library = self.templates.library();
        library.wait_until_loaded().await;
        let resident_ids = self.templates.list_resident_text_ids();
        for (id, text) in library.list_unregistered_texts(&resident_ids) {
            if let Some((joined_text, _)) = self.templates.join_text(&text) {
                // The entry is of another fingerprint.
                if resident_ids.contains(&self.templates.derive_whole_text_id(&joined_text)) {
                    continue;
                }
                self.withdraw_text(&joined_text);
            }
            library.withdraw_entry(id);
        }
    }

    /// Stops serving the text and the state of `text` at once, and then deletes its blocks.
    pub fn withdraw_text(self: &Arc<Self>, text: &str) {
        (self.templates.withdrawal_count).fetch_add(1, Ordering::Relaxed);
        let template = self
            .templates
            .resolve_template(self.templates.split_marked_text(text));
        let template = template.filter(|template| !template.is_published());
        // A report would be the first that any box hears of an unused text.
        let is_used = (template.iter()).any(|template| {
            self.templates
                .library()
                .get_text(&template.version.id)
                .is_some()
        });
        self.templates.library().withdraw_text(
            template.as_ref().map(|template| template.version.id),
            &self.env.key_space.fingerprint,
            self.templates.derive_whole_text_id(text),
            text,
        );
        let Some(template) = template else {
            return;
        };
        let slot = self
            .advertiser
            .lock_table()
            .end_advertisement(&template.version.id);
        self.advertiser.clear_slots(slot, Urgency::Normal);
        let withdrawer = self.clone();
        self.env.platform.spawn(async move {
            // The queued prompts and the running job would cache the blocks again.
            withdrawer.work.wait_until_drained().await;
            withdrawer.cache.wait_for_pending_writes().await;
            for id in template.layout.list_template_blocks() {
                if withdrawer
                    .templates
                    .library()
                    .list_certificates(&id)
                    .is_empty()
                {
                    withdrawer.cache.remove_cached_block(&id).await;
                }
            }
            // After a failure, the blocks may reappear, but are not served.
            let _ = withdrawer
                .env
                .platform
                .disk
                .sync_directory(kvmesh_store::BLOCK_DIRECTORY)
                .await;
            if is_used {
                withdrawer
                    .rendezvous
                    .report_withdrawal(template.version)
                    .await;
            }
        });
    }
}
