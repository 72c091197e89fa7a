//! Follows the written part of a call or a JSON answer along its schema, and extends it by the most
//! probable bytes. Each method returns `None` once the prediction has ended.

use kvmesh_engine::{ToolCall, ToolSchema};
use memchr::memmem;
use serde_json::{Value, json};

use super::{MAX_DRAFT_BYTES, MIN_PROBABILITY};

const MAX_DEPTH: usize = 16;
/// Bounds the work for a large `enum` or object, and for a frequent text.
const MAX_ALTERNATIVES: usize = 256;
/// Of a string that quotes the prompt.
const MAX_QUOTATION_BYTES: usize = 48;
/// Of all alternatives that one prediction compares. A long answer with a large schema gets no draft.
const MAX_COMPARED_BYTES: usize = 1 << 20;

/// A possible text, and its relative probability.
type Alternative = (Vec<u8>, f32);

pub struct JsonPredictor<'a> {
    prompt: &'a [u8],
    /// The written bytes, and then the predicted ones.
    text: Vec<u8>,
    written_length: usize,
    /// The index of the next byte to follow.
    position: usize,
    /// That all predicted bytes are right.
    probability: f32,
    compared_bytes: usize,
}

impl<'a> JsonPredictor<'a> {
    pub fn new(prompt: &'a [u8], written: &[u8]) -> Self {
        Self {
            prompt,
            text: written.into(),
            written_length: written.len(),
            position: 0,
            probability: 1.0,
            compared_bytes: 0,
        }
    }

    /// The written text follows an opening tag.
    pub fn predict_call(mut self, tools: &[ToolSchema]) -> Vec<u8> {
        self.follow_call(tools);
        self.take_prediction()
    }

    pub fn predict_value(mut self, schema: &Value) -> Vec<u8> {
        self.skip_whitespace(b"");
        self.follow_value(schema, 0);
        self.take_prediction()
    }

    fn take_prediction(self) -> Vec<u8> {
        // These bytes would share their token with the unknown bytes after them.
        let is_joined = match self.text[..] {
            [.., b':' | b',', b' '] | [.., b' ' | b'[' | b'{', b'"'] => false,
            [.., last] => b" _\"".contains(&last),
            [] => false,
        };
        let end = self.text.len() - usize::from(is_joined);
        (self.text.get(self.written_length..end)).map_or_else(Vec::new, Vec::from)
    }

    fn follow_call(&mut self, tools: &[ToolSchema]) -> Option<()> {
        self.skip_whitespace(b"\n");
        self.follow_words(&["{\"name\":"])?;
        let names = tools.iter().take(MAX_ALTERNATIVES);
        let names = Vec::from_iter(names.map(|tool| encode_alternative(&json!(tool.name), 1.0)));
        let tool = &tools[self.follow_alternatives(&names)?];
        self.follow_words(&[",", "\"arguments\":"])?;
        self.follow_object(&tool.parameters, 0)?;
        self.follow_alternatives(&[("}".into(), 1.0)])?;
        self.skip_whitespace(b"\n");
        self.follow_alternatives(&[(ToolCall::CLOSING_TAG.into(), 1.0)])
            .map(drop)
    }

    fn follow_value(&mut self, schema: &Value, depth: usize) -> Option<()> {
        let schema = schema["anyOf"].get(0).unwrap_or(schema);
        let start = self.position;
        let constants = schema["enum"].as_array().map(Vec::as_slice);
        if let Some(constants) = constants.or(schema.get("const").map(std::slice::from_ref)) {
            let constants = constants.iter().take(MAX_ALTERNATIVES);
            let constants = Vec::from_iter(constants.map(|value| encode_alternative(value, 1.0)));
            if self.follow_alternatives(&constants).is_some() {
                return Some(());
            }
        }
        let type_name = schema["type"].get(0).unwrap_or(&schema["type"]).as_str();
        let first_byte = self.text.get(start).copied().or(match type_name {
            Some("string") => Some(b'"'),
            Some("array") => Some(b'['),
            Some("object") => Some(b'{'),
            _ => None,
        });
        match first_byte.filter(|_| depth < MAX_DEPTH) {
            Some(b'"') => self.follow_string(),
            Some(b'[') => self.follow_array(&schema["items"], depth + 1),
            Some(b'{') => self.follow_object(schema, depth + 1),
            Some(_) => self.follow_scalar(),
            // A space before a word is part of that word's token.
            None => {
                let is_predicted = self.text.len() > self.written_length;
                (self.text)
                    .pop_if(|byte| is_predicted && *byte == b' ' && type_name == Some("boolean"));
                None
            }
        }
    }

    fn follow_object(&mut self, schema: &Value, depth: usize) -> Option<()> {
        self.follow_alternatives(&[("{".into(), 1.0)])?;
        let properties = schema["properties"].as_object().into_iter().flatten();
        let mut properties = Vec::from_iter(properties.take(MAX_ALTERNATIVES));
        let required = schema["required"].as_array().map_or(&[][..], Vec::as_slice);
        let is_required =
            |key: &str| (required.iter().take(MAX_ALTERNATIVES)).any(|name| name == key);
        for member_count in 0.. {
            let end_weight = match properties.iter().any(|(key, _)| is_required(key)) {
                true => 0.01,
                false if properties.is_empty() => 100.0,
                false => 0.6 * member_count as f32,
            };
            self.skip_whitespace(b"");
            if member_count > 0 {
                if self.follow_alternatives(&[("}".into(), end_weight), (",".into(), 1.0)])? == 0 {
                    break;
                }
                self.skip_whitespace(b" ");
            } else if (self.text.get(self.position))
                .map_or(properties.is_empty(), |byte| *byte == b'}')
            {
                return self.follow_alternatives(&[("}".into(), 1.0)]).map(drop);
            }
            // Models tend to keep the schema's order.
            let keys = properties.iter().enumerate().map(|(index, (key, _))| {
                let weight = if is_required(key) { 4.0 } else { 1.0 };
                encode_alternative(&json!(key), weight / (1 + index * index) as f32)
            });
            let value_schema = match self.follow_alternatives(&Vec::from_iter(keys)) {
                Some(index) => properties.remove(index).1,
                None => self.follow_string().map(|()| &Value::Null)?,
            };
            self.follow_words(&[":"])?;
            self.follow_value(value_schema, depth)?;
        }
        Some(())
    }

