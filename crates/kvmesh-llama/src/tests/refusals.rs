//! Model files that would load, but could not answer properly.

use std::ops::Range;

use super::generated_model::{MatrixType, ModelSpec};
use crate::ffi::TensorLayout;
use crate::zero_ranges::ZeroRanges;
use crate::{LlamaConfig, load_session};

/// Returns the error of loading the file of `spec` after `edit_content`.
fn find_load_error(spec: &ModelSpec, edit_content: impl FnOnce(&mut [u8])) -> Option<String> {
    let file = spec.write_file();
    let mut content = std::fs::read(&file).unwrap();
    edit_content(&mut content);
    std::fs::write(&file, content).unwrap();
    let config = LlamaConfig {
        model_path: file.path().into(),
        thread_count: 1,
        ..LlamaConfig::default()
    };
    load_session(&config).err().map(|error| error.to_string())
}

/// `distances` count from the end of the file, where `blk.1.ffn_down.weight` has 64 rows.
fn find_error_with_zeros(matrix_type: MatrixType, distances: Range<usize>) -> Option<String> {
    let spec = ModelSpec {
        matrix_type,
        ..ModelSpec::default()
    };
    find_load_error(&spec, |content| {
        let length = content.len();
        content[length - distances.end..length - distances.start].fill(0);
    })
}

#[test]
fn zero_filled_range_is_refused_on_both_backends() {
    for (matrix_type, distances) in [
        (MatrixType::Q8, 0..64 * 68),
        (MatrixType::Q8, 0..20_000),
        (MatrixType::F32, 0..8192 + 128),
        (MatrixType::F32, 128..4096 + 256),
    ] {
        let error = find_error_with_zeros(matrix_type, distances.clone()).unwrap_or_default();
        assert!(
            error.contains("tensor blk.1.") && error.contains("zero-filled"),
            "{distances:?}: {error}"
        );
    }
}

#[test]
fn zero_filled_page_within_norms_is_found() {
    let tensors = [2048, 6144].map(|start| TensorLayout {
        name: "attn_norm.weight".into(),
        bytes: start..start + 4096,
        row_bytes: 4096,
    });
    // The second range is the file's last page. Padding ends every norm.
    for (zero_bytes, is_damaged) in [
        ([4096..8192, 0..0], true),
        ([8192..10240, 0..0], true),
        ([9216..10240, 0..0], true),
        ([2048..2560, 0..0], true),
        ([3072..3584, 0..0], true),
        ([5120..6144, 9216..10240], false),
        ([4608..6144, 9216..10240], true),
    ] {
        let (mut content, mut ranges) = ([1; 10240], ZeroRanges::default());
        for range in zero_bytes.clone() {
            content[range].fill(0);
        }
        ranges.scan_bytes(&content);
        let tensor = ranges.find_damaged_tensor(&tensors);
        assert_eq!(tensor.is_some(), is_damaged, "{zero_bytes:?}");
    }
}

#[test]
fn zero_filled_last_sector_of_a_norm_is_found() {
    let tensors = [800, 2848].map(|start| TensorLayout {
        name: "output_norm.weight".into(),
        bytes: start..start + 2048,
        row_bytes: 2048,
    });
    for (start, is_damaged) in [(4608, true), (4640, false)] {
        let (mut content, mut ranges) = ([1; 4896], ZeroRanges::default());
        content[start..].fill(0);
        ranges.scan_bytes(&content);
        assert_eq!(ranges.find_damaged_tensor(&tensors).is_some(), is_damaged);
    }
}

#[test]
fn zero_filled_token_types_are_refused() {
    let error = find_load_error(&ModelSpec::default(), |content| {
        let offset = memchr::memmem::find(content, b"token_type").unwrap();
        content[offset + 100..][..600].fill(0);
    });
    assert!(error.unwrap_or_default().contains("zero-filled"));
}

#[test]
fn whole_rows_of_zeros_are_accepted() {
    assert_eq!(find_error_with_zeros(MatrixType::Q8, 68..63 * 68), None);
    assert_eq!(find_error_with_zeros(MatrixType::F32, 0..40 * 256), None);
}

#[test]
fn missing_chat_template_is_refused_unless_the_vocabulary_is_chatml() {
    assert_eq!(find_load_error(&ModelSpec::default(), |_| ()), None);
    let error = find_load_error(&ModelSpec::default(), |content| {
        let offset = memchr::memmem::find(content, b"im_start").unwrap();
        content[offset..][..8].copy_from_slice(b"new_turn");
    });
    assert!(
        error
            .unwrap_or_default()
            .contains("tokenizer.chat_template")
    );
}

#[test]
fn chat_template_that_omits_every_message_is_refused() {
    for source in ["", "chatml"] {
        let spec = ModelSpec {
            chat_template: Some(source),
            ..ModelSpec::default()
        };
        let error = find_load_error(&spec, |_| ()).unwrap_or_default();
        assert!(error.contains("chat template"), "{source:?}: {error}");
    }
}
