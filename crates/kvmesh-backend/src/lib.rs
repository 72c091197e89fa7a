//! Computes a transformer so that each operation has one specified result. Logits and state depend
//! on neither the batch, the thread count nor the instruction set.
//!
//! llama.cpp describes a model by building its graph once, and `loader` translates that graph.
//! All arithmetic is written against `simd::Simd`, whose scalar implementation is the specification.
//! Nothing calls an approximating function of the C math library.

// Iterator adapters are not reliably inlined into functions with target features, and loops over
// constant ranges are what LLVM unrolls.
#![allow(clippy::needless_range_loop)]

#[macro_use]
mod simd;

mod attention;
mod cache;
mod evaluator;
mod loader;
mod math;
mod matrix;
mod model;
mod pool;
mod products;
mod quantize;
mod rope;
mod rows;
mod state;

pub use cache::SLICE_TOKENS;
pub use evaluator::{EvaluateError, Evaluator, LayerHook};
pub use loader::{LoadError, ModelLayout};
pub use model::{AttentionShape, Model};
pub use pool::Pool;
pub use rope::Rope;
pub use simd::{InstructionSet, InstructionSetError};
pub use state::{ImportError, MAX_DRAFT_TOKENS, SharedSlices, SliceWriter, State};

/// Changes whenever the specified arithmetic or the layout of an exported slice does.
pub const NUMERICS_VERSION: u32 = 1;
