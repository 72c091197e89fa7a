//! Residents' named templates on this box. [`kvmesh_log::names`] has the rules.

mod budget;
mod commands;
mod copies;
mod enrolment;
mod export;
mod former_keys;
mod former_log;
mod former_name;
mod listing;
mod recovery;
mod republication;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_log::BlobRef;
use parking_lot::Mutex;

pub(super) use self::budget::ReceiverBudget;
pub use self::commands::{NamingError, SavedCommand};
pub use self::enrolment::StoredNames;
pub use self::export::{FORMER_NAMES_DIRECTORY, export_template};
pub use self::former_keys::FormerKeys;
pub use self::former_name::FormerName;
pub use self::listing::{ListedName, SelectedName, TextUnavailable};
use super::Log;
pub use kvmesh_log::names::{NAME_SEPARATOR, NameError, NamedTemplate};

/// Returns the keys that each member has published.
pub(crate) type FormerKeySource = Arc<dyn Fn() -> BTreeMap<NodeId, FormerKeys> + Send + Sync>;

/// The name and the size of the text in a blob, or `None` if the blob is invalid.
type Header = Option<(Arc<str>, usize)>;

#[derive(Clone)]
pub struct Names(Arc<Inner>);

struct Inner {
    log: Log,
    key_pair: KeyPair,
    /// Of each blob that has been read. The texts stay on flash.
    headers: Mutex<BTreeMap<BlobRef, Header>>,
    former_names: Mutex<BTreeMap<String, FormerName>>,
    /// By name, for the commands that have yet to be signed.
    command_locks: Mutex<BTreeMap<String, Weak<tokio::sync::Mutex<()>>>>,
    /// Held from the signing of an entry until it is on flash. `None` until the first command.
    budget: tokio::sync::Mutex<Option<budget::AuthorBudget>>,
    /// By name, the token of the command that was signed last, while that waits.
    latest_commands: Mutex<BTreeMap<String, Weak<()>>>,
}

impl Names {
    pub(crate) fn new(log: Log, key_pair: KeyPair) -> Self {
        Self(Arc::new(Inner {
            log,
            key_pair,
            headers: Mutex::default(),
            former_names: Mutex::default(),
            command_locks: Mutex::default(),
            budget: Default::default(),
            latest_commands: Mutex::default(),
        }))
    }

    /// Reads the stored names, and starts the tasks that follow their changes.
    pub(crate) async fn start(&self, former_key_source: FormerKeySource) {
        self.load_former_names(former_key_source.clone()).await;
        (self.platform()).spawn(self.clone().recover_former_names(former_key_source));
        self.start_listing().await;
    }

    fn log(&self) -> &Log {
        &self.0.log
    }

    fn platform(&self) -> &kvmesh_platform::Platform {
        &self.0.log.inner.platform
    }
}
