//! A UDP socket of the operating system.

use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use socket2::SockRef;
use tokio::io::ReadBuf;
use tokio::net::UdpSocket;

use crate::{MAX_UDP_PAYLOAD_BYTES, Socket};

/// Holds a burst of block data while the node is descheduled. The kernel may grant less.
const RECEIVE_BUFFER_BYTES: usize = 1 << 20;

pub(super) struct OsSocket {
    socket: UdpSocket,
    local_address: SocketAddr,
    relay_port: Option<u16>,
}

impl OsSocket {
    pub(super) fn bind(address: SocketAddr, relay_port: Option<u16>) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        Ok(Self {
            local_address: socket.local_addr()?,
            socket: UdpSocket::from_std(socket)?,
            relay_port,
        })
    }
}

impl Socket for OsSocket {
    fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    fn send(&self, mut destination: SocketAddr, payload: Bytes) {
        if let Some(relay_port) = self.relay_port {
            destination.set_port(relay_port);
        }
        // tokio's `try_send_to` fails until the reactor has reported the socket writable.
        let _ = SockRef::from(&self.socket).send_to(&payload, &destination.into());
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<io::Result<(SocketAddr, Bytes)>> {
        // The extra byte reveals an oversized datagram, which the kernel truncates.
        let mut storage = [0; MAX_UDP_PAYLOAD_BYTES + 1];
        loop {
            let mut buffer = ReadBuf::new(&mut storage);
            let mut source = ready!(self.socket.poll_recv_from(context, &mut buffer))?;
            if buffer.filled().len() > MAX_UDP_PAYLOAD_BYTES {
                continue;
            }
            if self.relay_port.is_some() {
                source.set_port(self.local_address.port());
            }
            return Poll::Ready(Ok((source, Bytes::copy_from_slice(buffer.filled()))));
        }
    }
}
