//! How this box's own prompts used each block.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kvmesh_core::decay::compute_decay_factor;
use kvmesh_core::key::{BlockId, KeyHash, Scope};
use kvmesh_core::layout::{Layout, MIN_PRIVATE_PREAMBLE_TOKENS};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// Use counts halve after this many of the box's prompts: about a day of a typical flat.
const HALF_LIFE_PROMPTS: f32 = 64.0;
/// The entry of a block that is not stored is dropped below this count: after two half-lives if the
/// block was used once.
const MIN_USE_COUNT: f32 = 0.25;
/// One use of a template shows little preference for it.
const MIN_PREFERENCE: f64 = 0.1;
/// Entries kept beyond those of stored blocks, so that an evicted block's next use is a repeat.
const SPARE_ENTRY_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockRole {
    Template,
    /// Private text that the client probably sends again.
    Preamble,
    /// Useful only to the next turn.
    Conversation,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub role: BlockRole,
    /// The length of the template, preamble or conversation part that the block belongs to.
    pub part_token_count: u32,
    pub is_reused: bool,
    pub last_prompt_number: u64,
    use_count: f32,
}

impl Usage {
    fn decay_count(&self, prompt_count: u64) -> f32 {
        let age_prompts = (prompt_count - self.last_prompt_number) as f64;
        self.use_count * compute_decay_factor(age_prompts, HALF_LIFE_PROMPTS.into()) as f32
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct UsageTable {
    prompt_count: u64,
    entries: BTreeMap<KeyHash, Usage>,
    /// The entries whose prompt has yet to record its use.
    #[serde(skip)]
    anticipated_hashes: BTreeSet<KeyHash>,
    /// The saved table is unreadable so far, and must not be overwritten.
    #[serde(skip)]
    pub lacks_saved_entries: bool,
    /// Notified when a block becomes popular, which must protect it after a crash too.
    #[serde(skip)]
    pub save_request: Arc<Notify>,
}

impl UsageTable {
    pub fn get(&self, key_hash: &KeyHash) -> Option<Usage> {
        self.entries.get(key_hash).copied()
    }

    /// Whether a loaded table is one that the other methods can produce.
    pub fn is_consistent(&self) -> bool {
        let is_valid = |usage: &Usage| {
            usage.last_prompt_number <= self.prompt_count && usage.use_count.is_finite()
        };
        self.prompt_count <= u64::MAX / 2 && self.entries.values().all(is_valid)
    }

    /// Places the prompts of `saved` before this table's, if this table lacks them.
    pub fn merge_saved_table(&mut self, mut saved: Self) {
        if !self.lacks_saved_entries {
            return;
        }
        for (key_hash, mut usage) in std::mem::take(&mut self.entries) {
            usage.last_prompt_number += saved.prompt_count;
            if let Some(saved_usage) = saved.get(&key_hash) {
                usage.is_reused = true;
                usage.use_count += saved_usage.decay_count(usage.last_prompt_number);
            }
            saved.entries.insert(key_hash, usage);
        }
        self.prompt_count += saved.prompt_count;
        (self.entries, self.lacks_saved_entries) = (saved.entries, false);
    }

    pub fn get_prompt_count(&self) -> u64 {
        self.prompt_count
    }

    /// The estimated share of this box's next prompts that use the block. A first use counts half,
    /// because most text is never seen again.
    pub fn estimate_share(&self, usage: &Usage) -> f64 {
        let count = usage.decay_count(self.prompt_count) * if usage.is_reused { 1.0 } else { 0.5 };
        let window = (self.prompt_count as f32).min(HALF_LIFE_PROMPTS / std::f32::consts::LN_2);
        f64::from(count / (window + 2.0))
    }

    /// The share of this box's next prompts that use a template's block, beyond any box's share.
    pub fn estimate_preference(&self, key_hash: &KeyHash) -> f64 {
        self.get(key_hash).map_or(0.0, |usage| {
            self.estimate_share(&usage)
                * f64::from(1.0 - usage.use_count.recip()).max(MIN_PREFERENCE)
        })
    }

    /// Whether exactly one of this box's prompts used the block.
    pub fn is_one_off(&self, key_hash: &KeyHash) -> bool {
        self.get(key_hash).is_some_and(|usage| !usage.is_reused)
    }

    /// Whether the block belongs to a template or preamble that this box's prompts repeat. That ends
    /// after one half-life without a use, because an edit leaves useless blocks with high counts.
    pub fn is_popular(&self, key_hash: &KeyHash) -> bool {
        self.get(key_hash).is_some_and(|usage| {
            usage.role != BlockRole::Conversation
                && usage.is_reused
                && self.prompt_count - usage.last_prompt_number < HALF_LIFE_PROMPTS as u64
        })
    }

    pub fn start_prompt(&mut self) {
        self.prompt_count += 1;
    }

    /// Counts one use of each block of `layout` by the current prompt.
    pub fn record_blocks(&mut self, layout: &Layout) {
        self.record_selected_blocks(layout, layout.list_blocks());
    }

    /// Like [`Self::record_blocks`], without the template and the preamble. Those were counted at the
    /// first token, and would look reused if another prompt has interrupted the answer since.
    pub fn record_conversation_blocks(&mut self, layout: &Layout) {
        let (preamble, shared) = (
            layout.boundaries().preamble,
            layout.boundaries().count_shared_tokens(),
        );
        let has_preamble = preamble >= shared + MIN_PRIVATE_PREAMBLE_TOKENS;
        let mut ids = layout.list_blocks();
        ids.retain(|id| id.token_range().end > if has_preamble { preamble } else { shared });
        self.record_selected_blocks(layout, ids);
    }

    /// Counts a first use of the private blocks of `layout`, which a prompt is expected to need.
    pub fn record_new_private_blocks(&mut self, layout: &Layout) {
        let mut ids = layout.list_blocks();
        ids.retain(|id| id.scope == Scope::Private && self.get(&id.key.to_key_hash()).is_none());
        self.record_selected_blocks(layout, ids);
    }

    /// Gives those of `ids` that are new the value of a first use, without counting it twice.
    pub fn anticipate_first_use(&mut self, layout: &Layout, mut ids: Vec<BlockId>) {
        ids.retain(|id| self.get(&id.key.to_key_hash()).is_none());
        self.record_selected_blocks(layout, ids.clone());
        self.anticipated_hashes
            .extend(ids.iter().map(|id| id.key.to_key_hash()));
    }

    fn record_selected_blocks(&mut self, layout: &Layout, ids: Vec<BlockId>) {
        let boundaries = layout.boundaries();
        let shared = boundaries.count_shared_tokens();
        for id in ids {
            let (key_hash, end) = (id.key.to_key_hash(), id.token_range().end);
            let (role, part_token_count) = match id.scope {
                Scope::Shared if end <= boundaries.published => {
                    (BlockRole::Template, boundaries.published)
                }
                Scope::Shared => (BlockRole::Template, shared - boundaries.published),
                Scope::Private if end <= boundaries.preamble => {
                    (BlockRole::Preamble, boundaries.preamble - shared)
                }
                Scope::Private => (
                    BlockRole::Conversation,
                    layout.tokens().len() - shared.max(boundaries.preamble),
                ),
            };
            let is_anticipated = self.anticipated_hashes.remove(&key_hash);
            let previous = self.get(&key_hash).filter(|_| !is_anticipated);
            if previous.is_none_or(|usage| usage.last_prompt_number < self.prompt_count) {
                let usage = Usage {
                    role,
                    part_token_count: part_token_count as u32,
                    is_reused: previous.is_some(),
                    last_prompt_number: self.prompt_count,
                    use_count: previous.map_or(0.0, |usage| usage.decay_count(self.prompt_count))
                        + 1.0,
                };
                let was_popular = self.is_popular(&key_hash);
                self.entries.insert(key_hash, usage);
                if !was_popular && self.is_popular(&key_hash) {
                    self.save_request.notify_one();
                }
            }
        }
    }

    /// Of the entries of blocks that are not stored, forgets the decayed ones, and the oldest if
    /// there are too many.
    pub fn prune_entries(&mut self, is_stored: impl Fn(&KeyHash) -> bool) {
        let prompt_count = self.prompt_count;
        self.entries.retain(|key_hash, usage| {
            is_stored(key_hash) || usage.decay_count(prompt_count) >= MIN_USE_COUNT
        });
        self.anticipated_hashes
            .retain(|key_hash| self.entries.contains_key(key_hash));
        if self.entries.len() > 2 * SPARE_ENTRY_COUNT {
            let mut spare: Vec<_> = (self
                .entries
                .iter()
                .filter(|(key_hash, _)| !is_stored(key_hash)))
            .map(|(key_hash, usage)| (usage.last_prompt_number, *key_hash))
            .collect();
            spare.sort_unstable();
            for (_, key_hash) in spare.iter().rev().skip(SPARE_ENTRY_COUNT) {
                self.entries.remove(key_hash);
            }
        }
    }
}

#[test]
fn use_after_the_last_prompt_is_inconsistent() {
    let usage = Usage {
        role: BlockRole::Template,
        part_token_count: 1,
        is_reused: false,
        last_prompt_number: 1,
        use_count: 1.0,
    };
    let mut table = UsageTable {
        prompt_count: 0,
        entries: [(KeyHash([0; 8]), usage)].into(),
        ..UsageTable::default()
    };
    assert!(!table.is_consistent());
    table.start_prompt();
    assert!(table.is_consistent());
}

#[test]
fn decayed_entries_are_pruned_unless_their_block_is_stored() {
    let create_entry = |number, use_count| {
        let usage = Usage {
            role: BlockRole::Template,
            part_token_count: 1,
            is_reused: false,
            last_prompt_number: 0,
            use_count,
        };
        (KeyHash([number; 8]), usage)
    };
    let mut table = UsageTable {
        prompt_count: 2 * HALF_LIFE_PROMPTS as u64 + 1,
        entries: [
            create_entry(0, 1.0),
            create_entry(1, 1.0),
            create_entry(2, 2.0),
        ]
        .into(),
        ..UsageTable::default()
    };
    table.prune_entries(|key_hash| key_hash.0[0] == 0);
    let remaining: Vec<_> = table.entries.keys().map(|key_hash| key_hash.0[0]).collect();
    assert_eq!(remaining, [0, 2]);
}
