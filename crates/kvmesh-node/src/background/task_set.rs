//! Background tasks of which at most one runs per key.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_platform::Platform;
use parking_lot::Mutex;

/// Bounds the texts that waiting tasks hold. Callers retry on their own schedule.
const MAX_TASK_COUNT: usize = 64;

pub struct TaskSet<Key>(Arc<Mutex<BTreeSet<Key>>>);

impl<Key> Default for TaskSet<Key> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Key: Copy + Ord + Send + 'static> TaskSet<Key> {
    pub fn list_keys(&self) -> Vec<Key> {
        self.0.lock().iter().copied().collect()
    }

    /// Returns whether `task` was started.
    pub fn spawn(
        &self,
        platform: &Platform,
        key: Key,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> bool {
        let is_new = {
            let mut keys = self.0.lock();
            keys.len() < MAX_TASK_COUNT && keys.insert(key)
        };
        if is_new {
            let keys = self.0.clone();
            platform.spawn(async move {
                task.await;
                keys.lock().remove(&key);
            });
        }
        is_new
    }
}
