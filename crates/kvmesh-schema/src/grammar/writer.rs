//! Buffers the JSON for the client for as long as it may be converted or omitted.

use serde_json::json;

#[derive(Clone, Default)]
pub struct JsonWriter {
    /// Final, and not yet taken.
    text: Vec<u8>,
    /// The unsent part of the current member: its comma, its key, and its scalar.
    pending_text: Vec<u8>,
    /// The index of the current key or scalar in `pending_text`, unless a part of it was sent.
    scalar_start: Option<usize>,
    /// A part of the current member was sent, so it cannot be omitted.
    is_member_sent: bool,
    /// The number of containers around the member that is being omitted.
    omitted_depth: Option<usize>,
    /// Since the last sent byte.
    unsent_byte_count: usize,
}

impl JsonWriter {
    pub fn move_text(&mut self, destination: &mut Vec<u8>) {
        destination.append(&mut self.text);
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.unsent_byte_count
    }

    /// For the last bytes, whose number the schema bounds.
    pub fn exempt_bytes(&mut self, byte_count: usize) {
        self.unsent_byte_count = self.unsent_byte_count.saturating_sub(byte_count);
    }

    pub fn is_omitting(&self) -> bool {
        self.omitted_depth.is_some()
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.pending_text.extend(bytes);
        self.unsent_byte_count += bytes.len();
    }

    /// Escapes a control character.
    pub fn push_string_byte(&mut self, byte: u8) {
        match byte {
            ..b' ' => {
                let json = json!(char::from(byte)).to_string();
                self.push_bytes(json.trim_matches('"').as_bytes());
            }
            _ => self.push_bytes(&[byte]),
        }
    }

    pub fn send_pending_text(&mut self) {
        if !self.is_omitting() && !self.pending_text.is_empty() {
            self.text.append(&mut self.pending_text);
            (self.scalar_start, self.is_member_sent) = (None, true);
            self.unsent_byte_count = 0;
        }
    }

    pub fn start_member(&mut self, follows_member: bool) {
        self.is_member_sent = false;
        if follows_member {
            self.push_bytes(b", ");
        }
    }

    pub fn start_scalar(&mut self) {
        self.scalar_start = Some(self.pending_text.len());
    }

    /// Has no effect if a part of the scalar was sent. The validator then decides on it.
    pub fn replace_scalar(&mut self, json: &str) {
        if let Some(start) = self.scalar_start {
            self.pending_text.truncate(start);
            self.pending_text.extend(json.bytes());
        }
    }

    /// Omits the current member of the container at `depth`, unless a part of it was sent.
    pub fn omit_member(&mut self, depth: usize) {
        if !self.is_member_sent {
            self.omitted_depth.get_or_insert(depth);
        }
    }

    /// Drops a trailing comma.
    pub fn discard_pending_text(&mut self) {
        self.pending_text.clear();
    }

    /// Returns whether the client gets the value that has ended in the container at `depth`.
    pub fn finish_value(&mut self, depth: usize) -> bool {
        let is_sent = !self.is_omitting();
        self.send_pending_text();
        self.discard_pending_text();
        self.omitted_depth.take_if(|omitted| *omitted == depth);
        is_sent
    }
}
