//! Raw DEFLATE with a preset dictionary, which may be empty.

use flate2::{Compress, Compression, Decompress, FlushCompress, FlushDecompress, Status};

/// The longest distance of a match, less the compressor's lookahead. Later bytes are ignored.
const MAX_DICTIONARY_BYTES: usize = 32_000;

fn truncate_dictionary(dictionary: &[u8]) -> &[u8] {
    &dictionary[..dictionary.len().min(MAX_DICTIONARY_BYTES)]
}

pub fn compress(bytes: &[u8], dictionary: &[u8]) -> Vec<u8> {
    let mut compressor = Compress::new(Compression::best(), false);
    (compressor.set_dictionary(truncate_dictionary(dictionary)))
        .expect("a new compressor accepts a dictionary");
    let mut output = Vec::new();
    loop {
        output.reserve(bytes.len() + 64);
        let input = &bytes[compressor.total_in() as usize..];
        let status = compressor.compress_vec(input, &mut output, FlushCompress::Finish);
        if status.expect("any input can be compressed") == Status::StreamEnd {
            return output;
        }
    }
}

/// Returns `None` if `compressed` is malformed, or its content exceeds `max_bytes`.
pub fn decompress(compressed: &[u8], dictionary: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    let mut decompressor = Decompress::new(false);
    (decompressor.set_dictionary(truncate_dictionary(dictionary))).ok()?;
    let mut output = Vec::with_capacity(max_bytes + 1);
    let status = decompressor.decompress_vec(compressed, &mut output, FlushDecompress::Finish);
    output.shrink_to_fit();
    (status.ok()? == Status::StreamEnd && output.len() <= max_bytes).then_some(output)
}

#[test]
fn edited_text_compresses_to_its_difference_and_respects_the_limit() {
    let mut original = vec![0; 20_000];
    blake3::Hasher::new().finalize_xof().fill(&mut original);
    let edited = [&original[..9000], b"insertion", &original[9100..]].concat();
    let compressed = compress(&edited, &original);
    assert!(compressed.len() < 400, "{} bytes", compressed.len());
    assert_eq!(decompress(&compressed, &[], edited.len()), None);
    assert_eq!(decompress(&compressed, &original, edited.len() - 1), None);
    assert_eq!(
        decompress(&compressed[..100], &original, edited.len()),
        None
    );
    assert_eq!(
        decompress(&compressed, &original, edited.len()),
        Some(edited)
    );
}
