//! Shares a box's [`CurrencyTracker`] between the requests that wait and the task that reads.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kvmesh_log::currency::{Arrival, Currency, CurrencyTracker, Freshness, LogAges, Wait};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A push takes about as long to reach a running box.
const MIN_PAUSE: Duration = Duration::from_millis(750);

#[derive(Clone)]
pub struct CurrencyMonitor(Arc<Inner>);

struct Inner {
    tracker: Mutex<CurrencyTracker>,
    /// `None` unless [`CurrencyMonitor::detect_short_pauses`] runs.
    heartbeat: Mutex<Option<Heartbeat>>,
    read_wall_time_ms: OnceLock<Box<dyn Fn() -> i64 + Send + Sync>>,
    /// Wakes the waiting requests and the task that reads.
    wakeup: Notify,
}

#[derive(Clone, Copy)]
struct Heartbeat {
    time: Instant,
    wall_time_ms: Option<i64>,
}

impl Heartbeat {
    /// The longer of the two clocks' intervals.
    fn compute_interval(self, previous: Self) -> Duration {
        let wall_interval_ms = (self.wall_time_ms.zip(previous.wall_time_ms))
            .and_then(|(time_ms, previous_ms)| u64::try_from(time_ms - previous_ms).ok());
        (self.time - previous.time).max(Duration::from_millis(wall_interval_ms.unwrap_or(0)))
    }
}

impl CurrencyMonitor {
    pub(crate) fn new(member_count: usize, rng: StdRng) -> Self {
        let tracker = CurrencyTracker::new(Instant::now().into_std(), member_count, rng);
        Self(Arc::new(Inner {
            tracker: tracker.into(),
            heartbeat: Mutex::default(),
            read_wall_time_ms: OnceLock::new(),
            wakeup: Notify::new(),
        }))
    }

    /// Calls `function` with the present time, and wakes nobody.
    pub(crate) fn access_tracker<T>(
        &self,
        function: impl FnOnce(&mut CurrencyTracker, std::time::Instant) -> T,
    ) -> T {
        function(&mut self.0.tracker.lock(), Instant::now().into_std())
    }

    pub(crate) fn update_tracker<T>(
        &self,
        function: impl FnOnce(&mut CurrencyTracker, std::time::Instant) -> T,
    ) -> T {
        let result = self.access_tracker(function);
        self.0.wakeup.notify_waiters();
        result
    }

    /// Resolves at the first update after this call.
    pub(crate) fn wait_for_update(&self) -> impl Future<Output = ()> {
        self.0.wakeup.notified()
    }

    pub fn get_currency(&self) -> Currency {
        self.check_heartbeat();
        self.0.tracker.lock().currency()
    }

    pub fn is_current(&self) -> bool {
        self.get_currency() == Currency::Current
    }

    pub fn are_templates_current(&self) -> bool {
        self.check_heartbeat();
        self.access_tracker(|tracker, now| tracker.are_templates_current(now))
    }

    pub fn may_lack_handover(&self) -> bool {
        self.0.tracker.lock().may_lack_handover()
    }

    pub fn get_ages(&self) -> LogAges {
        self.check_heartbeat();
        self.access_tracker(|tracker, now| tracker.freshness.get_ages(now))
    }

    /// Also wakes the task that reads, which then renews the box's role in its zone.
    pub(crate) fn update_freshness(&self, function: impl FnOnce(&mut Freshness)) {
        self.update_tracker(|tracker, _| function(&mut tracker.freshness));
    }

    pub fn get_current_duration(&self) -> Option<Duration> {
        self.check_heartbeat();
        self.access_tracker(|tracker, now| tracker.get_current_duration(now))
    }

    /// Whether no request may cause a packet, because sharing is off.
    pub fn is_eager(&self) -> bool {
        self.0.tracker.lock().is_eager()
    }

    /// Makes this box read after every start, pause and outage, and never because of a request,
    /// whose time the packets would reveal.
    pub fn enable_eager_reads(&self) {
        self.update_tracker(CurrencyTracker::enable_eager_reads);
    }

    /// Waits as long as a request must, which starts a read if one is needed.
    pub async fn wait_until_current(&self) -> Currency {
        if !self.is_current()
            && let Some(wait) = self.update_tracker(CurrencyTracker::begin_request)
        {
            self.finish_wait(wait).await;
        }
        self.get_currency()
    }

    /// Gives a box that is not current the time for one read, before its status is reported.
    pub async fn check_currency(&self, is_forced: bool) {
        self.check_heartbeat();
        let wait = self.update_tracker(|tracker, now| tracker.begin_check(is_forced, now));
        if let Some(wait) = wait {
            self.finish_wait(wait).await;
        }
    }

    /// Waits as a request for the name that comes from the model's file must.
    pub async fn wait_for_first_read(&self) {
        if !self.is_current()
            && let Some(wait) = self.update_tracker(CurrencyTracker::begin_base_request)
        {
            self.finish_wait(wait).await;
        }
    }

    /// Waits for the changes that were confirmed before `arrival`, but have yet to reach this box.
    pub(crate) async fn wait_for_recent_changes(&self, arrival: Arrival) {
        let wait = self.update_tracker(|tracker, now| {
            (tracker.has_completed_read() && !tracker.has_read_since(arrival))
                .then(|| tracker.begin_lookup(tracker.currency() == Currency::Current, now))
        });
        if let Some(wait) = wait {
            self.finish_wait(wait).await;
        }
    }

    async fn finish_wait(&self, wait: Wait) {
        loop {
            let update = self.wait_for_update();
            if self.access_tracker(|tracker, now| tracker.has_wait_ended(wait, now)) {
                return;
            }
            let _ = timeout_at(wait.deadline.into(), update).await;
        }
    }

    /// Makes requests notice every pause, however soon after it they run. The caller spawns it,
    /// because its timer would dominate the cost of a long simulation.
    pub async fn detect_short_pauses(self) {
        *self.0.heartbeat.lock() = Some(self.read_clocks());
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            self.check_heartbeat();
        }
    }

    /// Makes a forward step of this clock count as a pause, because [`Instant`] stands still during
    /// a system suspend. Any other step costs one read. Only the first call has an effect.
    pub fn set_wall_clock(&self, read_time_ms: impl Fn() -> i64 + Send + Sync + 'static) {
        _ = self.0.read_wall_time_ms.set(Box::new(read_time_ms));
    }

    fn read_clocks(&self) -> Heartbeat {
        Heartbeat {
            time: Instant::now(),
            wall_time_ms: self.0.read_wall_time_ms.get().map(|read| read()),
        }
    }

    /// After SIGCONT, a request can run before the heartbeat's timer.
    fn check_heartbeat(&self) {
        // The lock keeps other threads from reading the tracker before it has the pause.
        if let Some(heartbeat) = &mut *self.0.heartbeat.lock() {
            let previous = std::mem::replace(heartbeat, self.read_clocks());
            if heartbeat.compute_interval(previous) > MIN_PAUSE {
                self.update_tracker(CurrencyTracker::record_pause);
            }
        }
    }

    /// Notes the end of a pause that broke the links, unless the heartbeat notes it.
    pub(crate) fn record_resumption(&self) {
        let has_heartbeat = self.0.heartbeat.lock().is_some();
        match has_heartbeat {
            true => self.check_heartbeat(),
            false => self.update_tracker(CurrencyTracker::record_pause),
        }
    }
}
