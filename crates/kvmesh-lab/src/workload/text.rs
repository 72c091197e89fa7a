//! Generated text with a known number of stand-in tokens.

pub const WORD_LETTERS: usize = 5;
/// A word and the space after it. The space keeps concatenated texts' words separate, and makes the
/// last word of a marked prefix a token that no continuation can change.
pub(super) const TOKEN_BYTES: usize = WORD_LETTERS + 1;

/// Returns `token_count` words that depend on `seed` and `label` alone. A shorter text with the same
/// label is a prefix of a longer one.
pub fn generate_text(seed: u64, label: &str, token_count: usize) -> String {
    let mut bytes = vec![0; token_count * TOKEN_BYTES];
    blake3::Hasher::new()
        .update(&seed.to_le_bytes())
        .update(label.as_bytes())
        .finalize_xof()
        .fill(&mut bytes);
    let to_character = |(offset, byte): (usize, &u8)| match offset % TOKEN_BYTES {
        WORD_LETTERS => ' ',
        _ => char::from(b'a' + byte % 26),
    };
    bytes.iter().enumerate().map(to_character).collect()
}

/// Replaces each word of a generated `text` by one of `words`, which depends on that word alone.
pub fn replace_words(text: &str, words: &[&str]) -> String {
    let select_word = |word: &str| {
        let number = (word.bytes()).fold(0, |number, byte| 31 * number + usize::from(byte));
        [words[number % words.len()], " "]
    };
    text.split_whitespace().flat_map(select_word).collect()
}
