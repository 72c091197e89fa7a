//! The UDP port of a run's nodes.

use std::net::{Ipv4Addr, UdpSocket};

use anyhow::{Context, Result};

/// Keeps other runs, and sockets on the wildcard address, off the UDP port of a run's nodes.
pub struct PortReservation {
    _socket: UdpSocket,
    port: u16,
}

impl PortReservation {
    pub fn new() -> Result<Self> {
        let socket =
            UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).context("cannot reserve a UDP port")?;
        Ok(Self {
            port: socket.local_addr()?.port(),
            _socket: socket,
        })
    }

    pub fn get_port(&self) -> u16 {
        self.port
    }
}
