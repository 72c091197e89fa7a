//! Matches responses to requests, and repeats unanswered requests.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

pub(super) struct PendingRequests<Key, Response> {
    senders: Mutex<BTreeMap<Key, oneshot::Sender<Response>>>,
}

impl<Key, Response> Default for PendingRequests<Key, Response> {
    fn default() -> Self {
        Self {
            senders: Mutex::default(),
        }
    }
}

/// Unregisters a request when its future ends or is dropped.
struct Registration<'a, Key: Ord, Response>(&'a PendingRequests<Key, Response>, Key);

impl<Key: Ord, Response> Drop for Registration<'_, Key, Response> {
    fn drop(&mut self) {
        self.0.senders.lock().remove(&self.1);
    }
}

impl<Key: Ord + Copy, Response> PendingRequests<Key, Response> {
    /// Calls `send_request` up to `attempt_count` times, evenly over `timeout`.
    pub async fn run_request(
        &self,
        key: Key,
        attempt_count: u32,
        timeout: Duration,
        send_request: impl Fn(),
    ) -> Option<Response> {
        let (sender, mut receiver) = oneshot::channel();
        self.senders.lock().insert(key, sender);
        let _registration = Registration(self, key);
        let attempt_count = attempt_count.max(1);
        for _ in 0..attempt_count {
            send_request();
            if let Ok(result) = tokio::time::timeout(timeout / attempt_count, &mut receiver).await {
                return result.ok();
            }
        }
        None
    }

    pub fn complete_request(&self, key: &Key, response: Response) {
        if let Some(sender) = self.senders.lock().remove(key) {
            let _ = sender.send(response);
        }
    }
}
