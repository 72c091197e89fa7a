//! The messages between a box and its schema process. Both run the same executable.

use std::io::{self, Read, Write};

use kvmesh_core::Token;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// One variant per method of [`crate::SchemaProcess`]. The reply is a `Result<_, String>`.
#[derive(Serialize, Deserialize)]
pub enum Request {
    PrepareSchema(String),
    LoadVocabulary {
        token_bytes: Vec<Vec<u8>>,
        eos_token: Token,
    },
    CompileGrammar(String),
    StartAnswer(String),
    ComputeMask(Vec<Token>),
    LoadValidator(String),
    FindViolation(String),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PreparedSchema {
    /// As the grammar compiler must read it.
    pub json: String,
    pub node_count: f64,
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
