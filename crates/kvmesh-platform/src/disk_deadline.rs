//! Deadlines for disk operations, which a card cannot cancel.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::Spawner;

/// What an overdue operation blocks until it returns. A hung read does not block the write that
/// replaces its file.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    Read(String),
    Write(String),
}

#[derive(Clone)]
pub(crate) struct Deadlines {
    pub spawner: Arc<dyn Spawner>,
    /// The overdue operation owns the strong reference.
    overdue_accesses: Arc<Mutex<BTreeMap<Access, Weak<()>>>>,
}

impl Deadlines {
    pub fn new(spawner: Arc<dyn Spawner>) -> Self {
        Self {
            spawner,
            overdue_accesses: Arc::default(),
        }
    }

    /// Fails with `TimedOut` after `duration`, or at once while an operation with one of `accesses`
    /// is overdue. So retries occupy no further thread, and no write overtakes an earlier one.
    pub async fn run_operation<T: 'static>(
        self,
        accesses: Vec<Access>,
        duration: Duration,
        mut operation: BoxFuture<'static, io::Result<T>>,
    ) -> io::Result<T> {
        if !self.is_any_overdue(&accesses) {
            if let Ok(result) = timeout(duration, &mut operation).await {
                return result;
            }
            let owner = Arc::new(());
            let entries = (accesses.iter()).map(|access| (access.clone(), Arc::downgrade(&owner)));
            self.overdue_accesses.lock().extend(entries);
            self.spawner.spawn(Box::pin(async move {
                let _ = operation.await;
                drop(owner);
            }));
        }
        let (Access::Read(path) | Access::Write(path)) = &accesses[0];
        let message = format!("{path}: the disk did not respond within {duration:?}");
        Err(io::Error::new(ErrorKind::TimedOut, message))
    }

    fn is_any_overdue(&self, accesses: &[Access]) -> bool {
        let mut overdue_accesses = self.overdue_accesses.lock();
        overdue_accesses.retain(|_, owner| owner.strong_count() > 0);
        (accesses.iter()).any(|access| overdue_accesses.contains_key(access))
    }
}
