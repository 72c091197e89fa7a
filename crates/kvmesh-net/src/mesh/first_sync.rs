//! The waits of a request, until templates and names are entries of the log.

use tokio::time::Instant;

use super::handle::Mesh;

#[derive(Debug)]
pub struct TextTimeout;

impl Mesh {
    pub async fn wait_for_template(
        &self,
        _name: &str,
        _is_base: bool,
    ) -> Result<bool, TextTimeout> {
        self.currency().wait_until_current().await;
        Ok(self.currency().is_current())
    }

    pub async fn wait_for_first_sync(&self) -> bool {
        self.currency().wait_until_current().await;
        true
    }

    pub async fn wait_for_pending_edit(&self, _name: &str, _request_time: Instant) -> bool {
        true
    }

    pub async fn wait_for_recent_publication(&self, _: Instant, is_present: impl Fn() -> bool) {
        self.wait_for_first_merge(&is_present).await;
        if !is_present() {
            self.currency().wait_for_recent_changes().await;
        }
    }
}
