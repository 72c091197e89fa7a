//! Integer products of 16 tokens and 16 rows with Intel's matrix unit. They are exact, and the
//! callers scale them in the order of the vector kernels, so the results are the same.

use std::marker::PhantomData;
use std::mem::MaybeUninit;

use super::{Encoding, LANE_COUNT, Lanes, Line};
use crate::quantize::Input;

/// The tokens of one product.
pub const AMX_TOKENS: usize = 16;

/// One vector of `i32` per token.
pub type Sums = [Line; AMX_TOKENS];

/// Only `Amx::detect` creates an `Amx`, so other architectures never execute these instructions.
macro_rules! execute_instructions {
    ($($argument:tt)*) => {{
        #[cfg(target_arch = "x86_64")]
        std::arch::asm!($($argument)*, options(nostack, preserves_flags));
    }};
}

/// Proves that this process may use the matrix unit.
#[derive(Clone, Copy)]
pub struct Amx(());

impl Amx {
    #[cfg(target_arch = "x86_64")]
    pub fn detect() -> Option<Self> {
        const TILE_AND_INT8_BITS: u32 = 0b11 << 24;
        const ARCH_REQ_XCOMP_PERM: libc::c_long = 0x1023;
        const XFEATURE_XTILEDATA: libc::c_long = 18;
        let features = std::arch::x86_64::__cpuid_count(7, 0).edx;
        let is_supported = features & TILE_AND_INT8_BITS == TILE_AND_INT8_BITS
            // SAFETY: the call has no pointers. It lets all threads of the process use the registers.
            && unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, XFEATURE_XTILEDATA) } == 0;
        is_supported.then_some(Self(()))
    }

    /// Configures this thread's registers for products over `run_count` runs of 16 columns, at most 4,
    /// unless `registers` already have that shape.
    ///
    /// # Safety
    /// This thread has no `TileRegisters` besides `registers`.
    #[inline(always)]
    pub unsafe fn configure_registers(
        self,
        registers: &mut Option<TileRegisters>,
        run_count: usize,
    ) -> &TileRegisters {
        registers.take_if(|registers| registers.run_count != run_count);
        registers.get_or_insert_with(|| self.load_config(run_count))
    }

    #[cfg_attr(not(target_arch = "x86_64"), expect(unused_unsafe))]
    fn load_config(self, run_count: usize) -> TileRegisters {
        let mut config = Line::ZERO;
        config.0[0] = 1;
        // Two sets of sums, inputs and quads, as row counts and bytes per row.
        let shapes = [
            (AMX_TOKENS, 64),
            (AMX_TOKENS, 16 * run_count),
            (4 * run_count, 64),
        ];
        for register in 0..2 * shapes.len() {
            let (row_count, row_bytes) = shapes[register / 2];
            config.0[16 + 2 * register] = row_bytes as u8;
            config.0[48 + register] = row_count as u8;
        }
        // SAFETY: `self` proves the feature, and the instruction reads 64 bytes.
        unsafe { execute_instructions!("ldtilecfg [{}]", in(reg) &config) };
        TileRegisters {
            run_count,
            thread_marker: PhantomData,
        }
    }
}

/// The same group of up to `AMX_TOKENS` tokens, field by field. Loading `Input`s in place halved the speed.
#[derive(Clone)]
#[repr(C, align(64))]
pub struct InputBlock<const RUNS: usize> {
    runs: [[[i8; LANE_COUNT]; RUNS]; AMX_TOKENS],
    pub scales: Lanes,
    pub corrections: [u32; AMX_TOKENS],
    pub sums: Lanes,
    pub run_sums: [Lanes; RUNS],
}

impl<const RUNS: usize> InputBlock<RUNS> {
    pub const ZERO: Self = Self {
        runs: [[[0; _]; _]; _],
        scales: [0.0; _],
        corrections: [0; _],
        sums: [0.0; _],
        run_sums: [[0.0; _]; _],
    };

    #[inline(always)]
    pub fn set_token(&mut self, token: usize, input: &Input<RUNS>) {
        self.runs[token] = input.runs;
        (self.scales[token], self.sums[token]) = (input.scale, input.sum);
        self.corrections[token] = input.corrections[0] as u32;
        for run in 0..RUNS {
            self.run_sums[run][token] = input.run_sums[run];
        }
    }

    /// Selects the runs from `first_run` on.
    #[inline(always)]
    pub fn get_rows(&self, first_run: usize) -> InputRows<'_> {
        InputRows {
            first_row: self.runs.as_flattened()[first_run..].as_ptr().cast(),
            stride_bytes: RUNS * LANE_COUNT,
            run_count: RUNS - first_run,
            lifetime_marker: PhantomData,
        }
    }
}

