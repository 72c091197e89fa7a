//! Mutates the messages of a run by the rules in a fuzzer's input.
//!
//! It knows no message type, so a new one is fuzzed without a change here. It searches for a
//! mutation that still decodes, because only such a message reaches the code that acts on it.

use std::collections::BTreeMap;

use kvmesh_core::codec::encode;
use kvmesh_core::interceptor::Validator;
use rand::RngExt;
use rand::rngs::StdRng;

/// The number of messages of each subject, which is a type's name or a kind of packet.
pub type MessageCounts = BTreeMap<String, usize>;

const RULE_BYTES: usize = 16;
const MAX_ATTEMPT_COUNT: usize = 100;
const BOUNDARY_FLOATS: [f64; 8] = [
    f64::NAN,
    f64::INFINITY,
    f64::NEG_INFINITY,
    0.0,
    -1.0,
    1e-40,
    3e38,
    f64::MAX,
];

/// Keeps the last rules of `input` and adds new ones. A run takes far longer than a mutation, so
/// each should try several.
pub fn add_random_rules(input: &[u8], rng: &mut StdRng) -> Option<Vec<u8>> {
    let (rules, _) = input.as_chunks::<RULE_BYTES>();
    let mut rules = rules[rules.len().saturating_sub(rng.random_range(0..16))..].to_vec();
    rules.extend((0..rng.random_range(1..24)).map(|_| rng.random::<[u8; RULE_BYTES]>()));
    Some(rules.concat())
}

struct Rule {
    subject: String,
    /// Among the messages of `subject`.
    message_indexes: std::ops::Range<usize>,
    operation: u8,
    offset: usize,
    value: u64,
}

#[derive(Default)]
pub struct MessageMutator {
    rules: Vec<Rule>,
    /// The unmodified messages so far.
    history: BTreeMap<String, Vec<Vec<u8>>>,
}

impl MessageMutator {
    /// `counts` are those of a run without rules.
    pub fn new(input: &[u8], counts: &MessageCounts) -> Self {
        let parse_rule = |bytes: &[u8; RULE_BYTES]| {
            let read_u16 =
                |index: usize| usize::from(u16::from_le_bytes([bytes[index], bytes[index + 1]]));
            let (subject, count) = counts.iter().nth(usize::from(bytes[0]) % counts.len())?;
            let first_index = read_u16(2) % count;
            Some(Rule {
                subject: subject.clone(),
                message_indexes: first_index..first_index + (1 << (bytes[1] % 12)),
                operation: bytes[4],
                offset: read_u16(6),
                value: u64::from_le_bytes(*bytes.last_chunk()?),
            })
        };
        Self {
            rules: input.as_chunks().0.iter().filter_map(parse_rule).collect(),
            history: BTreeMap::new(),
        }
    }

    pub fn count_messages(&self) -> MessageCounts {
        (self.history.iter())
            .map(|(subject, messages)| (subject.clone(), messages.len()))
            .collect()
    }

    /// Returns `None` if no rule applies.
    pub fn mutate_message(
        &mut self,
        subject: &str,
        message: &[u8],
        is_valid: Validator,
    ) -> Option<Vec<u8>> {
        let history = self.history.entry(subject.to_owned()).or_default();
        let message_index = history.len();
        history.push(message.to_vec());
        (self.rules.iter())
            .filter(|rule| rule.message_indexes.contains(&message_index) && rule.subject == subject)
            .fold(None, |mutant: Option<Vec<u8>>, rule| {
                Some(rule.apply(mutant.as_deref().unwrap_or(message), history, is_valid))
            })
    }
}

impl Rule {
    fn apply(&self, message: &[u8], history: &[Vec<u8>], is_valid: Validator) -> Vec<u8> {
        let offset = self.offset % message.len().max(1);
        let replace = |start: usize, length: usize, bytes: &[u8]| {
            let start = start % message.len().max(1);
            [
                &message[..start],
                bytes,
                &message[(start + length).min(message.len())..],
            ]
            .concat()
        };
        let search = |create_mutant: &dyn Fn(usize) -> Vec<u8>| {
            let mut mutants = (0..MAX_ATTEMPT_COUNT).map(create_mutant);
            mutants
                .find(|mutant| is_valid(mutant))
                .unwrap_or_else(|| create_mutant(0))
        };
        let value_bytes = self.value.to_le_bytes();
        let float = BOUNDARY_FLOATS[self.value as usize % BOUNDARY_FLOATS.len()];
        match self.operation % 10 {
            // A varint of another length decodes only in place of a varint, which finds the field.
            operation @ 0..=2 => {
                let maximum = u64::MAX >> (64 - (16 << operation));
                let varint = encode(&if self.value.is_multiple_of(2) {
                    maximum
                } else {
                    (self.value / 2) & maximum
                });
                search(&|attempt| replace(offset + attempt / 3, 1 + attempt % 3, &varint))
            }
            // Changes a length, an option or a variant, and removes or adds bytes until they fit.
            3 => search(&|attempt| replace(offset, 1 + attempt, &[value_bytes[0] % 4])),
            4 => search(&|attempt| {
                let length = message.get(offset).map_or(1, |byte| byte.wrapping_add(1));
                let element = message
                    .iter()
                    .copied()
                    .cycle()
                    .skip(offset + 1)
                    .take(attempt);
                replace(
                    offset,
                    1,
                    &std::iter::once(length).chain(element).collect::<Vec<_>>(),
                )
            }),
            5 => replace(offset, 4, &(float as f32).to_le_bytes()),
            6 => replace(offset, 8, &float.to_le_bytes()),
            7 => {
                let length = 1 + usize::from(self.operation) / 32;
                replace(offset, length, &value_bytes[..length])
            }
            8 => replace(
                offset,
                message.len(),
                &value_bytes[..usize::from(self.operation) / 32],
            ),
            _ => history[self.value as usize % history.len()].clone(),
        }
    }
}
