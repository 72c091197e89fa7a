//! Writes small GGUF models with random weights. Their bytes are the same on every architecture.

use half::f16;
use kvmesh_backend::Model;
use llama_cpp_sys_2 as sys;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use std::sync::Arc;
use tempfile::NamedTempFile;

use crate::llama::load_model;

/// A quantized type: its block's weights and bytes, and the offset and typical value of each f16
/// for weights with a deviation of about 1. All other bytes of a block are random.
#[derive(Clone, Copy, Debug)]
pub struct WeightType(pub sys::ggml_type, usize, usize, &'static [(usize, f32)]);

pub const Q8_0: WeightType = WeightType(sys::GGML_TYPE_Q8_0, 32, 34, &[(0, 0.014)]);
pub const F16: WeightType = WeightType(sys::GGML_TYPE_F16, 1, 2, &[(0, 1.0)]);
pub const WEIGHT_TYPES: [WeightType; 9] = [
    Q8_0,
    WeightType(sys::GGML_TYPE_Q4_0, 32, 18, &[(0, 0.2)]),
    WeightType(sys::GGML_TYPE_Q4_1, 32, 20, &[(0, 0.2), (2, -1.5)]),
    WeightType(sys::GGML_TYPE_Q5_0, 32, 22, &[(0, 0.1)]),
    WeightType(sys::GGML_TYPE_Q5_1, 32, 24, &[(0, 0.1), (2, -1.55)]),
    WeightType(sys::GGML_TYPE_IQ4_NL, 32, 18, &[(0, 0.015)]),
    WeightType(sys::GGML_TYPE_Q4_K, 256, 144, &[(0, 0.004), (2, 0.03)]),
    WeightType(sys::GGML_TYPE_Q5_K, 256, 176, &[(0, 0.002), (2, 0.031)]),
    WeightType(sys::GGML_TYPE_Q6_K, 256, 210, &[(208, 0.0007)]),
];

#[derive(Clone, Debug)]
pub struct RandomModel {
    pub architecture: &'static str,
    pub width: usize,
    pub hidden_width: usize,
    pub head_count: usize,
    pub key_head_count: usize,
    pub head_size: usize,
    pub vocabulary_size: usize,
    /// Only for `gemma3`, whose first layer then has it.
    pub window: usize,
    /// The matrices use these in turn.
    pub weight_types: Vec<WeightType>,
    /// This tensor's first scale or value is replaced by the number.
    pub replaced_value: Option<(&'static str, f32)>,
    pub seed: u64,
}

pub const ARCHITECTURES: [&str; 5] = ["llama", "granite", "qwen2", "qwen3", "gemma3"];
const LAYER_COUNT: usize = 2;

impl RandomModel {
    pub fn new(architecture: &'static str) -> Self {
        Self {
            architecture,
            width: 256,
            hidden_width: 256,
            head_count: 4,
            key_head_count: 2,
            head_size: match architecture {
                "qwen3" => 128,
                "gemma3" => 256,
                _ => 64,
            },
            vocabulary_size: 301,
            window: 70,
            weight_types: vec![Q8_0],
            replaced_value: None,
            seed: 1,
        }
    }

    pub fn load(&self) -> Arc<Model> {
        load_model(self.write_file().path()).unwrap()
    }

    pub fn draw_tokens(&self, token_count: usize) -> Vec<u32> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        Vec::from_iter((0..token_count).map(|_| rng.next_u32() % self.vocabulary_size as u32))
    }

    fn list_tensors(&self) -> Vec<(String, Vec<usize>)> {
        let (width, architecture) = (self.width, self.architecture);
        let [query_width, key_width] =
            [self.head_count, self.key_head_count].map(|count| count * self.head_size);
        let mut tensors = vec![
            (
                "token_embd.weight".into(),
                vec![width, self.vocabulary_size],
            ),
            ("output_norm.weight".into(), vec![width]),
        ];
        if architecture == "llama" {
            tensors.push(("output.weight".into(), vec![width, self.vocabulary_size]));
            tensors.push(("rope_freqs.weight".into(), vec![self.head_size / 2]));
        }
        let mut layer_tensors = vec![
            ("attn_norm.weight", vec![width]),
            ("attn_q.weight", vec![width, query_width]),
            ("attn_k.weight", vec![width, key_width]),
            ("attn_v.weight", vec![width, key_width]),
            ("attn_output.weight", vec![query_width, width]),
            ("ffn_norm.weight", vec![width]),
            ("ffn_gate.weight", vec![width, self.hidden_width]),
            ("ffn_up.weight", vec![width, self.hidden_width]),
            ("ffn_down.weight", vec![self.hidden_width, width]),
        ];
        if architecture == "qwen2" {
            layer_tensors.extend([
                ("attn_q.bias", vec![query_width]),
                ("attn_k.bias", vec![key_width]),
                ("attn_v.bias", vec![key_width]),
            ]);
        }
        if matches!(architecture, "qwen3" | "gemma3") {
            layer_tensors.extend(
                ["attn_q_norm.weight", "attn_k_norm.weight"]
                    .map(|name| (name, vec![self.head_size])),
            );
        }
        if architecture == "gemma3" {
            layer_tensors.extend(
                ["post_attention_norm.weight", "post_ffw_norm.weight"]
                    .map(|name| (name, vec![width])),
            );
        }
        for layer in 0..LAYER_COUNT {
            tensors.extend(
                layer_tensors
                    .iter()
                    .map(|(name, shape)| (format!("blk.{layer}.{name}"), shape.clone())),
            );
        }
        tensors
    }

    /// Returns each key with its GGUF type and value.
    fn list_metadata(&self) -> Vec<(String, u32, Vec<u8>)> {
        let mut integers = vec![
            ("context_length", 4096),
            ("embedding_length", self.width),
            ("block_count", LAYER_COUNT),
            ("feed_forward_length", self.hidden_width),
            ("vocab_size", self.vocabulary_size),
            ("attention.head_count", self.head_count),
            ("attention.head_count_kv", self.key_head_count),
            ("attention.key_length", self.head_size),
            ("attention.value_length", self.head_size),
        ];
        let mut floats = vec![
            ("attention.layer_norm_rms_epsilon", 1e-5f32),
            ("rope.freq_base", 1e5),
        ];
        match self.architecture {
            "granite" => floats.extend([
                ("logit_scale", 0.7),
                ("residual_scale", 0.4),
                ("embedding_scale", 12.0),
                ("attention.scale", 0.1),
            ]),
            "gemma3" => {
                integers.extend([
                    ("attention.sliding_window", self.window),
                    ("attention.sliding_window_pattern", 2),
                ]);
                floats.extend([
                    ("final_logit_softcapping", 3.0),
                    ("rope.scaling.factor", 8.0),
                ]);
            }
            _ => {}
        }
        let prefix = self.architecture;
        let strings = [
            ("general.architecture", prefix),
            ("tokenizer.ggml.model", "none"),
        ];
        (strings
            .into_iter()
            .map(|(key, text)| (key.into(), 8, encode_string(text))))
        .chain(integers.into_iter().map(|(key, value)| {
            (
                format!("{prefix}.{key}"),
                4,
                (value as u32).to_le_bytes().into(),
            )
        }))
        .chain(
            floats
                .into_iter()
                .map(|(key, value)| (format!("{prefix}.{key}"), 6, value.to_le_bytes().into())),
        )
        .collect()
    }

    pub fn create_tensors(&self) -> Vec<Tensor> {
        let (mut rng, mut weight_types) = (
            Xoshiro256PlusPlus::seed_from_u64(self.seed),
            self.weight_types.iter().cycle(),
        );
        let create_tensor = |(name, shape): (String, Vec<usize>)| {
            let mut replacement = self
                .replaced_value
                .filter(|(target, _)| *target == name)
                .map(|(_, value)| value);
            let mut data = Vec::new();
            let ggml_type = if let [column_count, row_count] = shape[..] {
                let &WeightType(ggml_type, block_weights, block_bytes, parameters) =
                    weight_types.next().unwrap();
                data.resize(column_count * row_count / block_weights * block_bytes, 0);
                rng.fill_bytes(&mut data);
                for block in data.chunks_mut(block_bytes) {
                    let factor = (0.5 + rng.random::<f32>()) / (column_count as f32).sqrt();
                    for &(offset, value) in parameters {
                        let value = f16::from_f32(replacement.take().unwrap_or(value * factor));
                        block[offset..][..2].copy_from_slice(&value.to_le_bytes());
                    }
                }
                ggml_type
            } else {
                let mean = if name.ends_with("bias") { 0.0 } else { 1.0 };
                let values = (0..shape[0]).map(|_| {
                    replacement
                        .take()
                        .unwrap_or(mean + rng.random::<f32>() - 0.5)
                });
                data.extend(values.flat_map(f32::to_le_bytes));
                sys::GGML_TYPE_F32
            };
            Tensor {
                name,
                shape,
                ggml_type,
                data,
            }
        };
        self.list_tensors().into_iter().map(create_tensor).collect()
    }

    pub fn write_file(&self) -> NamedTempFile {
        let (metadata, tensors) = (self.list_metadata(), self.create_tensors());
        let (mut header, mut data) = (b"GGUF\x03\0\0\0".to_vec(), Vec::new());
        header.extend(
            [tensors.len(), metadata.len()]
                .map(usize::to_le_bytes)
                .concat(),
        );
        for (key, value_type, value) in metadata {
            header.extend([encode_string(&key), value_type.to_le_bytes().into(), value].concat());
        }
        for tensor in tensors {
            header.extend(
                [
                    encode_string(&tensor.name),
                    (tensor.shape.len() as u32).to_le_bytes().into(),
                ]
                .concat(),
            );
            header.extend(tensor.shape.iter().flat_map(|length| length.to_le_bytes()));
            header.extend(
                tensor
                    .ggml_type
                    .to_le_bytes()
                    .into_iter()
                    .chain(data.len().to_le_bytes()),
            );
            data.extend(tensor.data);
            data.resize(data.len().next_multiple_of(32), 0);
        }
        header.resize(header.len().next_multiple_of(32), 0);
        let file = NamedTempFile::new().unwrap();
        std::fs::write(&file, [header, data].concat()).unwrap();
        file
    }
}

pub struct Tensor {
    pub name: String,
    pub shape: Vec<usize>,
    ggml_type: sys::ggml_type,
    pub data: Vec<u8>,
}

fn encode_string(text: &str) -> Vec<u8> {
    [&text.len().to_le_bytes(), text.as_bytes()].concat()
}
