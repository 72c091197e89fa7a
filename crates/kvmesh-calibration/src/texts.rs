//! The calibration text: the model's continuations of fixed openings, and lists of similar entries.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::quality::{NoHook, compute_weights};
use crate::{Calibrator, Result};

pub type Generator = Xoshiro256PlusPlus;

const TEXT_TOKENS: usize = 384;
/// Texts alternate between them. The first makes a text depend on its context, and the second
/// reaches rare tokens.
const TEMPERATURES: [f32; 2] = [0.7, 1.0];
const QUOTATION_COUNT: usize = 8;
const QUOTATION_TOKENS: usize = 16;
pub const MIN_CONTEXT_TOKENS: usize = TEXT_TOKENS + QUOTATION_COUNT * QUOTATION_TOKENS;
/// Of each probe's suffix, before its quotations.
const CONTINUATION_TOKENS: usize = 64;
/// The texts in each sequence. The long ones have long distances between queries and keys.
const SEQUENCE_TEXT_COUNTS: [usize; 16] = [8, 6, 4, 4, 3, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1];
/// The last openings are only for the check.
const CHECK_TEXT_COUNT: usize = 4;
const OPENINGS: [&str; 44] = [
    "The old ferryman had not seen his daughter for eleven years, and",
    "How does a refrigerator work? The short answer is that",
    "import csv\nimport sys\n\n\ndef read_orders(path):\n    \"\"\"",
    "Dear Sir or Madam,\n\nI am writing about my invoice of",
    "Timetable for the spring conference\n\n08:30",
    "Lentil soup\n\nIngredients:\n-",
    "Problem 3. A train leaves at 7:45 and travels 212 km. Solution:",
    "You are the assistant of a dental practice. Follow these rules:\n1.",
    "LISBON, Tuesday. The government announced",
    "rooms:\n  - id: 14\n    name:",
    "Der Bahnhof wurde im Jahr 1891 eröffnet und",
    "Los vecinos del barrio se reunieron ayer para",
    "La bibliothèque municipale ouvrira ses portes",
    "Утром в деревне было тихо, и только",
    "今天早上，我们在图书馆",
    "駅の近くに新しい店ができて、",
    "{\"$schema\": \"http://json-schema.org/draft-07/schema#\", \"title\": \"",
    "| Part | Supplier | Stock |\n| --- | --- | --- |\n|",
    "#include <string.h>\n\nstatic size_t",
    "RENTAL AGREEMENT\n\nSection 1.",
    "Chapter 4: Editing files\n\nTo search for a word, type",
    "The Ottoman Empire reached its greatest extent",
    "User: My laptop does not start. What can I do?\nAssistant:",
    "Abstract. We study the effect of soil moisture on",
    "Frequently asked questions about parking\n\nQ:",
    "Il consiglio comunale ha deciso ieri sera di",
    "W sobotę rano mieszkańcy osiedla spotkali się, aby",
    "You control a smart home. These are its devices:\n- names: Hall",
    "Safety instructions for the dishwasher\n\nBefore the first use,",
    "Minutes of the sports club's annual meeting\n\nPresent:",
    "<!DOCTYPE html>\n<html>\n<head>\n<title>",
    "De gemeente wil volgend jaar beginnen met",
    "Common side effects of this medicine are",
    "오늘 아침에 우리는 시장에 가서",
    "Honestly, the best part of our trip was",
    "في صباح يوم الجمعة ذهبنا إلى",
    "Emergency contacts and opening hours\n\nReception:",
    "Os moradores da rua pediram à prefeitura",
    "To install the program, open a terminal and run",
    "The second half began badly for the visitors, who",
    "Welcome to our guest house. Please note that",
    "Bees find their way back to the hive by",
    "function updateBasket(items, prices) {\n",
    "Die Hausverwaltung teilt mit, dass ab",
];
const ENTRY_FORMATS: [&str; 4] = [
    r#"{"type": "function", "function": {"name": "VERB_NOUN", "description": "Will VERB a NOUN in store NUMBER.", "parameters": {"type": "object", "properties": {"ADJECTIVE": {"type": "string"}}, "required": []}}}"#,
    "- title: ADJECTIVE NOUN\n  step: VERB\n  number: NUMBER",
    "To VERB the ADJECTIVE NOUN, dial NUMBER.",
    "| ADJECTIVE NOUN | VERB | NUMBER |",
];
const WORDS: [(&str, &[&str]); 3] = [
    (
        "VERB",
        &[
            "approve", "borrow", "count", "delete", "label", "reserve", "ship",
        ],
    ),
    (
        "NOUN",
        &[
            "parcel", "account", "bicycle", "receipt", "member", "shelf", "voucher",
        ],
    ),
    (
        "ADJECTIVE",
        &["late", "spare", "shared", "damaged", "weekly", "local"],
    ),
];

