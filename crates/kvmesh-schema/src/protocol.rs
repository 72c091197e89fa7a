//! The messages between a box and its schema process. Both run the same executable.

use std::io::{self, Read, Write};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// One variant per method of [`crate::SchemaProcess`]. The reply is a `Result<_, String>`.
#[derive(Serialize, Deserialize)]
pub enum Request {
    LoadValidator(String),
    FindViolation(String),
    ConvertArguments {
        schema: String,
        arguments: String,
    },
    /// The format and the tools are JSON, because postcard cannot decode a `Value`.
    CheckPrefix {
        schemas_json: String,
        prefix: String,
    },
}

pub fn write_message(mut writer: impl Write, message: &impl Serialize) -> io::Result<()> {
    let bytes = kvmesh_core::codec::encode(message);
    writer.write_all(&[&bytes.len().to_ne_bytes()[..], &bytes].concat())
}

pub fn read_message<T: DeserializeOwned>(mut reader: impl Read) -> io::Result<T> {
    let mut length = [0; size_of::<usize>()];
    reader.read_exact(&mut length)?;
    let mut bytes = vec![0; usize::from_ne_bytes(length)];
    reader.read_exact(&mut bytes)?;
    postcard::from_bytes_exact(&bytes).map_err(|error| io::Error::other(format!("{error:?}")))
}
