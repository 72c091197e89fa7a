//! How boxes reach each other. Each module depends only on those before it:
//! [`transport`] carries authenticated datagrams and streams, [`log`] replicates templates and
//! names, [`mesh`] keeps the member list and the other records, and
//! [`neighbors`] chooses nearby members by measurement. [`operator`] makes changes through a box.

pub mod gateway;
pub mod log;
pub mod mesh;
pub mod neighbors;
pub mod operator;
mod pull;
pub mod transport;
