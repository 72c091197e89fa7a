//! The inner loops of the matrix product. Sums wrap, so all kernels agree on every input.

#[cfg(target_arch = "x86_64")]
mod avx2;
mod interface;
#[cfg(target_arch = "aarch64")]
mod neon;
mod portable;
#[cfg(target_arch = "aarch64")]
mod sdot;

#[cfg(target_arch = "x86_64")]
pub use avx2::Avx2;
pub use interface::*;
#[cfg(target_arch = "aarch64")]
pub use neon::Neon;
pub use portable::Portable;
#[cfg(target_arch = "aarch64")]
pub use sdot::Sdot;

/// Runs `$body` with `$kernel` bound to the fastest kernel of this CPU.
macro_rules! run_with_kernel {
    (|$kernel:ident| $body:expr) => {
        'dispatch: {
            use $crate::dense::kernel::*;
            #[cfg(target_arch = "x86_64")]
            if let Some($kernel) = Avx2::detect() {
                break 'dispatch $kernel.run_vectorized(
                    #[inline(always)]
                    || $body,
                );
            }
            #[cfg(target_arch = "aarch64")]
            if let Some($kernel) = Sdot::detect() {
                break 'dispatch $kernel.run_vectorized(
                    #[inline(always)]
                    || $body,
                );
            } else if let Some($kernel) = Neon::detect() {
                $body;
                break 'dispatch;
            }
            let $kernel = Portable;
            $body
        }
    };
}
pub(crate) use run_with_kernel;
