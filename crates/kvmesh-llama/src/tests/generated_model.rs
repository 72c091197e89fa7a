//! Writes two-layer GGUF models with random weights and a byte vocabulary.

use std::path::{Path, PathBuf};

use bytes::BufMut;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::NamedTempFile;

const WIDTH: u32 = 64;
/// Of the keys, and of the values.
const KEY_WIDTH: u32 = 64;
const LAYER_COUNT: u32 = 2;
pub const CONTROL_TEXTS: [&str; 4] = ["<unk>", "<s>", "<|im_end|>", "<|im_start|>"];

/// The values are GGUF's type codes.
#[derive(Clone, Copy, PartialEq)]
pub enum MatrixType {
    F32 = 0,
    /// llama.cpp also rounds the activations to f16, where they can overflow.
    F16 = 1,
    Q4 = 2,
    Q8 = 8,
}

/// GGUF's token types.
pub const NORMAL: i32 = 1;
pub const CONTROL: i32 = 3;
pub const USER_DEFINED: i32 = 4;
const BYTE: i32 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Vocabulary {
    SentencePiece,
    SentencePieceWithSpacePrefix,
    /// Has no tokens for the bytes from 128 on.
    AsciiSentencePiece,
    /// Byte-level BPE with the named pre-tokenizer.
    BytePair(&'static str),
}

#[derive(Clone)]
pub struct ModelSpec {
    /// `llama`, `qwen3`, `gemma3` (a sliding window in the first layer), `gpt2` (learned positions)
    /// or `mamba` (recurrent).
    pub architecture: &'static str,
    pub head_size: u32,
    /// As in Llama 3.
    pub has_rope_factors: bool,
    pub context_tokens: u32,
    pub matrix_type: MatrixType,
    pub seed: u64,
    pub chat_template: Option<&'static str>,
    pub extra_token: &'static str,
    /// The last tokens of the vocabulary, each with its token type.
    pub added_tokens: &'static [(&'static str, i32)],
    pub vocabulary: Vocabulary,
    pub suppressed_tokens: Vec<i32>,
}

impl Default for ModelSpec {
    fn default() -> Self {
        Self {
            architecture: "llama",
            head_size: 64,
            has_rope_factors: false,
            context_tokens: 2048,
            matrix_type: MatrixType::Q8,
            seed: 1,
            chat_template: None,
            extra_token: "ab",
            added_tokens: &[],
            vocabulary: Vocabulary::SentencePiece,
            suppressed_tokens: Vec::new(),
        }
    }
}

impl ModelSpec {
    /// A model that runs on llama.cpp's backend, because its heads are too small for kvmesh's.
    pub fn create_rejected() -> Self {
        Self {
            head_size: 32,
            ..Self::default()
        }
    }

    /// Two query heads share a key head, except in GPT-2.
    fn get_query_width(&self) -> u32 {
        match self.architecture {
            "gpt2" => KEY_WIDTH,
            _ => 2 * KEY_WIDTH,
        }
    }

    pub fn write_file(&self) -> NamedTempFile {
        let (metadata, vocabulary_size) = self.create_metadata();
        let file = NamedTempFile::new().unwrap();
        std::fs::write(
            &file,
            self.encode_file(metadata, self.list_tensors(vocabulary_size)),
        )
        .unwrap();
        file
    }

    /// The first file has the metadata, and the second one all tensors.
    pub fn write_split_files(&self, directory: &Path) -> [PathBuf; 2] {
        let (metadata, vocabulary_size) = self.create_metadata();
        let tensors = self.list_tensors(vocabulary_size);
        let tensor_count = tensors.len() as i32;
        let parts = [(0, metadata, Vec::new()), (1, Metadata::default(), tensors)];
        parts.map(|(index, mut metadata, tensors)| {
            metadata.add_key("split.no", 2).put_u16_le(index);
            metadata.add_key("split.count", 2).put_u16_le(2);
            metadata
                .add_key("split.tensors.count", 5)
                .put_i32_le(tensor_count);
            let path = directory.join(format!("model-0000{}-of-00002.gguf", index + 1));
            std::fs::write(&path, self.encode_file(metadata, tensors)).unwrap();
            path
        })
    }

