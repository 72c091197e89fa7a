//! Runs many nodes, as processes or in virtual time, replays a workload and checks the promises.

pub mod baselines;
pub mod checker;
pub mod cluster;
pub mod commands;
pub mod evidence;
mod files;
pub mod fuzz;
pub mod links;
pub mod policy;
mod process;
mod real_model;
pub mod relay;
pub mod replay;
pub mod report;
mod resources;
pub mod simulation;
pub mod soak;
pub mod workload;
