//! Prints the limits of this CPU: one core's rate of 8-bit multiply-accumulates (MAC) on x86-64, and
//! the rate at which 1 and 4 threads read memory.

use std::hint::black_box;
use std::time::Instant;

use kvmesh_backend::Pool;

/// Larger than the caches, like a model's weights.
const BUFFER_BYTES: usize = 256 << 20;

/// Prints the best of several runs.
fn print_rate(name: &str, unit_count: usize, mut run_once: impl FnMut()) {
    let durations = (0..20).map(|_| {
        let start = Instant::now();
        run_once();
        start.elapsed().as_nanos()
    });
    println!(
        "{name}: {:.1}",
        unit_count as f64 / durations.min().unwrap_or(1) as f64
    );
}

/// Repeats `$instructions`, which have `$products` products, for each of 12 accumulators.
#[cfg(target_arch = "x86_64")]
macro_rules! print_peak {
    ($name:literal, $feature:tt, $products:literal, $($instructions:literal),*) => {
        if is_x86_feature_detected!($feature) {
            // SAFETY: the CPU has the feature, and all vector registers are declared as clobbered.
            print_rate($name, 12 * $products * 1_000_000, || unsafe {
                std::arch::asm!(
                    "vzeroall", "2:", ".irp index,0,1,2,3,4,5,6,7,8,9,10,11", $($instructions,)* ".endr",
                    "dec rcx", "jnz 2b", "vzeroupper",
                    inout("rcx") 1_000_000usize => _, clobber_abi("C"),
                )
            })
        }
    };
}

fn main() -> std::io::Result<()> {
    #[cfg(target_arch = "x86_64")]
    {
        print_peak!(
            "avx2, GMAC/s",
            "avx2",
            32,
            "vpmaddubsw ymm12, ymm13, ymm14",
            "vpaddw ymm\\index, ymm\\index, ymm12"
        );
        print_peak!(
            "avx512, GMAC/s",
            "avx512vnni",
            64,
            "vpdpbusd zmm\\index, zmm13, zmm14"
        );
    }
    let mut buffer = memmap2::MmapMut::map_anon(BUFFER_BYTES)?;
    #[cfg(target_os = "linux")]
    let _ = buffer.advise(memmap2::Advice::HugePage);
    buffer.fill(1);
    for thread_count in [1, 4] {
        let (mut pool, part_bytes) = (Pool::new(thread_count), BUFFER_BYTES / thread_count);
        for stream_count in [1, 2, 4, 8] {
            print_rate(
                &format!("{thread_count} threads with {stream_count} streams each, GB/s"),
                BUFFER_BYTES,
                || {
                    pool.run_tasks(thread_count, &|task| {
                        let (part, stream_bytes) =
                            (&buffer[task * part_bytes..], part_bytes / stream_count);
                        let mut union = 0;
                        for offset in (0..stream_bytes).step_by(64) {
                            union = (0..stream_count).fold(union, |union, stream| {
                                union | part[stream * stream_bytes + offset]
                            });
                        }
                        black_box(union);
                    })
                },
            );
        }
    }
    Ok(())
}
