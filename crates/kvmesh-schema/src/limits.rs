//! The limits that a schema process sets on itself. The kernel ends it with a signal past each.
//!
//! The service's system call filter allows `prlimit64`, which rustix uses, and `setitimer`.

use std::io;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const MAX_STACK_BYTES: u64 = 4 << 20;
const MAX_HEAP_BYTES: u64 = 24 << 20;
/// For one request.
const MAX_CPU_TIME: Duration = Duration::from_secs(2);

/// Allows [`MAX_HEAP_BYTES`] beyond the current size of the process's data.
pub fn limit_memory() -> io::Result<()> {
    let page_counts = std::fs::read_to_string("/proc/self/statm")?;
    let data_pages = page_counts.split(' ').nth(5).unwrap_or_default();
    let data_pages: u64 = data_pages.parse().map_err(io::Error::other)?;
    set_soft_limit(
        Resource::Data,
        data_pages * rustix::param::page_size() as u64 + MAX_HEAP_BYTES,
    )?;
    set_soft_limit(Resource::Stack, MAX_STACK_BYTES)?;
    // If a small box runs out of memory, the kernel ends this process instead of the box.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    // A core dump would contain private text. A limit of 0 does not apply to a piped dump.
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    Ok(())
}

fn set_soft_limit(resource: Resource, value: u64) -> io::Result<()> {
    let maximum = getrlimit(resource).maximum;
    let current = Some(value.min(maximum.unwrap_or(value)));
    Ok(setrlimit(resource, Rlimit { current, maximum })?)
}

/// Requests SIGPROF after [`MAX_CPU_TIME`].
pub fn restart_cpu_timer() -> io::Result<()> {
    let convert_duration = |duration: Duration| libc::timeval {
        tv_sec: duration.as_secs() as _,
        tv_usec: duration.subsec_micros() as _,
    };
    let timer = libc::itimerval {
        it_interval: convert_duration(Duration::ZERO),
        it_value: convert_duration(MAX_CPU_TIME),
    };
    // SAFETY: `timer` outlives the call, and the previous value is optional.
    if unsafe { libc::setitimer(libc::ITIMER_PROF, &timer, std::ptr::null_mut()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}
