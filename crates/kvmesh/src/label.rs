//! The labels of flats.

use std::collections::BTreeMap;

use anyhow::ensure;
use kvmesh_net::mesh::MAX_LABEL_BYTES;

/// Returns `text` without surrounding whitespace, if that is a valid label.
pub fn parse_label(text: &str) -> anyhow::Result<&str> {
    let label = text.trim();
    ensure!(
        (1..=MAX_LABEL_BYTES).contains(&label.len()) && !label.contains(char::is_control),
        "the label {label:?} must have 1 to {MAX_LABEL_BYTES} bytes and no control characters"
    );
    Ok(label)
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

/// Returns the labels that occur more than once, in byte order.
pub fn find_duplicates<'a>(labels: impl IntoIterator<Item = &'a str>) -> Vec<&'a str> {
    let mut counts = BTreeMap::<_, usize>::new();
    for label in labels {
        *counts.entry(label).or_default() += 1;
    }
    counts.retain(|_, count| *count > 1);
    counts.into_keys().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_sorted_by_value() {
        let mut labels = ["office", "10A", "Flat 10", "2B", "flat 9", "2a"];
        labels.sort_by_key(|label| create_sort_key(label));
        assert_eq!(labels, ["2a", "2B", "10A", "flat 9", "Flat 10", "office"]);
    }
}
