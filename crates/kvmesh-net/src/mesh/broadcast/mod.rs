//! Spreads advertisements through a large mesh within a packet budget.
//!
//! The box where one originates withholds it from its links, and submits it to the batcher.
//! That box broadcasts batches over a spanning tree, so that each box receives a record once.
//! A record that arrives in any other way is pushed over all links, so the tree is only an
//! optimization. See journal/record-broadcast.md.

mod batch;
mod batcher;
mod budget;
mod construction;
mod dictionary;
mod fallback;
mod relay;
mod server;
pub mod state;
mod submission;
mod tree;
mod withheld;

use std::sync::Arc;

use super::replica::RecordReplica;

#[derive(Clone)]
pub(super) struct Broadcaster {
    pub replica: Arc<RecordReplica>,
}
