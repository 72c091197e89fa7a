//! The limits that a schema process sets on itself. The kernel ends it with a signal past each.
//!
//! The service's system call filter allows `prlimit64`, which rustix uses, and `setitimer`.

use std::io;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const MAX_STACK_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy)]
pub struct Limits {
    pub heap_bytes: u64,
    /// For one request.
    pub cpu_time: Duration,
}

impl Limits {
    /// For a trial compilation or a validation.
    pub const CHECK: Self = Self {
        heap_bytes: 24 << 20,
        cpu_time: Duration::from_secs(2),
    };
    /// Has a margin, so that a grammar that passed its trial compiles again.
    pub const GENERATION: Self = Self {
        heap_bytes: 32 << 20,
        cpu_time: Duration::from_secs(3),
    };
}

/// Allows `heap_bytes` beyond the current size of the process's data.
pub fn limit_memory(heap_bytes: u64) -> io::Result<()> {
    let page_counts = std::fs::read_to_string("/proc/self/statm")?;
    let data_pages = page_counts.split(' ').nth(5).unwrap_or_default();
    let data_pages: u64 = data_pages.parse().map_err(io::Error::other)?;
    set_soft_limit(
        Resource::Data,
        data_pages * rustix::param::page_size() as u64 + heap_bytes,
    )?;
    set_soft_limit(Resource::Stack, MAX_STACK_BYTES)?;
    // A core dump would contain private text. A limit of 0 does not apply to a piped dump.
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    Ok(())
}

/// The engine's process is long-lived, and glibc would keep the peak of its heap resident.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the function locks the allocator, and affects no live allocation.
    unsafe {
        libc::malloc_trim(0);
    }
}

pub fn remove_heap_limit() -> io::Result<()> {
    set_soft_limit(Resource::Data, u64::MAX)
}

fn set_soft_limit(resource: Resource, value: u64) -> io::Result<()> {
    let maximum = getrlimit(resource).maximum;
    let current = Some(value.min(maximum.unwrap_or(value)));
    Ok(setrlimit(resource, Rlimit { current, maximum })?)
}

/// Requests SIGPROF after `cpu_time`, or never if it is zero. Returns the previous timer's remainder.
pub fn replace_cpu_timer(cpu_time: Duration) -> io::Result<Duration> {
    let convert_duration = |duration: Duration| libc::timeval {
        tv_sec: duration.as_secs() as _,
        tv_usec: duration.subsec_micros() as _,
    };
    let timer = libc::itimerval {
        it_interval: convert_duration(Duration::ZERO),
        it_value: convert_duration(cpu_time),
    };
    let mut previous = timer;
    // SAFETY: both pointers refer to initialized values that outlive the call.
    if unsafe { libc::setitimer(libc::ITIMER_PROF, &timer, &mut previous) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let libc::timeval { tv_sec, tv_usec } = previous.it_value;
    Ok(Duration::from_secs(tv_sec as u64) + Duration::from_micros(tv_usec as u64))
}
