//! Runs the target that `KVMESH_FUZZ_TARGET` names under libFuzzer. `fuzz/run` builds it.

#![no_main]

use std::sync::LazyLock;

use kvmesh_fuzz::{TARGETS, Target};
use libfuzzer_sys::{fuzz_mutator, fuzz_target, fuzzer_mutate};
use rand::SeedableRng;
use rand::rngs::StdRng;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("KVMESH_FUZZ_TARGET").unwrap_or_default();
    let target = TARGETS.iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("KVMESH_FUZZ_TARGET is {name:?}, which names no target"))
});

fuzz_target!(|input: &[u8]| (TARGET.run)(input));

fuzz_mutator!(
    |buffer: &mut [u8], length: usize, max_length: usize, seed: u32| {
        if seed.is_multiple_of(2)
            && let Some(mutant) =
                (TARGET.mutate)(&buffer[..length], &mut StdRng::seed_from_u64(seed.into()))
            && mutant.len() <= max_length
        {
            buffer[..mutant.len()].copy_from_slice(&mutant);
            return mutant.len();
        }
        fuzzer_mutate(buffer, length, max_length)
    }
);
