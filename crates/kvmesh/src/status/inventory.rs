//! Tells a viewing box which of its published texts another box has, in pages of one datagram.
//! If both have the same texts, as is usual, each takes one bit.

use kvmesh_core::codec::encode;
use kvmesh_core::digest::Digest;
use kvmesh_node::TemplateStatus;
use serde::{Deserialize, Serialize};

pub const TAGS_PER_PAGE: usize = 64;
/// As many bytes as [`TAGS_PER_PAGE`] entries take.
const FLAGS_PER_PAGE: usize = TAGS_PER_PAGE * size_of::<TemplateReport>() * 8;
/// Bounds the pages that a dishonest box can cause.
const MIN_PAGE_ADVANCE: usize = TAGS_PER_PAGE / 4;

/// Identifies one text of a published template in a few bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TemplateTag([u8; 6]);

impl From<&TemplateStatus> for TemplateTag {
    fn from(template: &TemplateStatus) -> Self {
        let identity = (&template.name, template.version, template.is_staged);
        let digest = Digest::compute(&encode(&identity));
        Self(std::array::from_fn(|index| digest.0[index]))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TemplateReport {
    pub tag: TemplateTag,
    /// Whether the box has saved all of the template's state.
    pub is_cached: bool,
}

impl From<&TemplateStatus> for TemplateReport {
    fn from(template: &TemplateStatus) -> Self {
        Self {
            tag: template.into(),
            is_cached: template.saved_token_count >= template.token_count,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TemplateState {
    #[default]
    Unknown,
    Missing,
    Received,
    Cached,
}

impl TemplateState {
    fn from_flag(is_cached: bool) -> Self {
        if is_cached {
            Self::Cached
        } else {
            Self::Received
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageQuery {
    /// Of the viewer's [`TagList`].
    digest: Digest,
    start_tag: TemplateTag,
}

#[derive(Serialize, Deserialize)]
pub struct TemplatePage {
    entries: PageEntries,
    /// The first that did not fit.
    next_tag: Option<TemplateTag>,
}

#[derive(Serialize, Deserialize)]
enum PageEntries {
    /// `is_cached` of each text, from the least significant bit on.
    Flags(Vec<u8>),
    Tags(Vec<TemplateReport>),
}

impl TemplatePage {
    pub fn new(mut templates: Vec<TemplateReport>, query: PageQuery) -> Self {
        let has_same_texts = TagList::new(&templates).digest == query.digest;
        templates.retain(|template| template.tag >= query.start_tag);
        templates.sort_by_key(|template| template.tag);
        let capacity = if has_same_texts {
            FLAGS_PER_PAGE
        } else {
            TAGS_PER_PAGE
        };
        let next_tag = templates.get(capacity).map(|template| template.tag);
        templates.truncate(capacity);
        let pack_flags = |chunk: &[TemplateReport]| {
            (chunk.iter()).rfold(0, |byte, template| byte << 1 | u8::from(template.is_cached))
        };
        let entries = match has_same_texts {
            true => PageEntries::Flags(templates.chunks(8).map(pack_flags).collect()),
            false => PageEntries::Tags(templates),
        };
        Self { entries, next_tag }
    }
}

/// The viewer's texts, in ascending order of their tags.
#[derive(Clone, Default, PartialEq)]
pub struct TagList {
    digest: Digest,
    tags: Vec<TemplateTag>,
}

impl TagList {
    pub fn new(templates: &[TemplateReport]) -> Self {
        let mut tags: Vec<_> = templates.iter().map(|template| template.tag).collect();
        tags.sort_unstable();
        Self {
            digest: Digest::compute(&encode(&tags)),
            tags,
        }
    }

    pub fn create_query(&self, start_index: usize) -> PageQuery {
        PageQuery {
            digest: self.digest,
            start_tag: self.tags.get(start_index).copied().unwrap_or_default(),
        }
    }

    /// Returns the index of the first tag that is not below `tag`.
    pub fn find_index(&self, tag: TemplateTag) -> usize {
        self.tags.partition_point(|other| *other < tag)
    }
}

/// What one box has of each text in a [`TagList`].
#[derive(Clone, Default)]
pub struct Inventory(Vec<TemplateState>);

impl Inventory {
    pub fn from_list(list: &TagList, templates: &[TemplateReport]) -> Self {
        Self(match_tags(&list.tags, templates))
    }

    pub fn get_state(&self, index: usize) -> TemplateState {
        self.0.get(index).copied().unwrap_or_default()
    }

    pub fn count_cached(&self) -> usize {
        (self.0.iter())
            .filter(|state| **state == TemplateState::Cached)
            .count()
    }

    /// Stores the answer to `list.create_query(start_index)`. Returns the next page's start index.
    pub fn apply_page(
        &mut self,
        list: &TagList,
        start_index: usize,
        page: &TemplatePage,
    ) -> Option<usize> {
        let tag_count = list.tags.len();
        let end_index =
            (page.next_tag).map_or(tag_count, |tag| list.find_index(tag).max(start_index));
        let tags = &list.tags[start_index..end_index];
        let states = match &page.entries {
            PageEntries::Tags(templates) => match_tags(tags, templates),
            PageEntries::Flags(bytes) => (0..tags.len())
                .map(|index| Some(bytes.get(index / 8)? >> (index % 8) & 1 == 1))
                .map(|flag| flag.map_or(TemplateState::Unknown, TemplateState::from_flag))
                .collect(),
        };
        self.0.resize(tag_count, TemplateState::Unknown);
        self.0[start_index..end_index].copy_from_slice(&states);
        Some(end_index.max(start_index + MIN_PAGE_ADVANCE)).filter(|index| *index < tag_count)
    }

    /// Keeps the states of the texts that are in both lists.
    pub fn replace_list(&mut self, old_list: &TagList, new_list: &TagList) {
        let find_state = |tag| {
            let index = old_list.tags.binary_search(tag);
            index.map_or(TemplateState::Unknown, |index| self.get_state(index))
        };
        self.0 = new_list.tags.iter().map(find_state).collect();
    }
}

fn match_tags(sorted_tags: &[TemplateTag], templates: &[TemplateReport]) -> Vec<TemplateState> {
    let mut states = vec![TemplateState::Missing; sorted_tags.len()];
    for template in templates {
        if let Ok(index) = sorted_tags.binary_search(&template.tag) {
            states[index] = TemplateState::from_flag(template.is_cached);
        }
    }
    states
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn create_templates(indices: std::ops::Range<u32>) -> Vec<TemplateReport> {
        let create_template = |index: u32| TemplateReport {
            tag: TemplateTag(
                *Digest::compute(&index.to_le_bytes())
                    .0
                    .first_chunk()
                    .unwrap(),
            ),
            is_cached: index.is_multiple_of(3),
        };
        indices.map(create_template).collect()
    }

    #[test]
    fn pages_give_the_state_of_every_text() {
        for (viewer_indices, box_indices, expected_page_count) in [
            (0..0, 0..5, 1),
            (0..5, 0..0, 1),
            (0..1001, 0..1001, 1),
            (0..5000, 0..5000, 2),
            (0..1000, 1..1000, 16),
            (0..1000, 10..1020, 16),
        ] {
            let list = TagList::new(&create_templates(viewer_indices));
            let templates = create_templates(box_indices);
            let (mut inventory, mut next_index, mut page_count) =
                (Inventory::default(), Some(0), 0);
            while let Some(index) = next_index {
                let page = TemplatePage::new(templates.clone(), list.create_query(index));
                next_index = inventory.apply_page(&list, index, &page);
                page_count += 1;
            }
            assert_eq!(page_count, expected_page_count);
            for (index, tag) in list.tags.iter().enumerate() {
                let expected_state = match templates.iter().find(|template| template.tag == *tag) {
                    Some(template) if template.is_cached => TemplateState::Cached,
                    Some(_) => TemplateState::Received,
                    None => TemplateState::Missing,
                };
                assert_eq!(inventory.get_state(index), expected_state);
            }
        }
    }

    #[test]
    fn page_that_points_backward_still_advances() {
        let list = TagList::new(&create_templates(0..100));
        let page = TemplatePage {
            entries: PageEntries::Flags(Vec::new()),
            next_tag: Some(TemplateTag::default()),
        };
        let next_index = Inventory::default().apply_page(&list, 50, &page);
        assert_eq!(next_index, Some(50 + MIN_PAGE_ADVANCE));
    }
}
