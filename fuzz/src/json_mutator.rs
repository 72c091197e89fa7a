//! Mutates JSON within any text and keeps it well-formed, which byte mutations rarely do.

use std::ops::Range;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::{Deserializer, Value};

const BOUNDARY_VALUES: &str = r#"null true false 0 -0.0 1 -1 0.5 255 256 8192 65536 2147483648 4294967296
    9223372036854775807 18446744073709551615 -9223372036854775808 1e-320 1e38 1e308 -1e308 "" "\u0000"
    "\n" "é" "\ud83d\ude00" [] [[]] [null] [""] {} [{}] {"":{}}"#;

/// Replaces one value with a boundary value or another value of `input`, or repeats it.
pub fn replace_json_value(input: &[u8], rng: &mut StdRng) -> Option<Vec<u8>> {
    let range = choose_value(input, rng)?;
    let replacement = match rng.random_range(0..4) {
        0 => input[choose_value(input, rng)?].to_vec(),
        1 if input[range.start - 1] == b'[' => [&input[range.clone()]; 2].join(&b','),
        1 => [b"[", &input[range.clone()], b"]"].concat(),
        _ => {
            let values: Vec<_> = BOUNDARY_VALUES.split_whitespace().collect();
            values.choose(rng)?.as_bytes().to_vec()
        }
    };
    Some([&input[..range.start], &replacement, &input[range.end..]].concat())
}

fn choose_value(input: &[u8], rng: &mut StdRng) -> Option<Range<usize>> {
    let starts: Vec<_> = (1..input.len())
        .filter(|index| b":[".contains(&input[index - 1]))
        .collect();
    let start = *starts.choose(rng)?;
    let mut values = Deserializer::from_slice(&input[start..]).into_iter::<Value>();
    values.next()?.ok()?;
    Some(start..start + values.byte_offset())
}
