//! The system messages and tools that this box's clients sent, with their use counts. No I/O.

use kvmesh_core::decay::compute_decay_factor;
use kvmesh_core::layout::Layout;
use serde::{Deserialize, Serialize};

const MAX_ENTRY_COUNT: usize = 16;
/// Bounds the table's memory. Prose of this size has about 16,000 tokens.
const MAX_PREFIX_BYTES: usize = 64 << 10;
/// Use counts halve after this many of the box's prompts: about a day of a typical flat.
const HALF_LIFE_PROMPTS: f64 = 64.0;
/// An entry that was used twice is dropped after five half-lives.
const MIN_USE_COUNT: f64 = 1.0 / 16.0;

/// The leading system messages and the tools of a chat, relative to the published text that starts it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Prefix {
    pub base_name: Option<String>,
    /// The rest of the first system message, if there is one.
    pub text: Option<String>,
    /// The leading bytes of `text` that the request marked as shareable.
    pub marked_bytes: usize,
    /// `None` if what follows `text` changes from prompt to prompt, such as a time or a room.
    pub further_messages: Option<Vec<String>>,
    /// A JSON array.
    pub tools: String,
}

impl Prefix {
    pub fn is_wholly_marked(&self) -> bool {
        self.marked_bytes > 0 && self.count_bytes() == self.marked_bytes + "[]".len()
    }

    fn get_text(&self) -> &str {
        self.text.as_deref().unwrap_or_default()
    }

    fn count_bytes(&self) -> usize {
        let message_bytes: usize = self
            .further_messages
            .iter()
            .flatten()
            .map(String::len)
            .sum();
        self.get_text().len() + message_bytes + self.tools.len()
    }

    /// Returns the whole words before the first difference, if the two agree for the most part.
    fn find_stable_part(&self, other: &Self) -> Option<Self> {
        if (&self.base_name, self.marked_bytes, &self.tools)
            != (&other.base_name, other.marked_bytes, &other.tools)
        {
            return None;
        }
        let (text, other_text) = (self.get_text(), other.get_text());
        if other.further_messages.is_none() && text.starts_with(other_text) {
            return Some(other.clone());
        }
        // A client profile moves the text that changes into a second message.
        if let (Some([last]), Some([other_last])) = (
            self.further_messages.as_deref(),
            other.further_messages.as_deref(),
        ) && text == other_text
        {
            let last = match last.starts_with(other_last) {
                true => other_last,
                false => find_common_words(last, other_last),
            };
            return Some(Self {
                further_messages: Some(vec![last.to_owned()]),
                ..self.clone()
            });
        }
        let text = find_common_words(text, other_text);
        let part = Self {
            text: Some(text.to_owned()),
            further_messages: None,
            ..self.clone()
        };
        (text.len() >= self.marked_bytes && 2 * part.count_bytes() > self.count_bytes())
            .then_some(part)
    }
}

fn find_common_words<'a>(text: &'a str, other_text: &str) -> &'a str {
    let common_bytes = (text.bytes().zip(other_text.bytes()))
        .take_while(|(left, right)| left == right)
        .count();
    remove_last_word(&text[..text.floor_char_boundary(common_bytes)])
}

/// What follows a word can change its tokens.
pub fn remove_last_word(text: &str) -> &str {
    text.trim_end_matches(|character: char| !character.is_whitespace())
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub prefix: Prefix,
    pub use_count: f64,
    pub is_recurring: bool,
    /// Whether the last prompt had this prefix.
    #[serde(skip)]
    pub is_latest: bool,
    /// On the text in effect and on the staged text. `None` until they are tokenized.
    #[serde(skip)]
    pub targets: Option<Vec<Target>>,
}

/// Tokens whose private blocks should be cached.
pub struct Target {
    pub layout: Layout,
    pub is_staged: bool,
    /// Earlier blocks were offered to the cache, and are not computed again if it refused them.
    pub offered_tokens: usize,
}

impl Target {
    pub fn new(layout: Layout, is_staged: bool) -> Self {
        Self {
            layout,
            is_staged,
            offered_tokens: 0,
        }
    }
}

/// Most used first.
#[derive(Default)]
pub struct PrefixTable {
    pub entries: Vec<Entry>,
}

impl PrefixTable {
    /// Returns whether the set of recurring prefixes changed.
    pub fn record_use(&mut self, prefix: Prefix) -> bool {
        if prefix.count_bytes() > MAX_PREFIX_BYTES {
            return false;
        }
        for entry in &mut self.entries {
            entry.use_count *= compute_decay_factor(1.0, HALF_LIFE_PROMPTS);
            entry.is_latest = false;
        }
        let stable_part = (self.entries.iter())
            .filter(|entry| entry.prefix != prefix)
            .filter_map(|entry| prefix.find_stable_part(&entry.prefix))
            .max_by_key(Prefix::count_bytes);
        let mut has_changed = self.count_use(prefix, false);
        has_changed |= stable_part.is_some_and(|part| self.count_use(part, true));
        self.entries
            .sort_by(|left, right| right.use_count.total_cmp(&left.use_count));
        let kept_count = (self.entries)
            .partition_point(|entry| entry.use_count >= MIN_USE_COUNT)
            .min(MAX_ENTRY_COUNT);
        has_changed
            | self
                .entries
                .drain(kept_count..)
                .any(|entry| entry.is_recurring)
    }

    pub fn merge_table(&mut self, other: Self) {
        for mut entry in other.entries {
            let duplicates = (self.entries).extract_if(.., |own| own.prefix == entry.prefix);
            let added_count: f64 = duplicates.map(|duplicate| duplicate.use_count).sum();
            entry.use_count += added_count;
            self.entries.push(entry);
        }
        (self.entries).sort_by(|left, right| right.use_count.total_cmp(&left.use_count));
        self.entries.truncate(MAX_ENTRY_COUNT);
    }

    /// Returns whether `prefix` became recurring. A stable part `is_recurring`, because it comes from two prompts.
    fn count_use(&mut self, prefix: Prefix, is_recurring: bool) -> bool {
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.prefix == prefix) {
            entry.use_count += 1.0;
            entry.is_latest = true;
            return !std::mem::replace(&mut entry.is_recurring, true);
        }
        self.entries.push(Entry {
            prefix,
            use_count: 1.0,
            is_recurring,
            is_latest: true,
            targets: None,
        });
        is_recurring
    }
}
