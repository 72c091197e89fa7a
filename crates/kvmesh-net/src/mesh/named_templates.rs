//! Texts that residents offer to the building under a name. See journal/named-templates.md.
//!
//! A name ends with a digest of its text, so no order of records and no member can give it another
//! text. The records use the last slots of the advertisement topic, which boxes before 0.5.0 store
//! and forward without decoding them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::digest::Digest;

use super::record::{Content, RecordKey, Topic, TopicLimits, derive_slot};
use super::record_set::RecordSet;
use super::{
    Member, MemberTopic, Mesh, MeshError, Operator, PublishedTemplate, SignedChange, Urgency,
};

/// Separates the title from the digest. No published template has it in its name.
pub const NAME_SEPARATOR: char = ':';
/// A whole name is then no longer than that of a published template may be.
const MAX_TITLE_BYTES: usize = 31;
/// 128 bits, because the author can search for two texts with one digest.
const DIGEST_DIGIT_COUNT: usize = 32;
/// A body is this, the title, a newline and the text.
const BODY_PREFIX: &str = "kvmesh named template 1\n";

const TOPIC: Topic = Topic::Member(MemberTopic::TemplateAdvertisement);
pub(super) const SLOTS: Range<u128> = 24..32;
/// Separate from the advertisements' limits, so that neither kind of record evicts the other.
pub(super) const LIMITS: TopicLimits = TopicLimits {
    slot_count: SLOTS.end - SLOTS.start,
    body_bytes: 64 << 10,
    member_bytes: 64 << 10,
    total_bytes: 8 << 20,
};

pub(super) fn is_named_slot(key: &RecordKey) -> bool {
    key.topic == TOPIC && SLOTS.contains(&key.slot)
}

#[derive(Clone, Debug)]
pub struct NamedTemplate {
    name: Arc<str>,
    /// Shares the memory of the record.
    text: Bytes,
}

impl NamedTemplate {
    /// Returns `None` unless `body` has a valid title and a text.
    pub(super) fn decode(body: &Bytes) -> Option<Self> {
        let content = str::from_utf8(body.strip_prefix(BODY_PREFIX.as_bytes())?).ok()?;
        let (title, text) = content.split_once('\n')?;
        (is_valid_title(title) && !text.is_empty()).then(|| {
            let digest = Digest::compute(text.as_bytes()).to_string();
            Self {
                name: format!("{title}{NAME_SEPARATOR}{}", &digest[..DIGEST_DIGIT_COUNT]).into(),
                text: body.slice_ref(text.as_bytes()),
            }
        })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn text(&self) -> &str {
        str::from_utf8(&self.text).expect("`decode` validated the encoding")
    }
}

fn is_valid_title(title: &str) -> bool {
    title.len() <= MAX_TITLE_BYTES
        && title.starts_with(|character: char| character.is_ascii_alphanumeric())
        && title.bytes().all(super::operator::is_name_byte)
}

/// One member's record. Members that choose the same title and text have the same name.
#[derive(Clone, Debug)]
pub struct NamedTemplateEntry {
    pub template: NamedTemplate,
    pub author: Arc<Member>,
    /// By the operator. The name must not be used, but occupies its slot until it is withdrawn.
    pub is_removed: bool,
    slot: u128,
}

fn iter_entries(records: &RecordSet) -> impl Iterator<Item = NamedTemplateEntry> {
    records.iter_topic(TOPIC).filter_map(|record| {
        let Content::NamedTemplate(template) = &record.content else {
            return None;
        };
        Some(NamedTemplateEntry {
            template: template.clone(),
            author: records.members().get(&record.header.key.signer)?.clone(),
            is_removed: records.get_template_version(template.name()) > 0,
            slot: record.header.key.slot,
        })
    })
}

impl Mesh {
    /// In name order.
    pub fn list_named_templates(&self) -> Vec<NamedTemplateEntry> {
        let mut entries: Vec<_> = iter_entries(&self.lock_state().records).collect();
        entries.sort_by(|left, right| left.template.name.cmp(&right.template.name));
        entries
    }

