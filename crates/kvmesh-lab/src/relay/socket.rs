//! One UDP socket that receives for, and sends as, every loopback address.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::socket::{
    self, AddressFamily, ControlMessage, ControlMessageOwned, MsgFlags, SockFlag, SockType,
    SockaddrIn, sockopt,
};

const RECEIVE_BUFFER_BYTES: usize = 128 << 20;
/// Above the MTU, so that the link model sees an oversized packet as one.
const MAX_PAYLOAD_BYTES: usize = 2048;

pub struct Datagram {
    pub source: SocketAddrV4,
    pub destination: Ipv4Addr,
    pub payload: Bytes,
    /// How long it was in the receive buffer.
    pub queueing_delay: Duration,
    /// How many datagrams the kernel has dropped from this socket so far.
    pub overflow_count: u32,
}

pub struct RelaySocket(OwnedFd);

impl RelaySocket {
    /// Binds a free port on the loopback interface alone.
    pub fn bind() -> io::Result<Self> {
        let fd = socket::socket(
            AddressFamily::Inet,
            SockType::Datagram,
            SockFlag::SOCK_CLOEXEC,
            None,
        )?;
        socket::setsockopt(&fd, sockopt::BindToDevice, &"lo".into())?;
        socket::setsockopt(&fd, sockopt::Ipv4PacketInfo, &true)?;
        socket::setsockopt(&fd, sockopt::ReceiveTimestampns, &true)?;
        socket::setsockopt(&fd, sockopt::RxqOvfl, &1)?;
        // Only a privileged process may exceed `net.core.rmem_max`.
        socket::setsockopt(&fd, sockopt::RcvBufForce, &RECEIVE_BUFFER_BYTES)
            .or_else(|_| socket::setsockopt(&fd, sockopt::RcvBuf, &RECEIVE_BUFFER_BYTES))?;
        socket::bind(fd.as_raw_fd(), &SockaddrIn::new(0, 0, 0, 0, 0))?;
        let socket = Self(fd);
        socket.wait_for_timestamps()?;
        Ok(socket)
    }

    /// The kernel enables arrival timestamps asynchronously. Until then it stamps a datagram when it
    /// is read, which would hide the relay's lag.
    fn wait_for_timestamps(&self) -> io::Result<()> {
        const PROBE_DELAY: Duration = Duration::from_millis(5);
        const MAX_PROBE_COUNT: usize = 1000;
        let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, self.get_port()?);
        for _ in 0..MAX_PROBE_COUNT {
            self.send_datagram(Ipv4Addr::LOCALHOST, address, &[0])?;
            std::thread::sleep(PROBE_DELAY);
            if self
                .receive_datagram()
                .is_some_and(|probe| probe.queueing_delay >= PROBE_DELAY / 2)
            {
                return Ok(());
            }
        }
        Err(io::Error::other(
            "the kernel does not timestamp arriving datagrams",
        ))
    }

    pub fn get_port(&self) -> io::Result<u16> {
        Ok(socket::getsockname::<SockaddrIn>(self.0.as_raw_fd())?.port())
    }

    pub fn wait_until_readable(&self, timeout: Duration) {
        let mut descriptors = [PollFd::new(self.0.as_fd(), PollFlags::POLLIN)];
        // An interruption is an early return, which the caller handles like a timeout.
        let _ = ppoll(&mut descriptors, Some(timeout.into()), None);
    }

    /// Does not block.
    pub fn receive_datagram(&self) -> Option<Datagram> {
        let mut buffer = [0; MAX_PAYLOAD_BYTES];
        let mut slices = [IoSliceMut::new(&mut buffer)];
        let mut control = nix::cmsg_space!(libc::in_pktinfo, libc::timespec, u32);
        let (fd, flags) = (self.0.as_raw_fd(), MsgFlags::MSG_DONTWAIT);
        let message =
            socket::recvmsg::<SockaddrIn>(fd, &mut slices, Some(&mut control), flags).ok()?;
        let (mut destination, mut queueing_delay, mut overflow_count) = (None, Duration::ZERO, 0);
        for entry in message.cmsgs().ok()? {
            match entry {
                ControlMessageOwned::Ipv4PacketInfo(info) => {
                    destination = Some(u32::from_be(info.ipi_addr.s_addr).into());
                }
                ControlMessageOwned::ScmTimestampns(time) => {
                    let arrival_time = SystemTime::UNIX_EPOCH + Duration::from(time);
                    #[expect(
                        clippy::disallowed_methods,
                        reason = "the kernel stamps wall-clock times"
                    )]
                    let elapsed_time = arrival_time.elapsed();
                    queueing_delay = elapsed_time.unwrap_or_default();
                }
                ControlMessageOwned::RxqOvfl(count) => overflow_count = count,
                _ => {}
            }
        }
        let (source, size_bytes) = (message.address?.into(), message.bytes);
        Some(Datagram {
            source,
            destination: destination?,
            payload: Bytes::copy_from_slice(&buffer[..size_bytes]),
            queueing_delay,
            overflow_count,
        })
    }

    pub fn send_datagram(
        &self,
        source: Ipv4Addr,
        destination: SocketAddrV4,
        payload: &[u8],
    ) -> io::Result<()> {
        let info = libc::in_pktinfo {
            ipi_ifindex: 0,
            ipi_spec_dst: libc::in_addr {
                s_addr: source.to_bits().to_be(),
            },
            ipi_addr: libc::in_addr { s_addr: 0 },
        };
        socket::sendmsg(
            self.0.as_raw_fd(),
            &[IoSlice::new(payload)],
            &[ControlMessage::Ipv4PacketInfo(&info)],
            MsgFlags::empty(),
            Some(&SockaddrIn::from(destination)),
        )?;
        Ok(())
    }
}
