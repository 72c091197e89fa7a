//! The rendezvous protocol. A template's rendezvous box names distant holders, counts demand, and
//! advertises the template once two boxes have used it.

mod client;
mod holders;
mod server;
mod table;
mod uses;

use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockKey;
use kvmesh_core::path::Position;
use kvmesh_core::template::TemplateId;
use kvmesh_core::trace::LookupId;
use serde::{Deserialize, Serialize};

pub use server::run_rendezvous_server;
pub use table::RendezvousTable;

/// The response is a list of hints.
#[derive(Serialize, Deserialize)]
enum Request {
    V1 {
        template_id: TemplateId,
        lookup_id: LookupId,
        position: Position,
        kind: RequestKind,
    },
}

#[derive(Serialize, Deserialize)]
enum RequestKind {
    /// A prompt is waiting for these blocks.
    Lookup { keys: Vec<BlockKey> },
    /// A prompt used the template. A backup only records it.
    Report { is_holder: bool, is_backup: bool },
    /// A box completed its copy of the template while idle, or evicted part of it.
    Holding { is_holder: bool },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hint {
    pub holder: NodeId,
    pub predicted_bytes_per_s: Option<f32>,
}
