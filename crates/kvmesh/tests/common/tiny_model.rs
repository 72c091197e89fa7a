//! Writes GGUF files of the llama architecture with random weights, which load in milliseconds.

use std::path::Path;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const EMBEDDING_LENGTH: u64 = 64;
const HEAD_LENGTH: u64 = 64;
const ALIGNMENT_BYTES: usize = 32;
const CHAT_TEMPLATE: &str = "{% for message in messages %}[{{ message.role }}] {{ message.content }}\n\
    {% endfor %}{% if add_generation_prompt %}[assistant] {% endif %}";
/// GGUF's value types.
const UINT32: u32 = 4;
const INT32: u32 = 5;
const FLOAT32: u32 = 6;
const STRING: u32 = 8;
const ARRAY: u32 = 9;
/// Its tensor types.
const F32: u32 = 0;
const Q8_0: u32 = 8;

pub struct TinyModel {
    pub seed: u64,
    pub layer_count: u32,
    /// A token's state has about 128 bytes per head and layer.
    pub head_count: u32,
    pub context_tokens: u32,
}

impl TinyModel {
    pub const fn new(seed: u64) -> Self {
        Self {
            seed,
            layer_count: 2,
            head_count: 2,
            context_tokens: 2048,
        }
    }

    pub fn write_file(&self, path: &Path) {
        let mut tokens = Vec::from(["<unk>", "<s>", "</s>"].map(String::from));
        tokens.extend((0..=255).map(|byte| format!("<0x{byte:02X}>")));
        let fields = self.encode_fields(&tokens);
        let shapes = self.list_shapes(tokens.len() as u64);
        let counts = [shapes.len(), fields.len()].map(|count| (count as u64).to_le_bytes());
        let mut content = [b"GGUF\x03\0\0\0", counts.as_flattened(), &fields.concat()].concat();
        let (mut data, mut rng) = (Vec::new(), StdRng::seed_from_u64(self.seed));
        for (name, shape) in shapes {
            content.extend(encode_string(&name));
            content.extend((shape.len() as u32).to_le_bytes());
            content.extend(shape.iter().flat_map(|length| length.to_le_bytes()));
            content.extend(if shape.len() == 1 { F32 } else { Q8_0 }.to_le_bytes());
            content.extend((data.len() as u64).to_le_bytes());
            match shape[..] {
                [length] => data.extend(1_f32.to_le_bytes().repeat(length as usize)),
                _ => {
                    for index in 0..shape[0] / 32 * shape[1] {
                        // A block is an f16 scale and 32 values. Only letters have a logit.
                        let byte = (index / (shape[0] / 32)).wrapping_sub(3);
                        let is_masked = name == "output.weight" && !(97..123).contains(&byte);
                        let mut block = [0; 34];
                        rng.fill_bytes(&mut block);
                        block[..2].copy_from_slice(&[0, if is_masked { 0 } else { 0x18 }]);
                        data.extend(block);
                    }
                }
            }
            data.resize(data.len().next_multiple_of(ALIGNMENT_BYTES), 0);
        }
        content.resize(content.len().next_multiple_of(ALIGNMENT_BYTES), 0);
        std::fs::write(path, [content, data].concat()).unwrap();
    }

    fn encode_fields(&self, tokens: &[String]) -> Vec<Vec<u8>> {
        let encode_field = |key: &str, value_type: u32, value: &[u8]| {
            [&encode_string(key)[..], &value_type.to_le_bytes(), value].concat()
        };
        let encode_array = |key: &str, item_type: u32, items: Vec<u8>| {
            let header = [
                &item_type.to_le_bytes()[..],
                &(tokens.len() as u64).to_le_bytes(),
            ];
            encode_field(key, ARRAY, &[header.concat(), items].concat())
        };
        // Unknown, two control tokens, and the bytes.
        let token_types = [2_i32, 3, 3].into_iter().chain([6; 256]);
        let mut fields = vec![
            encode_array(
                "tokenizer.ggml.tokens",
                STRING,
                tokens
                    .iter()
                    .flat_map(|token| encode_string(token))
                    .collect(),
            ),
            encode_array(
                "tokenizer.ggml.token_type",
                INT32,
                token_types.flat_map(i32::to_le_bytes).collect(),
            ),
            encode_field(
                "llama.attention.layer_norm_rms_epsilon",
                FLOAT32,
                &1e-5_f32.to_le_bytes(),
            ),
        ];
        for (key, text) in [
            ("general.architecture", "llama"),
            ("tokenizer.ggml.model", "llama"),
            ("tokenizer.chat_template", CHAT_TEMPLATE),
        ] {
            fields.push(encode_field(key, STRING, &encode_string(text)));
        }
        for (key, number) in [
            ("context_length", self.context_tokens),
            ("embedding_length", EMBEDDING_LENGTH as u32),
            ("feed_forward_length", EMBEDDING_LENGTH as u32),
            ("block_count", self.layer_count),
            ("attention.head_count", self.head_count),
            ("attention.key_length", HEAD_LENGTH as u32),
            ("attention.value_length", HEAD_LENGTH as u32),
        ] {
            fields.push(encode_field(
                &format!("llama.{key}"),
                UINT32,
                &number.to_le_bytes(),
            ));
        }
        fields
    }

    fn list_shapes(&self, token_count: u64) -> Vec<(String, Vec<u64>)> {
        let (length, head_length) = (EMBEDDING_LENGTH, HEAD_LENGTH * u64::from(self.head_count));
        let mut shapes = vec![
            ("token_embd.weight".into(), vec![length, token_count]),
            ("output.weight".into(), vec![length, token_count]),
            ("output_norm.weight".into(), vec![length]),
        ];
        for layer_index in 0..self.layer_count {
            for (names, shape) in [
                (&["attn_norm", "ffn_norm"][..], vec![length]),
                (&["attn_q", "attn_k", "attn_v"], vec![length, head_length]),
                (&["attn_output"], vec![head_length, length]),
                (&["ffn_gate", "ffn_up", "ffn_down"], vec![length, length]),
            ] {
                let create_name = |name| format!("blk.{layer_index}.{name}.weight");
                shapes.extend(names.iter().map(|name| (create_name(name), shape.clone())));
            }
        }
        shapes
    }
}

fn encode_string(text: &str) -> Vec<u8> {
    [&(text.len() as u64).to_le_bytes(), text.as_bytes()].concat()
}
