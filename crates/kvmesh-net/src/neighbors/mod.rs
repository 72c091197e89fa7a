//! The bounded, symmetric set of nearby members, chosen by measurement.
//!
//! There are no heartbeats. Users of a neighbor report timeouts and traffic, and only neighbors
//! that timed out are retried.
//!
//! | Task | Job |
//! | --- | --- |
//! | `discovery` | Searches, proposes links, and measures goodput and the position |
//! | `fallback` | Links a box that has no neighbor with its fingerprint |
//! | `server` | Answers other boxes |
//! | `recovery` | Pings unreachable neighbors |
//! | `members`, `announcer` | Follow the member list; pass changes on to the mesh and to flash |

mod announcer;
mod discovery;
mod fallback;
mod goodput;
mod handle;
mod landmarks;
mod link_check;
mod links;
mod members;
mod messages;
mod pacing;
mod probe;
mod recovery;
mod search;
mod search_schedule;
mod server;
mod service;
mod state;
mod storage;
mod table;
mod types;

pub use handle::Neighbors;
pub use link_check::LinkState;
pub use storage::NEIGHBOR_PATHS;
pub use types::{Neighbor, NeighborChange, NeighborConfig};
