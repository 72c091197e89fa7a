//! Texts that residents offer to the building under a name. See journal/names-on-the-register.md.
//!
//! Each name of each author is a key of the register. Members sign these entries themselves, so the
//! register [bounds](retention) them per author, and no author's entries depend on another's.

mod checkpoint;
mod limits;
pub(crate) mod retention;
mod signing;
mod template;
mod view;

pub use crate::values::NameCheckpoint;
pub(crate) use crate::values::NameMarker;
pub use limits::NameError;
pub(crate) use signing::is_list_of_removal;
pub use signing::{NameCommand, sign_kept_names, sign_removal_list};
pub use template::{NAME_SEPARATOR, NamedTemplate};
pub use view::{
    has_tagged_entry, has_withdrawal, is_name_offered, is_name_removed, list_author_namings,
    list_namings, list_parked_namings,
};

#[cfg(test)]
mod tests;