    /// Also returns the vocabulary size.
    fn create_metadata(&self) -> (Metadata, u32) {
        let mut metadata = Metadata::default();
        metadata.add_string("general.architecture", self.architecture);
        for (key, value) in [
            ("context_length", self.context_tokens),
            ("embedding_length", WIDTH),
            ("block_count", LAYER_COUNT),
            ("feed_forward_length", WIDTH),
            (
                "attention.head_count",
                self.get_query_width() / self.head_size,
            ),
            ("attention.head_count_kv", KEY_WIDTH / self.head_size),
            ("attention.key_length", self.head_size),
            ("attention.value_length", self.head_size),
            ("attention.sliding_window_pattern", 2),
            ("attention.sliding_window", 40),
            ("ssm.conv_kernel", 4),
            ("ssm.inner_size", 2 * WIDTH),
            ("ssm.state_size", 16),
            ("ssm.time_step_rank", 32),
        ] {
            metadata
                .add_key(&format!("{}.{key}", self.architecture), 4)
                .put_u32_le(value);
        }
        for key in ["layer_norm_rms_epsilon", "layer_norm_epsilon"] {
            metadata
                .add_key(&format!("{}.attention.{key}", self.architecture), 6)
                .put_f32_le(1e-5);
        }
        let vocabulary_size = self.add_tokenizer(&mut metadata);
        (metadata, vocabulary_size)
    }

    fn encode_file(&self, metadata: Metadata, tensors: Vec<(String, Vec<u32>)>) -> Vec<u8> {
        let mut rng = StdRng::seed_from_u64(self.seed);
        let mut bytes = b"GGUF\x03\0\0\0".to_vec();
        bytes.put_u64_le(tensors.len() as u64);
        bytes.put_u64_le(metadata.key_count);
        bytes.extend(metadata.bytes);
        let mut data = Vec::new();
        for (name, shape) in tensors {
            let is_matrix = shape.len() == 2 && shape[0] % 32 == 0;
            let tensor_type = if is_matrix {
                self.matrix_type
            } else {
                MatrixType::F32
            };
            put_string(&mut bytes, &name);
            bytes.put_u32_le(shape.len() as u32);
            shape
                .iter()
                .for_each(|&length| bytes.put_u64_le(length.into()));
            bytes.put_u32_le(tensor_type as u32);
            bytes.put_u64_le(data.len() as u64);
            for index in 0..shape.iter().product() {
                if matches!(tensor_type, MatrixType::Q4 | MatrixType::Q8) && index % 32 == 0 {
                    // The block's scale: an f16 of about 0.003.
                    data.put_u16_le(rng.random_range(0x1800..0x1c00));
                }
                match tensor_type {
                    MatrixType::Q4 if index % 2 == 0 => data.put_u8(rng.random()),
                    MatrixType::Q4 => {}
                    MatrixType::Q8 => data.put_i8(rng.random_range(-127..=127)),
                    // Either sign, and a magnitude from 0.03 to 0.25.
                    MatrixType::F16 => data.put_u16_le(
                        rng.random_range(0x2800..0x3400) | rng.random::<u16>() & 0x8000,
                    ),
                    MatrixType::F32 if name.contains("norm") => data.put_f32_le(1.0),
                    MatrixType::F32 if name.contains("rope") => data.put_f32_le(1.0 + index as f32),
                    MatrixType::F32 if name.ends_with("ssm_a") => data.put_f32_le(-1.0),
                    MatrixType::F32 => data.put_f32_le(rng.random_range(-0.3..0.3)),
                }
            }
            data.resize(data.len().next_multiple_of(32), 0);
        }
        bytes.resize(bytes.len().next_multiple_of(32), 0);
        [bytes, data].concat()
    }

