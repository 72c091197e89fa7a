//! The commands that apply to one box.

pub mod ask;
pub mod certificate;
pub mod config;
pub mod dashboard;
pub mod doctor;
pub mod model;
pub mod naming;
pub mod record;
pub mod reset;
pub mod share;
pub mod status;
