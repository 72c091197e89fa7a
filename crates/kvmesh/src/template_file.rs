//! Reads the text that a user is about to publish or share, and refuses secrets.

use std::path::Path;

use anyhow::ensure;
use kvmesh_core::template::normalize_text;
use kvmesh_net::mesh::MAX_TEMPLATE_BYTES;

use crate::config::Config;
use crate::data_directory::Endpoint;
use crate::secret_file::SECRET_HEADERS;
use crate::text_file::read_text_file;

pub fn read_template_file(path: &Path) -> anyhow::Result<String> {
    // CRLF and UTF-16 can each double the size.
    let text = read_text_file(path, 4 * MAX_TEMPLATE_BYTES as u64)?;
    prepare_template_text(&text, &path.display().to_string())
}

/// Returns the template of `text`, which is the same with any line ending and with final whitespace,
/// which Home Assistant strips from its prompt. Errors start with `source_name`.
pub fn prepare_template_text(text: &str, source_name: &str) -> anyhow::Result<String> {
    let text = normalize_text(text);
    ensure!(!text.trim().is_empty(), "{source_name} contains no text");
    // What boxes have received cannot be recalled.
    ensure!(
        !SECRET_HEADERS.iter().any(|header| text.contains(header)),
        "{source_name} contains the operator's key or an invitation, which must stay secret"
    );
    let has_api_key =
        toml::from_str::<Config>(&text).is_ok_and(|config| config.http.api_key.is_some());
    ensure!(
        !has_api_key && serde_json::from_str::<Endpoint>(&text).is_err(),
        "{source_name} contains a box's API key or owner token, which must stay secret"
    );
    ensure!(
        !text.starts_with("{\\rtf") && !text.starts_with("%PDF-"),
        "{source_name} is a formatted document; save it as plain text"
    );
    Ok(text.trim_end().to_owned())
}

/// Returns `name`, or else the file's name without its extension.
pub fn choose_template_name(name: Option<String>, path: &Path) -> String {
    let file_stem = path.file_stem().unwrap_or_default();
    name.unwrap_or_else(|| file_stem.to_string_lossy().into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_template_bytes(bytes: &[u8]) -> anyhow::Result<String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        read_template_file(file.path())
    }

    #[test]
    fn editors_produce_the_same_template() {
        let windows_text = "\u{feff}é\r\n\r\nb \r\n\r\n";
        let utf16: Vec<u8> = (windows_text.encode_utf16().flat_map(u16::to_le_bytes)).collect();
        let utf8 = ["é\n\nb ", "é\n\nb \n", "é\r\rb \r", windows_text].map(str::as_bytes);
        for bytes in utf8.into_iter().chain([&utf16[..]]) {
            assert_eq!(read_template_bytes(bytes).unwrap(), "é\n\nb");
        }
    }

    #[test]
    fn secrets_of_a_box_are_refused() {
        let endpoint =
            r#"{"url": "", "address": "127.0.0.1:1", "pid": 1, "owner_token": "secret"}"#;
        for text in ["[http]\napi_key = 'secret'", endpoint] {
            let error = read_template_bytes(text.as_bytes()).unwrap_err();
            assert!(error.to_string().contains("must stay secret"));
        }
    }

    #[test]
    fn undeclared_encodings_are_refused() {
        for bytes in [&b"caf\xe9"[..], b"a\0b\0"] {
            let error = read_template_bytes(bytes).unwrap_err();
            assert!(error.to_string().contains("not UTF-8"));
        }
    }
}