/// The suffix ends with quotations from the prefix, because recall is what coding harms first.
pub struct Probe {
    pub prefix: Vec<u32>,
    pub suffix: Vec<u32>,
}

impl Probe {
    fn new(text: &[u32], continuation_tokens: usize, seed: usize) -> Self {
        let (prefix, continuation) = text.split_at(text.len() - continuation_tokens);
        let (mut suffix, mut rng) = (continuation.to_vec(), create_generator(seed));
        for _ in 0..QUOTATION_COUNT {
            let start = rng.random_range(QUOTATION_TOKENS..prefix.len() - 4 * QUOTATION_TOKENS);
            suffix.extend(&prefix[start..][..QUOTATION_TOKENS]);
        }
        let prefix = prefix.to_vec();
        Self { prefix, suffix }
    }
}

pub struct Texts {
    /// For the statistics. Each suffix has only quotations.
    pub sequences: Vec<Probe>,
    /// For the layers' sensitivities.
    pub probes: Vec<Probe>,
    /// For the quality check.
    pub checks: Vec<Probe>,
}

pub fn create_generator(seed: usize) -> Generator {
    Generator::seed_from_u64(seed as u64)
}

pub fn generate_texts(calibrator: &Calibrator) -> Result<Texts> {
    let mut texts = calibrator.run_stage("Generating text", OPENINGS.len(), |index| {
        continue_text(calibrator, OPENINGS[index], index)
    })?;
    let check_texts = texts.split_off(OPENINGS.len() - CHECK_TEXT_COUNT);
    for (index, entry_format) in ENTRY_FORMATS.iter().enumerate() {
        texts.push(continue_text(
            calibrator,
            &create_list(entry_format, index),
            index,
        )?);
    }

    let max_tokens = calibrator.context_tokens - QUOTATION_COUNT * QUOTATION_TOKENS;
    let mut remaining_texts = texts.iter();
    let create_sequence = |(index, &text_count): (usize, &usize)| {
        let tokens: Vec<_> = remaining_texts
            .by_ref()
            .take(text_count)
            .flatten()
            .copied()
            .collect();
        Probe::new(&tokens[..tokens.len().min(max_tokens)], 0, index)
    };
    // Each check ends with another text, after up to three others.
    let create_check = |index: usize| {
        let tokens =
            check_texts[(index + 1).saturating_sub(max_tokens / TEXT_TOKENS)..=index].concat();
        Probe::new(&tokens, TEXT_TOKENS / 2, index)
    };
    Ok(Texts {
        sequences: SEQUENCE_TEXT_COUNTS
            .iter()
            .enumerate()
            .map(create_sequence)
            .collect(),
        // A manual, prose, a timetable, contacts and two lists.
        probes: [20, 0, 4, 36, texts.len() - 4, texts.len() - 2]
            .map(|index| Probe::new(&texts[index], CONTINUATION_TOKENS, index))
            .into(),
        checks: (0..CHECK_TEXT_COUNT).map(create_check).collect(),
    })
}

/// Returns exactly [`TEXT_TOKENS`] tokens.
fn continue_text(calibrator: &Calibrator, opening: &str, seed: usize) -> Result<Vec<u32>> {
    let (mut runner, mut rng) = (calibrator.create_runner(), create_generator(seed));
    let mut tokens = (calibrator.tokenize_text)(opening);
    tokens.truncate(TEXT_TOKENS);
    // The vocabulary may lack the opening's script.
    if tokens.is_empty() {
        tokens.push(rng.random_range(0..calibrator.model.vocabulary_size() as u32));
    }
    while tokens.len() < TEXT_TOKENS {
        let rows = runner.append_tokens(&tokens[runner.state.len()..], 1, &mut NoHook)?;
        let (weights, _) = compute_weights(&rows[0], TEMPERATURES[seed % 2]);
        tokens.push(draw_index(weights.into_iter().map(f64::from), &mut rng).0 as u32);
    }
    Ok(tokens)
}

/// Returns an index with a probability in proportion to its weight, and the sum of `weights`.
pub fn draw_index(weights: impl Iterator<Item = f64>, rng: &mut Generator) -> (usize, f64) {
    let mut sum = 0.0;
    let sums: Vec<_> = (weights.map(|weight| {
        sum += weight;
        sum
    }))
    .collect();
    let threshold = rng.random::<f64>() * sum;
    (
        sums.partition_point(|&partial_sum| partial_sum < threshold),
        sum,
    )
}

fn create_list(entry_format: &str, seed: usize) -> String {
    let mut rng = create_generator(seed);
    let create_entry = |_| {
        let entry = entry_format.replace("NUMBER", &rng.random_range(0..99_999).to_string());
        WORDS.iter().fold(entry, |entry, (placeholder, words)| {
            entry.replace(
                placeholder,
                words.choose(&mut rng).expect("there are words"),
            )
        })
    };
    let entries: Vec<_> = (0..TEXT_TOKENS / 2).map(create_entry).collect();
    entries.join("\n")
}
