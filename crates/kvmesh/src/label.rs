//! The labels of flats.

use std::collections::BTreeMap;

use anyhow::ensure;
use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use kvmesh_net::mesh::MAX_LABEL_BYTES;

/// Returns the normalized `text`, if that is a valid label.
pub fn parse_label(text: &str) -> anyhow::Result<String> {
    ensure!(
        !text.trim_start().starts_with(r"{\rtf"),
        "the label is in RTF; save it as plain text"
    );
    let label = normalize_label(text);
    ensure!(
        (1..=MAX_LABEL_BYTES).contains(&label.len()) && !text.trim().contains(char::is_control),
        "the label {:?} must have 1 to {MAX_LABEL_BYTES} bytes and no control characters",
        text.trim()
    );
    Ok(label)
}

/// Makes labels equal that look equal: without invisible characters, with single plain spaces, and
/// with composed accents. Stored labels are signed and may lack this form, so comparisons apply it.
pub fn normalize_label(label: &str) -> String {
    let invisible_characters = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let text = label.replace(|character| invisible_characters.contains(character), "");
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    ComposingNormalizerBorrowed::new_nfc()
        .normalize(&text)
        .into_owned()
}

/// Sorts numbers by value, so that 2B precedes 10A.
pub fn create_sort_key(label: &str) -> Vec<(usize, Vec<u8>)> {
    let runs =
        (label.as_bytes()).chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit());
    runs.map(|run| match run[0].is_ascii_digit() {
        true => (run.len(), run.to_vec()),
        false => (usize::MAX, run.to_ascii_lowercase()),
    })
    .collect()
}

/// Returns the normalized labels that occur more than once, in byte order.
pub fn find_duplicates<'a>(labels: impl IntoIterator<Item = &'a str>) -> Vec<String> {
    let mut counts = BTreeMap::<_, usize>::new();
    for label in labels {
        *counts.entry(normalize_label(label)).or_default() += 1;
    }
    counts.retain(|_, count| *count > 1);
    counts.into_keys().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_that_look_equal_are_equal() {
        for text in [
            "Bu\u{308}ro 4",
            "\u{feff}Büro\u{a0}4\r\n",
            "Bü\u{ad}ro \u{200b} 4\u{200e}",
        ] {
            assert_eq!(parse_label(text).unwrap(), "Büro 4");
            assert_eq!(find_duplicates(["Büro 4", "Büro 5", text]), ["Büro 4"]);
        }
        for text in ["\u{200b}", "4C\n4D", r"{\rtf1\ansi 4C}"] {
            assert!(parse_label(text).is_err(), "{text}");
        }
    }

    #[test]
    fn numbers_are_sorted_by_value() {
        let mut labels = ["office", "10A", "Flat 10", "2B", "flat 9", "2a"];
        labels.sort_by_key(|label| create_sort_key(label));
        assert_eq!(labels, ["2a", "2B", "10A", "flat 9", "Flat 10", "office"]);
    }
}
