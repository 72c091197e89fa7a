//! Reads the socket, and notices when this process was paused. See journal/slow-mesh.md.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::handle::Transport;

const SOCKET_ERROR_DELAY: Duration = Duration::from_millis(10);
/// The receiver wakes at least this often.
const WAKEUP_INTERVAL: Duration = Duration::from_secs(5);
/// A longer time between two wakeups is a pause. Peers give up on a box only after a longer one.
const MIN_PAUSE: Duration = Duration::from_secs(8);
/// After SIGCONT, `epoll_wait` fails with `EINTR`, so timers fire before the socket counts as readable.
const READINESS_DELAY: Duration = Duration::from_millis(10);
/// More than a socket's buffer holds, so that a flood cannot prolong the discarding.
const MAX_DISCARDED_PACKET_COUNT: usize = 16_384;

impl Transport {
    /// Changes after each pause of this process. Peers have then given up on this box, and the
    /// packets that they sent meanwhile are lost, so it must contact them as after a start.
    pub fn subscribe_to_resumptions(&self) -> watch::Receiver<Instant> {
        let mut senders = self.resumptions.lock();
        let sender = watch::Sender::new(*senders[0].borrow());
        let receiver = sender.subscribe();
        senders.push(sender);
        receiver
    }

    /// The time since the start, or since the end of the last pause.
    pub fn get_running_time(&self) -> Duration {
        self.resumptions.lock()[0].borrow().elapsed()
    }

    pub(super) async fn receive_packets(self) {
        let mut wakeup_time = Instant::now();
        loop {
            let receive = poll_fn(|context| self.socket.socket.poll_receive(context));
            let result = timeout(WAKEUP_INTERVAL, receive).await;
            let previous_time = std::mem::replace(&mut wakeup_time, Instant::now());
            match result {
                _ if wakeup_time - previous_time > MIN_PAUSE => self.resume().await,
                Ok(Ok((source, payload))) => self.dispatch_packet(source, payload),
                Ok(Err(error)) => {
                    tracing::debug!(%error, "receiving from the socket failed");
                    sleep(SOCKET_ERROR_DELAY).await;
                }
                Err(_) => {}
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Discards the packets that queued up. Most of their senders have timed out, the responses
    /// would take seconds of airtime per box, and their round trips would measure the pause.
    async fn resume(&self) {
        sleep(READINESS_DELAY).await;
        let discard_packets = poll_fn(|context| {
            for _ in 0..MAX_DISCARDED_PACKET_COUNT {
                if self.socket.socket.poll_receive(context).is_pending() {
                    break;
                }
            }
            Poll::Ready(())
        });
        // The task's budget would otherwise make the socket look empty after 128 packets.
        tokio::task::coop::unconstrained(discard_packets).await;
        self.datagrams.circuit_breaker.record_resumption();
        for sender in self.resumptions.lock().iter() {
            sender.send_replace(Instant::now());
        }
    }
}
