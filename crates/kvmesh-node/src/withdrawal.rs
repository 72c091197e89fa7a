//! Ends the sharing of a marked text.

use std::sync::Arc;

use derive_new::new;
use kvmesh_platform::Disk;

use crate::cache::BlockCache;
use crate::demand::rendezvous::client::RendezvousClient;
use crate::environment::Environment;
use crate::templates::TemplateRegistry;
use crate::work_queue::WorkQueue;

#[derive(new)]
pub struct Withdrawer {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    cache: Arc<BlockCache>,
    work: Arc<WorkQueue>,
    rendezvous: Arc<RendezvousClient>,
}

impl Withdrawer {
    /// Stops serving the text and the state of `text` at once, and then deletes its blocks.
    pub fn withdraw_text(self: &Arc<Self>, text: &str) {
        let template = self
            .templates
            .resolve_template(self.templates.split_marked_text(text));
        let Some(template) = template.filter(|template| !template.is_published()) else {
            return;
        };
        self.templates
            .library()
            .withdraw_text(template.version.id, text);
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
            // After a failure, the blocks may reappear in the summary, but are not served.
            let _ = withdrawer
                .env
                .platform
                .disk
                .sync_directory(kvmesh_store::BLOCK_DIRECTORY)
                .await;
            withdrawer
                .rendezvous
                .report_withdrawal(template.version)
                .await;
        });
    }
}
