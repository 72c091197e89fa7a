//! One edit of a template, and the ID by which the operator names it.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::Arc;

use crate::record::Record;

/// A version such as `2`, or one of its concurrent edits, such as `2.9f86d081`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RevisionId {
    pub version: u64,
    pub(super) record_id_prefix: Option<u32>,
}

impl From<u64> for RevisionId {
    fn from(version: u64) -> Self {
        Self {
            version,
            record_id_prefix: None,
        }
    }
}

impl RevisionId {
    pub(crate) fn new(version: u64, record: &Record) -> Self {
        let record_id_prefix = record.id.0.first_chunk().copied().map(u32::from_be_bytes);
        Self {
            version,
            record_id_prefix,
        }
    }
}

impl FromStr for RevisionId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let Some((version, prefix)) = text.split_once('.') else {
            return text.parse::<u64>().map(Self::from);
        };
        Ok(Self {
            version: version.parse()?,
            record_id_prefix: Some(u32::from_str_radix(prefix, 16)?),
        })
    }
}

impl fmt::Display for RevisionId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", self.version)?;
        (self.record_id_prefix).map_or(Ok(()), |prefix| write!(formatter, ".{prefix:08x}"))
    }
}

impl fmt::Debug for RevisionId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A template after one edit. A removal has neither text.
#[derive(Debug)]
pub struct Revision {
    pub id: RevisionId,
    pub text: Option<Arc<str>>,
    pub staged_text: Option<Arc<str>>,
}
