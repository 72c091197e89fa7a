//! Applies the mesh's records to the node: all of them at the start, and then each change.

use std::collections::BTreeSet;
use std::sync::Arc;

use derive_new::new;
use kvmesh_core::template::TemplateVersion;
use kvmesh_net::mesh::{MemberTopic, MeshChange};
use tokio::sync::mpsc;

use crate::client_profiles::ProfilePreparer;
use crate::demand::advertisements::Advertisements;
use crate::demand::rendezvous::client::RendezvousClient;
use crate::environment::Environment;
use crate::household::Household;
use crate::placement::pinning::Pinner;
use crate::placement::planner::Replicator;
use crate::placement::saver::Saver;
use crate::scheduling::work_queue::WorkQueue;
use crate::templates::TemplateRegistry;
use crate::trust::Trust;
use crate::trust::certification::Certifier;
use crate::trust::verifier::Verifier;

#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub struct RecordFollower {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    trust: Arc<Trust>,
    work: Arc<WorkQueue>,
    household: Arc<Household>,
    advertisements: Arc<Advertisements>,
    verifier: Arc<Verifier>,
    rendezvous: Arc<RendezvousClient>,
    certifier: Arc<Certifier>,
    pinner: Arc<Pinner>,
    saver: Arc<Saver>,
    replicator: Arc<Replicator>,
    profile_preparer: Arc<ProfilePreparer>,
}

impl RecordFollower {
    pub async fn load_records(&self) {
        self.templates.load_published_texts().await;
        for record in self
            .env
            .mesh
            .iter()
            .flat_map(|mesh| mesh.get_records(MemberTopic::TemplateAdvertisement))
        {
            self.advertisements.load_advertisement(&record);
        }
    }

    /// Call when an advertisement or a published text arrives, because either may be first.
    fn apply_attestations(&self, version: TemplateVersion) {
        // The publication of a marked text also moves it to another rendezvous box.
        if self.trust.inherit_certificate(version).is_some()
            && let Some((_, advertisement)) = self.advertisements.get_advertisement(&version)
            && self.advertisements.is_flash_scarce()
            && self.rendezvous.is_holder(&advertisement)
        {
            self.rendezvous.report_holding(version, true);
        }
        self.advertisements.apply_advertised_attestations(version);
    }

    /// The trusted box and the verifier both have the text, so they compute it side by side.
    fn attest_publications(&self, names: &BTreeSet<String>) {
        let mut texts = self.templates.get_published_texts();
        texts.retain(|text| names.contains(&text.name));
        for text in texts {
            self.apply_attestations(text.get_version());
            let mut verifiers = self.trust.select_confirmed_verifiers(text.get_anchor());
            verifiers.retain(|id| text.trusted_boxes.first() != Some(id));
            if text.trusted_boxes.contains(&self.env.local_id()) {
                self.certifier.certify_published_text(&text);
            } else if verifiers.first() == Some(&self.env.local_id())
                && let Some(template) = self.templates.resolve_published(text.get_anchor())
            {
                self.verifier
                    .start_verification(template.version, self.env.local_id(), None);
            }
        }
    }

    pub async fn follow_mesh_changes(
        self: Arc<Self>,
        mut changes: mpsc::UnboundedReceiver<MeshChange>,
    ) {
        while let Some(change) = changes.recv().await {
            match change {
                MeshChange::PublishedTemplates => {
                    let names = self.templates.load_published_texts().await;
                    self.profile_preparer.handle_log_change();
                    if !names.is_empty() {
                        self.pinner.queue_published_jobs(false);
                        self.saver.unstage_superseded_copies();
                        self.replicator.record_edits(&names);
                        self.certifier.handle_publications(&names);
                        self.attest_publications(&names);
                        self.household.invalidate_prefixes(&names);
                        self.work.wake_scheduler();
                        self.rendezvous.hand_over_templates(Some(&names));
                        let follower = self.clone();
                        self.env.platform.spawn(async move {
                            for version in
                                follower.advertisements.rebase_advertisements(&names).await
                            {
                                follower.replicator.handle_advertisement(version, None);
                            }
                        });
                    }
                }
                MeshChange::Record(record)
                    if record.topic == MemberTopic::TemplateAdvertisement =>
                {
                    if let Some((version, trending_text)) =
                        self.advertisements.load_advertisement(&record)
                    {
                        self.apply_attestations(version);
                        self.replicator.handle_advertisement(version, trending_text);
                    }
                }
                MeshChange::Record(record) if record.topic == MemberTopic::Evidence => {
                    self.trust.restore_accusation(&record)
                }
                MeshChange::Member(_) => self.certifier.handle_signer_change(),
                MeshChange::Record(_) => {}
            }
        }
    }
}
