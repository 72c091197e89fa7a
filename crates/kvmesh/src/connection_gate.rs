//! Finds an instant without an HTTP connection, at which a restart drops no request.
//!
//! Closing a connection that a response has promised to keep would race with the client's next
//! request. So responses first end that promise, and idle connections end by their usual timeout.

use std::time::Duration;

use axum::serve::Listener;
use tokio::sync::watch;
use tokio::time::timeout;

/// While connections overlap for this long, the box leaves new ones in the kernel's backlog for a
/// moment. Both times then double, so that short prompts rarely wait behind a long answer.
const FIRST_GAP_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_GAP_TIMEOUT: Duration = Duration::from_secs(300);
const FIRST_HOLD_TIMEOUT: Duration = Duration::from_secs(1);
/// After a hold this long, the open connections lose, because a rollback must still apply.
const MAX_HOLD_TIMEOUT: Duration = Duration::from_secs(900);

#[derive(Clone, Default)]
pub struct ConnectionGate(watch::Sender<GateState>);

#[derive(Default)]
struct GateState {
    connection_count: usize,
    is_holding: bool,
    refuses_keep_alive: bool,
}

/// Keeps new connections in the kernel's backlog.
pub struct Hold(ConnectionGate);

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.0.send_modify(|state| state.is_holding = false);
    }
}

pub struct ConnectionGuard(ConnectionGate);

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        self.0.0.send_modify(|state| state.connection_count -= 1);
    }
}

impl ConnectionGate {
    /// Waits during a [`Hold`].
    pub async fn accept_connection<L: Listener>(
        &self,
        listener: &mut L,
    ) -> (L::Io, ConnectionGuard) {
        loop {
            self.wait_until(|state| !state.is_holding).await;
            tokio::select! {
                biased;
                () = self.wait_until(|state| state.is_holding) => {}
                (connection, _) = listener.accept() => {
                    self.0.send_modify(|state| state.connection_count += 1);
                    return (connection, ConnectionGuard(self.clone()));
                }
            }
        }
    }

    pub fn allows_keep_alive(&self) -> bool {
        !self.0.borrow().refuses_keep_alive
    }

    pub fn set_keep_alive(&self, is_allowed: bool) {
        self.0.send_if_modified(|state| {
            state.refuses_keep_alive = !is_allowed;
            false
        });
    }

    /// Resolves once no connection is open. Keep-alive must be off.
    pub async fn hold_at_gap(&self) -> Hold {
        let wait_for_gap = || self.wait_until(|state| state.connection_count == 0);
        let (mut gap_timeout, mut hold_timeout) = (FIRST_GAP_TIMEOUT, FIRST_HOLD_TIMEOUT);
        loop {
            let _ = timeout(gap_timeout, wait_for_gap()).await;
            self.0.send_modify(|state| state.is_holding = true);
            let hold = Hold(self.clone());
            if timeout(hold_timeout, wait_for_gap()).await.is_ok()
                || hold_timeout == MAX_HOLD_TIMEOUT
            {
                return hold;
            }
            gap_timeout = (2 * gap_timeout).min(MAX_GAP_TIMEOUT);
            hold_timeout = (2 * hold_timeout).min(MAX_HOLD_TIMEOUT);
        }
    }

    async fn wait_until(&self, condition: impl FnMut(&GateState) -> bool) {
        // `self` is a sender, so the channel is open.
        let _ = self.0.subscribe().wait_for(condition).await;
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn short_prompts_hardly_wait_behind_a_long_answer_and_a_gap_still_comes() {
    use tokio::time::{Instant, sleep};

    struct ReadyListener;

    impl Listener for ReadyListener {
        type Io = tokio::io::Empty;
        type Addr = ();

        async fn accept(&mut self) -> (Self::Io, ()) {
            (tokio::io::empty(), ())
        }

        fn local_addr(&self) -> std::io::Result<()> {
            Ok(())
        }
    }

    let (gate, start_time) = (ConnectionGate::default(), Instant::now());
    let mut max_wait_time = Duration::ZERO;
    // One answer of 16 minutes, and prompts that always overlap.
    let send_requests = async {
        for duration_s in [960].into_iter().chain(std::iter::repeat(3)) {
            let arrival_time = Instant::now();
            let (_, guard) = gate.accept_connection(&mut ReadyListener).await;
            max_wait_time = max_wait_time.max(arrival_time.elapsed());
            tokio::spawn(async move {
                sleep(Duration::from_secs(duration_s)).await;
                drop(guard);
            });
            sleep(Duration::from_secs(1)).await;
        }
    };
    let _hold = tokio::select! {
        biased;
        () = send_requests => unreachable!(),
        hold = gate.hold_at_gap() => hold,
    };
    assert_eq!(gate.0.borrow().connection_count, 0);
    assert!(max_wait_time <= Duration::from_secs(8), "{max_wait_time:?}");
    assert!(start_time.elapsed() < Duration::from_secs(1200));
}
