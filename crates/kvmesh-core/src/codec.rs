//! The binary encoding of wire messages and stored files.

use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Debug, thiserror::Error)]
#[error("malformed {type_name}: {cause}")]
pub struct DecodeError {
    type_name: &'static str,
    cause: String,
}

/// For a last field that the encoding may omit.
pub fn deserialize_trailing_field<
    'de,
    D: serde::Deserializer<'de>,
    T: serde::Deserialize<'de> + Default,
>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Counting is faster than growing the buffer several times.
    let buffer = Vec::with_capacity(count_encoded_bytes(value));
    postcard::serialize_with_flavor(value, buffer).expect("message types have a postcard encoding")
}

pub fn count_encoded_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialized_size(value).expect("message types have a postcard encoding")
}

/// Decodes exactly one value. The caller bounds the length of `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    #[cfg(feature = "decode-interceptor")]
    let bytes = &*crate::interceptor::intercept_input::<T>(bytes);
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError {
        type_name: std::any::type_name::<T>(),
        cause: format!("{error:?}"),
    })
}

/// Decodes the value at the start of `bytes`, and returns the rest.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    postcard::take_from_bytes(bytes).ok()
}

/// Encodes `value` after one byte that names its format.
pub fn encode_versioned<T: Serialize + ?Sized>(format_version: u8, value: &T) -> Vec<u8> {
    encode(&(format_version, value))
}

/// Fails unless `bytes` begins with `format_version`.
pub fn decode_versioned<T: DeserializeOwned>(
    format_version: u8,
    bytes: &[u8],
) -> Result<T, DecodeError> {
    match bytes.strip_prefix(&[format_version]) {
        Some(body) => decode(body),
        None => Err(DecodeError {
            type_name: std::any::type_name::<T>(),
            cause: format!(
                "format version {:?}, expected {format_version}",
                bytes.first()
            ),
        }),
    }
}