    /// Spreads `text` under `title`. Resolves once it is on this box's flash.
    pub async fn name_template(&self, title: &str, text: &str) -> Result<NamedTemplate, MeshError> {
        let body = Bytes::from(format!("{BODY_PREFIX}{title}\n{text}"));
        if !is_valid_title(title) {
            return Err(MeshError::Naming(format!(
                "the name {title:?} must have 1 to {MAX_TITLE_BYTES} ASCII letters, digits, '-', '_' or '.', and start with a letter or digit",
                title = title.chars().take(2 * MAX_TITLE_BYTES).collect::<String>()
            )));
        }
        let template = NamedTemplate::decode(&body)
            .ok_or_else(|| MeshError::Naming("the text is empty".into()))?;
        // An old disk lacks this box's latest records, so it could take an occupied slot for free.
        self.catch_up().await?;
        self.publish_named_template(template.name(), body)?;
        self.save_records().await?;
        Ok(template)
    }

    fn publish_named_template(&self, name: &str, body: Bytes) -> Result<(), MeshError> {
        let may_withhold = self.may_withhold_records();
        let (mut state, signer) = (self.lock_state(), self.local_id());
        if state.records.get_template_version(name) > 0 {
            return Err(MeshError::Naming(format!(
                "the operator has removed {name:?}"
            )));
        }
        let get_body = |slot| {
            let record = state.records.get_by_key(&RecordKey {
                topic: TOPIC,
                signer,
                slot,
            });
            record.map_or(&[][..], |record| &record.body)
        };
        if SLOTS.map(get_body).any(|stored| stored == body) {
            return Ok(());
        }
        let required_bytes = body.len() + SLOTS.map(|slot| get_body(slot).len()).sum::<usize>();
        let free_slot = SLOTS.into_iter().find(|slot| get_body(*slot).is_empty());
        let Some(slot) = free_slot.filter(|_| required_bytes <= LIMITS.member_bytes) else {
            return Err(MeshError::Naming(format!(
                "a box names at most {} texts with {} bytes in total; withdraw one first",
                LIMITS.slot_count, LIMITS.member_bytes
            )));
        };
        // Beyond the total, the record would evict another resident's.
        let key = RecordKey {
            topic: TOPIC,
            signer,
            slot,
        };
        if !(state.records.get_quota(&key)).is_some_and(|quota| quota.has_space(body.len())) {
            return Err(MeshError::Naming(format!(
                "the building's named texts would exceed their limit of {} bytes",
                LIMITS.total_bytes
            )));
        }
        state.publish(TOPIC, slot, body, Urgency::Immediate, may_withhold)
    }

    /// Empties this box's record of `name`. Resolves once that is on this box's flash.
    pub async fn withdraw_named_template(&self, name: &str) -> Result<NamedTemplate, MeshError> {
        let entry = {
            let mut state = self.lock_state();
            let entry = iter_entries(&state.records)
                .find(|entry| entry.author.id == self.local_id() && entry.template.name() == name)
                .ok_or_else(|| MeshError::Naming("this box has shared no text under that name; pass the whole name, with its digest".into()))?;
            // An empty record is cheap, so it does not wait for the packet budget.
            state.publish(TOPIC, entry.slot, Bytes::new(), Urgency::Immediate, false)?;
            entry
        };
        self.save_records().await?;
        Ok(entry.template)
    }
}

impl Operator {
    /// A removal is permanent. It is the record of a removed published template, which every release stores.
    pub fn sign_named_template_removal(&self, name: &str) -> Result<SignedChange, MeshError> {
        let template = PublishedTemplate {
            name: name.into(),
            version: 1,
            text: None,
            staged_text: None,
            trusted_boxes: Vec::new(),
        };
        let version = template.version;
        let encoded = self.sign_record(Topic::Template, derive_slot(name), version, &template)?;
        Ok(SignedChange { encoded, version })
    }
}