    fn follow_array(&mut self, item_schema: &Value, depth: usize) -> Option<()> {
        self.follow_alternatives(&[("[".into(), 1.0)])?;
        self.skip_whitespace(b"");
        while self.text.get(self.position) != Some(&b']') {
            self.follow_value(item_schema, depth)?;
            self.skip_whitespace(b"");
            if self.follow_alternatives(&[("]".into(), 3.0), (",".into(), 1.0)])? == 0 {
                return Some(());
            }
            self.skip_whitespace(b" ");
        }
        self.position += 1;
        Some(())
    }

    /// An open string is expected to quote the prompt, and to end with a word.
    fn follow_string(&mut self) -> Option<()> {
        self.follow_alternatives(&[("\"".into(), 1.0)])?;
        let start = self.position;
        while let Some(&byte) = self.text.get(self.position) {
            self.position += if byte == b'\\' { 2 } else { 1 };
            if byte == b'"' {
                return Some(());
            }
        }
        self.position = start;
        let written = &self.text[start..];
        if written.len() < 2 || self.text.len() > self.written_length {
            return None;
        }
        let mut alternatives = vec![([written, b"\""].concat(), 0.05)];
        let is_word_byte =
            |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_' || !byte.is_ascii();
        for index in memmem::rfind_iter(self.prompt, written).take(MAX_ALTERNATIVES) {
            let (before, quotation) = self.prompt.split_at(index);
            if before.last().is_some_and(is_word_byte) {
                continue;
            }
            let (bytes, mut weight) = (quotation.iter().enumerate().take(MAX_QUOTATION_BYTES), 1.0);
            for (length, byte) in bytes
                .skip(written.len())
                .filter(|(_, byte)| !is_word_byte(byte))
            {
                // A name in a list ends with its line or item, but one in a sentence ends anywhere.
                weight *= if *byte == b' ' { 0.4 } else { 1.5 };
                alternatives.push(([&quotation[..length], b"\""].concat(), weight));
                if *byte != b' ' {
                    break;
                }
            }
        }
        self.follow_alternatives(&alternatives).map(drop)
    }

    /// A number or a keyword.
    fn follow_scalar(&mut self) -> Option<()> {
        let rest = &self.text[self.position..];
        let is_scalar_byte = |byte: &&u8| byte.is_ascii_alphanumeric() || b"+-.".contains(byte);
        let length = rest.iter().take_while(is_scalar_byte).count();
        self.position += length;
        // A number at the end of the text may continue.
        self.probability *= if length == rest.len() { 0.6 } else { 1.0 };
        (length > 0).then_some(())
    }

    /// A space follows each word.
    fn follow_words(&mut self, words: &[&str]) -> Option<()> {
        words.iter().try_for_each(|&word| {
            self.follow_alternatives(&[(word.into(), 1.0)])?;
            self.skip_whitespace(b" ");
            Some(())
        })
    }

    /// Predicts `expected` if the text ends without any whitespace.
    fn skip_whitespace(&mut self, expected: &[u8]) {
        if self.position == self.text.len() {
            self.text.extend(expected);
        }
        self.position = self.text.len() - self.text[self.position..].trim_ascii_start().len();
    }

    /// Returns the index of the first alternative that the text has at the position, after it has
    /// extended the text as needed. Without one, the position stays.
    fn follow_alternatives(&mut self, alternatives: &[Alternative]) -> Option<usize> {
        let sizes = alternatives
            .iter()
            .map(|(text, _)| size_of::<Alternative>() + text.len());
        self.compared_bytes += sizes.sum::<usize>();
        if self.compared_bytes > MAX_COMPARED_BYTES {
            return None;
        }
        loop {
            let rest = &self.text[self.position..];
            if let Some(index) = (alternatives.iter()).position(|(text, _)| rest.starts_with(text))
            {
                self.position += alternatives[index].0.len();
                return Some(index);
            }
            let mut byte_weights = [0.0; 256];
            for (text, weight) in alternatives {
                if let Some([byte, ..]) = text.strip_prefix(rest) {
                    byte_weights[usize::from(*byte)] += weight;
                }
            }
            let (byte, weight) = (0..=u8::MAX)
                .zip(byte_weights)
                .max_by(|left, right| left.1.total_cmp(&right.1))?;
            if weight == 0.0 {
                return None;
            }
            self.probability *= weight / byte_weights.iter().sum::<f32>();
            if self.probability < MIN_PROBABILITY
                || self.text.len() > self.written_length + MAX_DRAFT_BYTES
            {
                self.probability = 0.0;
                return None;
            }
            self.text.push(byte);
        }
    }
}

fn encode_alternative(value: &Value, weight: f32) -> Alternative {
    (value.to_string().into(), weight)
}
