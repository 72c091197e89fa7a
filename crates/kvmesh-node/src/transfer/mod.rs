//! Block transfers: one download, the holder's side, and the buffer for fetched slices.

pub mod download;
pub mod messages;
pub mod meters;
pub mod reorder_buffer;
pub mod upload;
