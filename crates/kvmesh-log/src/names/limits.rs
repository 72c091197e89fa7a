//! The limits of names, and the errors of their commands.

use crate::body::EntryError;

/// A whole name is then no longer than that of a published template may be.
pub(super) const MAX_TITLE_BYTES: usize = 31;
pub(super) const MAX_NAME_COUNT: usize = 8;
/// Of one box's names and texts.
pub(super) const MAX_AUTHOR_BYTES: usize = 64 << 10;
pub(super) const MAX_TOTAL_BYTES: usize = 8 << 20;

#[derive(Debug, thiserror::Error)]
pub enum NameError {
    #[error(
        "the name {0:?} must have 1 to {MAX_TITLE_BYTES} ASCII letters, digits, '-', '_' or '.', and start with a letter or digit"
    )]
    InvalidTitle(String),
    #[error("the text is empty")]
    EmptyText,
    #[error("the operator has removed {0:?}")]
    Removed(String),
    #[error(
        "a box names at most {MAX_NAME_COUNT} texts with {MAX_AUTHOR_BYTES} bytes in total; withdraw one first"
    )]
    AuthorQuotaExceeded,
    #[error("the building's named texts would exceed their limit of {MAX_TOTAL_BYTES} bytes")]
    TotalQuotaExceeded,
    #[error(
        "nothing was changed: this box has named too many texts without reaching the quorum; try again once it does"
    )]
    QuorumRequired,
    #[error(
        "nothing was changed: the rate limit for naming texts is reached; try again in a few hours"
    )]
    RateLimitExceeded,
    #[error("this box is not a member of the mesh, so it can neither name nor withdraw a text")]
    NotMember,
    #[error("this box has shared no text under that name; pass the whole name, with its digest")]
    UnknownName,
    #[error(transparent)]
    InvalidEntry(#[from] EntryError),
}
