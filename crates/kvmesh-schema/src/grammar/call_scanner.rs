//! Decides where a tagged call starts, both for the grammar and for the response.

use kvmesh_engine::ToolCall;

use super::scalars::is_whitespace;

pub const MISSING_CALL_RULE: &str = "the rule that a JSON object follows a call's tag";
const OPENING_TAG: &[u8] = ToolCall::OPENING_TAG.as_bytes();
const CLOSING_TAG: &[u8] = ToolCall::CLOSING_TAG.as_bytes();

/// The meaning of a byte.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scan {
    /// All but the last [`CallScanner::count_pending_bytes`] bytes are text.
    Text,
    /// It opens a call's JSON. The pending bytes before it were tags and whitespace.
    CallStart,
    /// It starts a sentence, so the pending bytes before it were a stray tag, which is omitted.
    SentenceStart,
    /// The model has started a call that has no JSON object.
    MissingCall,
}

/// Follows the text from an answer's start, or from the end of a call, until the next call.
#[derive(Clone, Default)]
pub struct CallScanner {
    pending_bytes: usize,
    /// The complete tags among the pending bytes.
    tag_count: usize,
    /// The length of the incomplete tag with which the pending bytes end.
    opening_tag_bytes: usize,
    /// After a stray tag, the length of the closing tag's prefix with which the text ends.
    closing_tag_bytes: Option<usize>,
    has_text: bool,
}

impl CallScanner {
    /// Returns the number of trailing bytes that may still precede a call's JSON.
    pub fn count_pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    /// Returns the number of tags that still wait for their JSON.
    pub fn count_tags(&self) -> usize {
        self.tag_count
    }

    pub fn push_byte(&mut self, byte: u8) -> Scan {
        if let Some(length) = &mut self.closing_tag_bytes {
            *length = extend_match(CLOSING_TAG, *length, byte);
            if *length == CLOSING_TAG.len() {
                *length = 0;
                return Scan::MissingCall;
            }
        }
        let follows_tag = self.tag_count > 0 && self.opening_tag_bytes == 0;
        let continues_tag = OPENING_TAG[self.opening_tag_bytes] == byte;
        self.opening_tag_bytes = extend_match(OPENING_TAG, self.opening_tag_bytes, byte);
        if self.opening_tag_bytes == OPENING_TAG.len() {
            (self.tag_count, self.opening_tag_bytes) = (self.tag_count + 1, 0);
        }
        if continues_tag || follows_tag && is_whitespace(byte) {
            self.pending_bytes += 1;
            return Scan::Text;
        }
        let scan = match (self.tag_count, byte) {
            (0, _) => Scan::Text,
            (_, b'{') if follows_tag => Scan::CallStart,
            (_, b'[') => Scan::MissingCall,
            // A text may mention the tag.
            (1, _) if self.has_text => Scan::Text,
            (1, b'A'..=b'Z') if follows_tag => Scan::SentenceStart,
            _ => Scan::MissingCall,
        };
        if scan == Scan::SentenceStart {
            self.closing_tag_bytes = Some(0);
        }
        self.has_text |= self.pending_bytes > 0 || !is_whitespace(byte);
        (self.pending_bytes, self.tag_count) = (self.opening_tag_bytes, 0);
        scan
    }
}

/// Returns the length of the prefix of `tag` with which a text ends after `byte`.
fn extend_match(tag: &[u8], length: usize, byte: u8) -> usize {
    match tag[length] == byte {
        true => length + 1,
        false => usize::from(byte == tag[0]),
    }
}
