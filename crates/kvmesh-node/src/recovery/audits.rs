//! Repeats the audits that a restart, a full queue or a spent budget has dropped.

use std::sync::Arc;
use std::time::Duration;

use crate::environment::Environment;
use crate::scheduling::jobs::Purpose;
use crate::scheduling::work_queue::WorkQueue;
use crate::templates::TemplateRegistry;

/// In this time the background budget regains about one template's computation.
const PASS_INTERVAL: Duration = Duration::from_secs(1800);

pub async fn resume_audits(
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    work: Arc<WorkQueue>,
) {
    // An audit's reads and writes would delay the return of the saved blocks to the catalogs.
    env.store.wait_until_verified().await;
    templates.library().wait_until_loaded().await;
    loop {
        for (text, digests) in templates.library().list_unaudited_texts() {
            // An edit of its base may have left the template none of the fetched blocks.
            if let Some(template) = templates.resolve_in_background(text).await
                && (template.layout.list_blocks().iter())
                    .any(|id| digests.keys().any(|(key, _)| *key == id.key))
            {
                work.run_job(Purpose::Attestation, template).await;
            }
        }
        tokio::time::sleep(PASS_INTERVAL).await;
    }
}