    /// Returns the vocabulary size.
    fn add_tokenizer(&self, metadata: &mut Metadata) -> u32 {
        let control_tokens = CONTROL_TEXTS.map(|text| (text.to_owned(), CONTROL));
        let format_byte = |byte: u8| (format!("<0x{byte:02X}>"), BYTE);
        let byte_tokens: Vec<_> = match self.vocabulary {
            // GPT-2's printable characters for the 256 bytes.
            Vocabulary::BytePair(_) => ('!'..='~')
                .chain('\u{a1}'..='\u{ac}')
                .chain('\u{ae}'..='\u{143}')
                .map(|character| (character.to_string(), NORMAL))
                .collect(),
            Vocabulary::AsciiSentencePiece => (0..=127).map(format_byte).collect(),
            _ => (0..=255).map(format_byte).collect(),
        };
        let text_tokens = ["\u{2581}", self.extra_token].map(|text| (text.to_owned(), NORMAL));
        let tokens: Vec<_> = control_tokens
            .into_iter()
            .chain(byte_tokens)
            .chain(text_tokens)
            .chain((self.added_tokens.iter()).map(|&(text, token_type)| (text.into(), token_type)))
            .collect();
        if let Vocabulary::BytePair(pre_tokenizer) = self.vocabulary {
            let model = if pre_tokenizer == "whitespace" {
                pre_tokenizer
            } else {
                "gpt2"
            };
            metadata.add_string("tokenizer.ggml.model", model);
            metadata.add_string("tokenizer.ggml.pre", pre_tokenizer);
            put_string(metadata.add_array("tokenizer.ggml.merges", 8, 1), "a b");
            metadata
                .add_key("tokenizer.ggml.bos_token_id", 4)
                .put_u32_le(1);
            metadata
                .add_key("tokenizer.ggml.eos_token_id", 4)
                .put_u32_le(2);
        } else {
            metadata.add_string("tokenizer.ggml.model", "llama");
        }
        let texts = metadata.add_array("tokenizer.ggml.tokens", 8, tokens.len());
        tokens.iter().for_each(|(text, _)| put_string(texts, text));
        let types = metadata.add_array("tokenizer.ggml.token_type", 5, tokens.len());
        tokens
            .iter()
            .for_each(|&(_, token_type)| types.put_i32_le(token_type));
        metadata
            .add_key("tokenizer.ggml.add_space_prefix", 7)
            .put_u8((self.vocabulary == Vocabulary::SentencePieceWithSpacePrefix).into());
        if !self.suppressed_tokens.is_empty() {
            let token_count = self.suppressed_tokens.len();
            let bytes = metadata.add_array("tokenizer.ggml.suppress_tokens", 5, token_count);
            bytes.extend(
                self.suppressed_tokens
                    .iter()
                    .copied()
                    .flat_map(i32::to_le_bytes),
            );
        }
        if let Some(template) = self.chat_template {
            metadata.add_string("tokenizer.chat_template", template);
        }
        tokens.len() as u32
    }

