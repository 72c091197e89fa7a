//! Runs quinn on a [`Platform`](kvmesh_platform::Platform): its spawner, tokio's clock, and one
//! packet kind of the shared socket.

use std::fmt;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use bytes::Bytes;
use kvmesh_platform::Spawner;
use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncTimer, AsyncUdpSocket, Runtime, UdpPoller};
use tokio::sync::mpsc;

use super::packet::PacketSocket;
use super::packet_kind::PacketKind;

pub(super) struct PlatformRuntime(pub Arc<dyn Spawner>);

impl fmt::Debug for PlatformRuntime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PlatformRuntime")
    }
}

impl Runtime for PlatformRuntime {
    fn new_timer(&self, deadline: Instant) -> Pin<Box<dyn AsyncTimer>> {
        Box::pin(Timer(Box::pin(tokio::time::sleep_until(deadline.into()))))
    }

    fn spawn(&self, future: Pin<Box<dyn Future<Output = ()> + Send>>) {
        self.0.spawn(future);
    }

    fn wrap_udp_socket(&self, _: std::net::UdpSocket) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn now(&self) -> Instant {
        tokio::time::Instant::now().into_std()
    }
}

#[derive(Debug)]
struct Timer(Pin<Box<tokio::time::Sleep>>);

impl AsyncTimer for Timer {
    fn reset(mut self: Pin<&mut Self>, deadline: Instant) {
        self.0.as_mut().reset(deadline.into());
    }

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.0.as_mut().poll(context)
    }
}

pub(super) struct QuicSocket {
    pub kind: PacketKind,
    pub socket: Arc<PacketSocket>,
    /// Whole UDP payloads of `kind`.
    pub packets: Mutex<mpsc::Receiver<(SocketAddr, Bytes)>>,
}

impl fmt::Debug for QuicSocket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "QuicSocket({:?})", self.kind)
    }
}

impl AsyncUdpSocket for QuicSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        // An endpoint on an IPv6 socket maps IPv4 addresses, which the platform expects unmapped.
        let mut destination = transmit.destination;
        destination.set_ip(destination.ip().to_canonical());
        self.socket
            .send_packet(destination, self.kind, &[transmit.contents]);
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        // The sender is gone only while the node stops.
        let Some((mut source, payload)) = ready!(self.packets.lock().poll_recv(context)) else {
            return Poll::Pending;
        };
        if let SocketAddr::V4(address) = source
            && self.socket.socket.local_address().is_ipv6()
        {
            source.set_ip(address.ip().to_ipv6_mapped().into());
        }
        let body = &payload[1..];
        buffers[0][..body.len()].copy_from_slice(body);
        metadata[0] = RecvMeta {
            addr: source,
            len: body.len(),
            stride: body.len(),
            ecn: None,
            dst_ip: None,
        };
        Poll::Ready(Ok(1))
    }

    /// Otherwise quinn discovers no MTU. A probe that IP fragmentation delivers is merely less efficient.
    fn may_fragment(&self) -> bool {
        false
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.socket.socket.local_address())
    }
}

#[derive(Debug)]
struct AlwaysWritable;

impl UdpPoller for AlwaysWritable {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
