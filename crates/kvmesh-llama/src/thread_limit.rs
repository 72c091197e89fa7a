//! How many threads llama.cpp's backend may use. They spin at a barrier after each operation, so one
//! that waits for a CPU stalls all others. No I/O.

use std::time::{Duration, Instant};

/// Covers many of the kernel's time slices.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(100);
/// A thread that shares its CPU with a busy process lacks half of it. Serial steps explain less.
const MAX_MISSING_CPUS: f64 = 0.35;
/// All threads are tried again after this many times the duration of the stalled batches.
const RETRY_DELAY_FACTOR: u32 = 20;
/// A pause of the process looks like a stall.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

pub struct ThreadLimit {
    max_thread_count: usize,
    thread_count: usize,
    retry_at: Instant,
    /// Of the batches since the last decision.
    duration: Duration,
    cpu_time: Duration,
}

impl ThreadLimit {
    pub fn new(max_thread_count: usize, now: Instant) -> Self {
        Self {
            max_thread_count,
            thread_count: max_thread_count,
            retry_at: now,
            duration: Duration::ZERO,
            cpu_time: Duration::ZERO,
        }
    }

    pub fn select_thread_count(&mut self, now: Instant) -> usize {
        if self.thread_count < self.max_thread_count && now >= self.retry_at {
            *self = Self::new(self.max_thread_count, now);
        }
        self.thread_count
    }

    /// `cpu_time` is that of the whole process. Spinning threads use every CPU that they get.
    pub fn record_batch(&mut self, duration: Duration, cpu_time: Duration, now: Instant) {
        self.duration += duration;
        self.cpu_time += cpu_time;
        if self.duration < MIN_SAMPLE_DURATION {
            return;
        }
        let duration = std::mem::take(&mut self.duration);
        let cpu_count = std::mem::take(&mut self.cpu_time).div_duration_f64(duration);
        let thread_count = ((cpu_count + MAX_MISSING_CPUS) as usize).max(1);
        if thread_count < self.thread_count {
            self.thread_count = thread_count;
            self.retry_at =
                (self.retry_at.max(now) + duration * RETRY_DELAY_FACTOR).min(now + MAX_RETRY_DELAY);
        }
    }
}

/// H42.
#[test]
fn thread_count_follows_the_cpus_that_other_processes_leave() {
    let mut now = Instant::now();
    let mut limit = ThreadLimit::new(4, now);
    // Returns the seconds that 2,000 tokens take, at 0.1 s each with all four CPUs.
    let mut generate_tokens = |busy_count: usize| {
        let started_at = now;
        for _ in 0..2000 {
            let thread_count = limit.select_thread_count(now);
            let shared_count = (thread_count + busy_count).saturating_sub(4);
            let duration = Duration::from_secs_f64(match shared_count {
                0 => 0.4 / thread_count as f64,
                _ => 2.0,
            });
            let cpu_count = 0.95 * thread_count as f64 - 0.5 * shared_count as f64;
            now += duration;
            limit.record_batch(duration, duration.mul_f64(cpu_count), now);
        }
        (now - started_at).as_secs_f64()
    };
    for (busy_count, max_duration_s) in [(0, 201.0), (1, 290.0), (2, 440.0), (0, 230.0)] {
        let duration_s = generate_tokens(busy_count);
        assert!(
            duration_s < max_duration_s,
            "{duration_s} s beside {busy_count} processes"
        );
    }
}
