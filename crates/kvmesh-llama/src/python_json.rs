//! The `tojson` filter of Transformers, which is Python's `json.dumps`. Models were trained on its
//! output, and minijinja's own filter would escape HTML characters.

use minijinja::value::Kwargs;
use minijinja::{Error, ErrorKind};
use serde_json::Value;

use crate::special_tokens::unescape_text;

/// Bounds an indent and a separator, and so what the filter allocates. Published templates use at most 4.
const MAX_SPACING_BYTES: usize = 16;
/// The noncharacters of `special_tokens` and `chat_markers`, which never reach the model.
const INTERNAL_CHARACTERS: std::ops::RangeInclusive<char> = '\u{fdd0}'..='\u{fdd4}';

/// The arguments of `json.dumps`, with the defaults of Transformers.
#[derive(Default)]
pub struct JsonStyle {
    ensure_ascii: bool,
    sort_keys: bool,
    indent: Option<usize>,
    /// After an item, and after a key.
    separators: Option<[String; 2]>,
}

pub fn apply_json_filter(value: minijinja::Value, options: Kwargs) -> Result<String, Error> {
    let create_error = |message: String| Error::new(ErrorKind::InvalidOperation, message);
    let is_set = |name| {
        let flag: Option<minijinja::Value> = options.get(name)?;
        Ok::<_, Error>(flag.is_some_and(|flag| flag.is_true()))
    };
    let parse_separators = |texts: Vec<String>| {
        let is_short = texts.iter().all(|text| text.len() <= MAX_SPACING_BYTES);
        let separators = texts.try_into().ok().filter(|_| is_short);
        separators.ok_or_else(|| {
            create_error(format!(
                "separators must be two strings of at most {MAX_SPACING_BYTES} bytes"
            ))
        })
    };
    let indent: Option<usize> = options.get("indent")?;
    let separators: Option<Vec<String>> = options.get("separators")?;
    let style = JsonStyle {
        ensure_ascii: is_set("ensure_ascii")?,
        sort_keys: is_set("sort_keys")?,
        indent: indent.map(|width| width.min(MAX_SPACING_BYTES)),
        separators: separators.map(parse_separators).transpose()?,
    };
    Ok(style.format_value(&serde_json::to_value(value).unwrap_or_default()))
}

impl JsonStyle {
    pub fn format_value(&self, value: &Value) -> String {
        let mut text = String::new();
        self.write_value(&mut text, value, 0);
        text
    }

    fn write_value(&self, text: &mut String, value: &Value, depth: usize) {
        let (brackets, mut entries): (_, Vec<_>) = match value {
            Value::Array(items) => (['[', ']'], items.iter().map(|item| (None, item)).collect()),
            Value::Object(fields) => (
                ['{', '}'],
                fields.iter().map(|(key, item)| (Some(key), item)).collect(),
            ),
            scalar => return self.write_scalar(text, scalar),
        };
        if self.sort_keys {
            entries.sort_by_cached_key(|(key, _)| key.map(|key| unescape_text(key)));
        }
        let [item_separator, key_separator] = match (&self.separators, self.indent) {
            (Some(separators), _) => separators.each_ref().map(String::as_str),
            (None, Some(_)) => [",", ": "],
            (None, None) => [", ", ": "],
        };
        text.push(brackets[0]);
        for (index, (key, item)) in entries.iter().enumerate() {
            if index > 0 {
                text.push_str(item_separator);
            }
            self.start_line(text, depth + 1);
            if let Some(key) = key {
                self.write_scalar(text, &key.as_str().into());
                text.push_str(key_separator);
            }
            self.write_value(text, item, depth + 1);
        }
        if !entries.is_empty() {
            self.start_line(text, depth);
        }
        text.push(brackets[1]);
    }

    fn start_line(&self, text: &mut String, depth: usize) {
        if let Some(width) = self.indent {
            text.push('\n');
            text.extend(std::iter::repeat_n(' ', width * depth));
        }
    }

    fn write_scalar(&self, text: &mut String, value: &Value) {
        for character in value.to_string().chars() {
            if self.ensure_ascii && character > '~' && !INTERNAL_CHARACTERS.contains(&character) {
                for unit in character.encode_utf16(&mut [0; 2]) {
                    text.push_str(&format!("\\u{unit:04x}"));
                }
            } else {
                text.push(character);
            }
        }
    }
}
