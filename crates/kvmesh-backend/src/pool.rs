//! A fork-join thread pool that tolerates other processes on its CPUs.
//!
//! A job waits only for tasks that have started, never for a thread. Tasks write disjoint outputs,
//! so their assignment affects no result.

use std::any::Any;
use std::marker::PhantomData;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Longer than the serial steps between two jobs, and than the cost of a wakeup.
const SPIN_DURATION: Duration = Duration::from_micros(200);
/// A thread offers its CPU between tasks this often. The kernel then rarely preempts it within a
/// task, which would stall the job for another process's whole time slice.
const YIELD_INTERVAL: Duration = Duration::from_micros(200);
/// After this time, a worker polls only if no other thread needs its CPU.
const BUSY_DURATION: Duration = Duration::from_micros(10);
const POLLS_PER_CLOCK_READ: usize = 32;

struct Job<'a> {
    run_task: &'a (dyn Fn(usize) + Sync),
    task_count: usize,
}

#[derive(Default)]
struct Event {
    sleeper_count: AtomicUsize,
    mutex: Mutex<()>,
    condition: Condvar,
}

impl Event {
    /// `is_ready` must read with `SeqCst` what the notifying thread has written with `SeqCst`.
    fn wait_until(&self, is_yielding: bool, is_ready: impl Fn() -> bool) {
        let mut start = None;
        loop {
            for _ in 0..POLLS_PER_CLOCK_READ {
                if is_ready() {
                    return;
                }
                std::hint::spin_loop();
            }
            if start.get_or_insert_with(Instant::now).elapsed() > SPIN_DURATION {
                break;
            }
            if is_yielding && start.is_some_and(|start| start.elapsed() > BUSY_DURATION) {
                thread::yield_now();
            }
        }
        let mut guard = self.mutex.lock();
        self.sleeper_count.fetch_add(1, SeqCst);
        self.condition.wait_while(&mut guard, |()| !is_ready());
        self.sleeper_count.fetch_sub(1, SeqCst);
    }

    fn notify_all(&self) {
        if self.sleeper_count.load(SeqCst) > 0 {
            drop(self.mutex.lock());
            self.condition.notify_all();
        }
    }
}

/// Keeps a counter that threads poll in a cache line of its own.
#[derive(Default)]
#[repr(align(128))]
struct Counter(AtomicUsize);

#[derive(Default)]
struct Shared {
    /// Valid while `unfinished_count` is above 0.
    job: AtomicPtr<Job<'static>>,
    unclaimed_count: Counter,
    unfinished_count: Counter,
    is_stopped: AtomicBool,
    job_started: Event,
    job_finished: Event,
    panic: Mutex<Option<Box<dyn Any + Send>>>,
}

impl Shared {
    /// Returns false if no task was left.
    fn run_next_task(&self) -> bool {
        let claim =
            (self.unclaimed_count.0).fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1));
        let Ok(unclaimed_count) = claim else {
            return false;
        };
        // SAFETY: `run_tasks` stored the job before the count, and waits for the claimed task.
        let job = unsafe { &*self.job.load(Relaxed) };
        let run_task = || (job.run_task)(job.task_count - unclaimed_count);
        if let Err(panic) = catch_unwind(AssertUnwindSafe(run_task)) {
            *self.panic.lock() = Some(panic);
        }
        if self.unfinished_count.0.fetch_sub(1, SeqCst) == 1 {
            self.job_finished.notify_all();
        }
        true
    }

    fn run_worker(&self) {
        let mut yield_time = Instant::now();
        while !self.is_stopped.load(SeqCst) {
            if !self.run_next_task() {
                self.job_started.wait_until(true, || {
                    self.unclaimed_count.0.load(SeqCst) > 0 || self.is_stopped.load(SeqCst)
                });
            } else if yield_time.elapsed() > YIELD_INTERVAL {
                thread::yield_now();
                yield_time = Instant::now();
            }
        }
    }
}

pub struct Pool {
    shared: Arc<Shared>,
    workers: Vec<JoinHandle<()>>,
}

impl Pool {
    /// The count includes the calling thread. Threads that cannot be started only cost time.
    pub fn new(thread_count: usize) -> Self {
        let shared = Arc::<Shared>::default();
        let spawn_worker = |_| {
            let (shared, builder) = (
                shared.clone(),
                thread::Builder::new().name("compute".into()),
            );
            builder.spawn(move || shared.run_worker()).ok()
        };
        let workers = (1..thread_count).map_while(spawn_worker).collect();
        Self { shared, workers }
    }

