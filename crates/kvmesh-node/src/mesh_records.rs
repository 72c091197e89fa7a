//! Applies the mesh's records to the node: all of them at the start, and then each change.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_net::mesh::{MemberTopic, MeshChange};
use tokio::sync::mpsc;

use crate::shared::Shared;

impl Shared {
    pub fn load_records(&self) {
        self.load_published_texts();
        for record in self
            .mesh
            .iter()
            .flat_map(|mesh| mesh.get_records(MemberTopic::TemplateAdvertisement))
        {
            self.load_advertisement(&record);
        }
    }

    /// The trusted box and the verifier both have the text, so they compute it side by side.
    fn attest_publications(self: &Arc<Self>, names: &BTreeSet<String>) {
        for name in names {
            let Some(text) = self.published.lock().get(&(false, name.clone())) else {
                continue;
            };
            let mut verifiers = self.select_verifiers(text.get_anchor());
            verifiers.retain(|id| text.trusted_boxes.first() != Some(id));
            if text.trusted_boxes.contains(&self.local_id()) {
                self.certify_published_text(&text);
            } else if verifiers.first() == Some(&self.local_id())
                && let Some(template) = self.resolve_published(text.get_anchor())
            {
                self.start_verification(template.version, self.local_id());
            }
        }
    }
}

pub async fn follow_mesh_changes(
    shared: Arc<Shared>,
    mut changes: mpsc::UnboundedReceiver<MeshChange>,
) {
    while let Some(change) = changes.recv().await {
        match change {
            MeshChange::PublishedTemplates => {
                let names = shared.load_published_texts();
                if !names.is_empty() {
                    shared.queue_published_jobs(false);
                    shared.attest_publications(&names);
                    shared.invalidate_prefixes(&names);
                    shared.hand_over_templates(Some(&names));
                    shared.rebase_advertisements();
                }
            }
            MeshChange::Record(record) if record.topic == MemberTopic::TemplateAdvertisement => {
                if let Some((version, trending_text)) = shared.load_advertisement(&record) {
                    shared.apply_advertised_attestations(version);
                    shared.handle_advertisement(version, trending_text);
                }
            }
            MeshChange::Record(_) | MeshChange::Member(_) => {}
        }
    }
}
