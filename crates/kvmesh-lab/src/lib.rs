//! Runs many nodes, as processes or in virtual time, replays a workload and checks the promises.

pub mod cluster;
pub mod evidence;
pub mod links;
pub mod policy;
pub mod relay;
pub mod simulation;
pub mod workload;