    pub fn thread_count(&self) -> usize {
        self.workers.len() + 1
    }

    /// Calls `run_task` once for each index below `task_count`, starting them in ascending order.
    pub fn run_tasks(&mut self, task_count: usize, run_task: &(dyn Fn(usize) + Sync)) {
        if self.workers.is_empty() || task_count <= 1 {
            return (0..task_count).for_each(run_task);
        }
        let (shared, job) = (
            &*self.shared,
            Job {
                run_task,
                task_count,
            },
        );
        shared
            .job
            .store((&raw const job).cast_mut().cast(), Relaxed);
        shared.unfinished_count.0.store(task_count, Relaxed);
        shared.unclaimed_count.0.store(task_count, SeqCst);
        shared.job_started.notify_all();
        while shared.run_next_task() {}
        (shared.job_finished).wait_until(false, || shared.unfinished_count.0.load(SeqCst) == 0);
        if let Some(panic) = shared.panic.lock().take() {
            resume_unwind(panic);
        }
    }

    pub fn for_each_item<T: Send>(
        &mut self,
        items: &mut [T],
        update_item: impl Fn(usize, &mut T) + Sync,
    ) {
        let (item_count, items) = (items.len(), SharedSlice::new(items));
        self.run_tasks(item_count, &|index| {
            // SAFETY: each index occurs once.
            update_item(index, &mut unsafe { items.get_mut(index..index + 1) }[0]);
        });
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, SeqCst);
        self.shared.job_started.notify_all();
        for worker in self.workers.drain(..) {
            worker.join().expect("a worker catches its tasks' panics");
        }
    }
}

/// A slice of which several tasks write disjoint ranges.
pub(crate) struct SharedSlice<'a, T>(*mut [T], PhantomData<&'a mut [T]>);

// SAFETY: `get_mut` gives each element to one thread at a time.
unsafe impl<T: Send> Sync for SharedSlice<'_, T> {}

impl<'a, T> SharedSlice<'a, T> {
    pub fn new(slice: &'a mut [T]) -> Self {
        Self(slice, PhantomData)
    }

    /// # Safety
    /// No other live result of this function may overlap `range`.
    #[inline(always)]
    #[allow(clippy::mut_from_ref)]
    pub unsafe fn get_mut(&self, range: Range<usize>) -> &mut [T] {
        assert!(range.start <= range.end && range.end <= self.0.len());
        // SAFETY: the range is within the borrowed slice, and the caller guarantees exclusivity.
        unsafe { std::slice::from_raw_parts_mut(self.0.cast::<T>().add(range.start), range.len()) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn each_task_runs_once_also_after_workers_have_slept() {
        let (mut pool, mut counts) = (Pool::new(5), [0; 37]);
        for round in 0..2000 {
            pool.for_each_item(&mut counts, |index, count| *count += index);
            if round % 100 == 0 {
                thread::sleep(2 * SPIN_DURATION);
            }
        }
        assert_eq!(counts, std::array::from_fn(|index| 2000 * index));
    }

    /// H42: another process can keep a worker from running.
    #[test]
    fn a_job_does_not_wait_for_a_worker_that_never_runs() {
        let (mut pool, mut counts) = (Pool::new(2), [0; 9]);
        pool.workers.push(thread::spawn(|| ()));
        pool.for_each_item(&mut counts, |_, count| *count += 1);
        assert_eq!(counts, [1; 9]);
    }

    #[test]
    fn idle_workers_sleep() {
        let mut pool = Pool::new(3);
        pool.run_tasks(5, &|_| ());
        let start = Instant::now();
        while pool.shared.job_started.sleeper_count.load(SeqCst) < 2 {
            assert!(
                start.elapsed() < Duration::from_secs(60),
                "a worker still polls"
            );
            thread::sleep(SPIN_DURATION);
        }
    }

    #[test]
    fn a_panic_on_any_thread_reaches_the_caller() {
        let (mut pool, barrier) = (Pool::new(3), Barrier::new(3));
        for failing_index in 0..3 {
            let run_task = |index| {
                barrier.wait();
                assert_ne!(index, failing_index);
            };
            assert!(catch_unwind(AssertUnwindSafe(|| pool.run_tasks(3, &run_task))).is_err());
        }
    }
}
