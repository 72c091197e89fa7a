//! Why a record or a change is refused.

use kvmesh_core::identity::NodeId;

#[derive(Debug, thiserror::Error)]
pub enum MeshError {
    #[error("mesh records: {0}")]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    InvalidRecord(#[from] RecordError),
    #[error("record refused: {0}")]
    Refused(#[from] InsertError),
    #[error(
        "this box does not list the member {0}, so it has lost its records or has yet to sync; \
         use another box, or repeat the command once `kvmesh members` lists all boxes"
    )]
    UnlistedMember(NodeId),
}

#[derive(Debug, thiserror::Error)]
#[error("invalid record: {0}")]
pub struct RecordError(pub String);

impl RecordError {
    pub(crate) fn from_cause(cause: impl ToString) -> Self {
        Self(cause.to_string())
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InsertError {
    #[error("the same or a newer version is stored")]
    Outdated,
    /// A record that is still in transit may change this.
    #[error("the signer is not a member")]
    Unauthorized,
    #[error("the signer's quota, or its share of the space for the topic, is full")]
    QuotaExceeded,
}
