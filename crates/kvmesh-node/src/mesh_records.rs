//! Applies the mesh's records to the node: all of them at the start, and then each change.

use std::sync::Arc;

use kvmesh_net::mesh::{MemberTopic, MeshChange};
use tokio::sync::mpsc;

use crate::shared::Shared;

impl Shared {
    pub fn load_records(&self) {
        self.load_published_texts();
        self.load_trust();
        for record in self
            .mesh
            .iter()
            .flat_map(|mesh| mesh.get_records(MemberTopic::TemplateAdvertisement))
        {
            self.load_advertisement(&record);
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
                shared.load_published_texts();
                shared.load_trust();
                shared.queue_published_jobs();
                shared.rebase_advertisements();
            }
            MeshChange::Record(record) if record.topic == MemberTopic::TemplateAdvertisement => {
                if let Some((template_id, trending_text)) = shared.load_advertisement(&record) {
                    shared.handle_advertisement(template_id, trending_text);
                }
            }
            MeshChange::Record(_) => shared.load_trust(),
            MeshChange::Member(_) => {}
        }
    }
}