    fn list_tensors(&self, vocabulary_size: u32) -> Vec<(String, Vec<u32>)> {
        let mut layer = vec![("attn_norm.weight", vec![WIDTH])];
        if self.architecture == "mamba" {
            let inner = 2 * WIDTH;
            layer.extend([
                ("ssm_in.weight", vec![WIDTH, 2 * inner]),
                ("ssm_conv1d.weight", vec![4, inner]),
                ("ssm_conv1d.bias", vec![inner]),
                ("ssm_x.weight", vec![inner, 64]),
                ("ssm_dt.weight", vec![32, inner]),
                ("ssm_dt.bias", vec![inner]),
                ("ssm_a", vec![16, inner]),
                ("ssm_d", vec![inner]),
                ("ssm_out.weight", vec![inner, WIDTH]),
            ]);
        } else if self.architecture == "gpt2" {
            layer.extend([
                ("attn_norm.bias", vec![WIDTH]),
                ("attn_qkv.weight", vec![WIDTH, 3 * WIDTH]),
                ("attn_qkv.bias", vec![3 * WIDTH]),
                ("attn_output.weight", vec![WIDTH, WIDTH]),
                ("attn_output.bias", vec![WIDTH]),
                ("ffn_norm.weight", vec![WIDTH]),
                ("ffn_norm.bias", vec![WIDTH]),
                ("ffn_up.weight", vec![WIDTH, WIDTH]),
                ("ffn_up.bias", vec![WIDTH]),
                ("ffn_down.weight", vec![WIDTH, WIDTH]),
                ("ffn_down.bias", vec![WIDTH]),
            ]);
        } else {
            layer.push(("ffn_norm.weight", vec![WIDTH]));
            layer.extend([
                ("attn_q.weight", vec![WIDTH, self.get_query_width()]),
                ("attn_k.weight", vec![WIDTH, KEY_WIDTH]),
                ("attn_v.weight", vec![WIDTH, KEY_WIDTH]),
                ("attn_output.weight", vec![self.get_query_width(), WIDTH]),
                ("ffn_gate.weight", vec![WIDTH, WIDTH]),
                ("ffn_up.weight", vec![WIDTH, WIDTH]),
                ("ffn_down.weight", vec![WIDTH, WIDTH]),
            ]);
        }
        if matches!(self.architecture, "gemma3" | "qwen3") {
            layer.extend(
                ["attn_q_norm.weight", "attn_k_norm.weight"]
                    .map(|name| (name, vec![self.head_size])),
            );
        }
        if self.architecture == "gemma3" {
            layer.extend(
                ["post_attention_norm.weight", "post_ffw_norm.weight"]
                    .map(|name| (name, vec![WIDTH])),
            );
        }
        let mut tensors = vec![("output_norm.weight".to_owned(), vec![WIDTH])];
        tensors.extend(
            ["token_embd.weight", "output.weight"]
                .map(|name| (name.to_owned(), vec![WIDTH, vocabulary_size])),
        );
        if self.has_rope_factors {
            tensors.push(("rope_freqs.weight".into(), vec![self.head_size / 2]));
        }
        if self.architecture == "gpt2" {
            tensors.extend([
                ("output_norm.bias".into(), vec![WIDTH]),
                (
                    "position_embd.weight".into(),
                    vec![WIDTH, self.context_tokens],
                ),
            ]);
        }
        for index in 0..LAYER_COUNT {
            tensors.extend(
                layer
                    .iter()
                    .map(|(name, shape)| (format!("blk.{index}.{name}"), shape.clone())),
            );
        }
        tensors
    }
}

/// `value_type` parameters are GGUF's: 2 u16, 4 u32, 5 i32, 6 f32, 7 bool, 8 string, 9 array.
#[derive(Default)]
struct Metadata {
    key_count: u64,
    bytes: Vec<u8>,
}

impl Metadata {
    /// Returns the buffer to append the value to.
    fn add_key(&mut self, key: &str, value_type: u32) -> &mut Vec<u8> {
        self.key_count += 1;
        put_string(&mut self.bytes, key);
        self.bytes.put_u32_le(value_type);
        &mut self.bytes
    }

    fn add_string(&mut self, key: &str, value: &str) {
        put_string(self.add_key(key, 8), value);
    }

    fn add_array(&mut self, key: &str, value_type: u32, length: usize) -> &mut Vec<u8> {
        let bytes = self.add_key(key, 9);
        bytes.put_u32_le(value_type);
        bytes.put_u64_le(length as u64);
        bytes
    }
}

fn put_string(bytes: &mut Vec<u8>, text: &str) {
    bytes.put_u64_le(text.len() as u64);
    bytes.put_slice(text.as_bytes());
}