/// `AMX_TOKENS` readable rows of `run_count` runs each.
pub struct InputRows<'a> {
    first_row: *const u8,
    stride_bytes: usize,
    run_count: usize,
    lifetime_marker: PhantomData<&'a [u8]>,
}

impl<'a> InputRows<'a> {
    /// Selects element `index` of each token.
    #[inline(always)]
    pub fn new<const RUNS: usize, const COUNT: usize>(
        inputs: &'a [[Input<RUNS>; COUNT]; AMX_TOKENS],
        index: usize,
    ) -> Self {
        assert!(index < COUNT);
        Self {
            // An `Input` starts with its runs.
            first_row: inputs.as_flattened()[index..].as_ptr().cast(),
            stride_bytes: size_of_val(&inputs[0]),
            run_count: RUNS,
            lifetime_marker: PhantomData,
        }
    }
}

/// The configured registers of the current thread.
pub struct TileRegisters {
    run_count: usize,
    thread_marker: PhantomData<*const ()>,
}

impl TileRegisters {
    /// Calls `use_sums` with each index in `0..count` and the product of its `get_factors`, in order.
    /// `count` is even. The second factor starts with 4 quads per run.
    /// With `Encoding::Biased`, the sums lack the inputs' corrections.
    #[inline(always)]
    #[cfg_attr(not(target_arch = "x86_64"), expect(unused))]
    pub fn multiply_all<'a>(
        &self,
        encoding: Encoding,
        count: usize,
        mut get_factors: impl FnMut(usize) -> (InputRows<'a>, &'a [Line]),
        mut use_sums: impl FnMut(usize, &Sums),
    ) {
        macro_rules! start_product {
            ($index:expr, $registers:literal, $sums:literal, $inputs:literal, $quads:literal) => {{
                let (rows, quads) = get_factors($index);
                assert!(rows.run_count >= self.run_count && quads.len() >= 4 * self.run_count);
                // SAFETY: the registers have the shapes of `run_count`, which both factors cover.
                // The compiler uses no such register.
                unsafe {
                    execute_instructions!(
                        concat!("tileloadd ", $inputs, ", [{} + {}]"),
                        concat!("tileloadd ", $quads, ", [{} + {}]"),
                        concat!("tilezero ", $sums),
                        in(reg) rows.first_row,
                        in(reg) rows.stride_bytes,
                        in(reg) quads.as_ptr(),
                        in(reg) size_of::<Line>()
                    );
                    match encoding {
                        Encoding::Signed => execute_instructions!(concat!("tdpbssd ", $registers)),
                        _ => execute_instructions!(concat!("tdpbsud ", $registers)),
                    }
                }
            }};
        }
        let mut buffer = MaybeUninit::<[[Sums; 2]; 2]>::uninit();
        let buffer = buffer.as_mut_ptr().cast::<[Sums; 2]>();
        // The vector units scale one pair of products while the matrix unit computes the next.
        for pair in 0..count / 2 + 1 {
            let has_next = pair < count / 2;
            if has_next {
                start_product!(2 * pair, "tmm0, tmm2, tmm4", "tmm0", "tmm2", "tmm4");
                start_product!(2 * pair + 1, "tmm1, tmm3, tmm5", "tmm1", "tmm3", "tmm5");
            }
            if pair > 0 {
                // SAFETY: the previous iteration has written this element.
                let sums = unsafe { &*buffer.add((pair - 1) % 2) };
                use_sums(2 * pair - 2, &sums[0]);
                use_sums(2 * pair - 1, &sums[1]);
            }
            if has_next {
                // SAFETY: both registers have the shape of `Sums`.
                unsafe {
                    execute_instructions!(
                        "tilestored [{sums} + {stride}], tmm0",
                        "tilestored [{sums} + {stride} + {offset}], tmm1",
                        sums = in(reg) buffer.add(pair % 2),
                        stride = in(reg) size_of::<Line>(),
                        offset = const size_of::<Sums>()
                    )
                };
            }
        }
    }
}

/// Released registers cost nothing at a context switch.
impl Drop for TileRegisters {
    #[cfg_attr(not(target_arch = "x86_64"), expect(unused_unsafe))]
    fn drop(&mut self) {
        // SAFETY: only an `Amx` creates this value.
        unsafe { execute_instructions!("tilerelease") };
    }
}
