//! Finds the parts that the recordings of two homes have in common, and orders them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use serde_json::Value;

use crate::open_enums::{is_name, list_enums, remove_names};
use crate::prefix_plan::{ToolGroup, compute_universal_share, plan_prefixes};
use crate::profile::{
    ClientProfile, MAX_PRIVATE_BYTES, PreparedPrefix, format_canonical_tool, get_tool_name,
};
use crate::recording::Recording;

/// Home Assistant and MCP clients put it between a tool's provider and its own name.
const NAMESPACE_SEPARATOR: &str = "__";
/// A client's basic tools are assumed to have at most this many providers. Only a hint depends on it.
const MAX_BASE_GROUP_COUNT: usize = 5;
/// The published size of a demonstration home's private text is rounded up to a multiple of this.
const PRIVATE_SIZE_STEP_BYTES: usize = 256;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DerivationError {
    #[error(
        "the requests come from only one home, so its devices cannot be told from public text; record a second home with other devices, \
         or pass --distinct-homes if each file is from another home"
    )]
    SingleHome,
    #[error("no two homes sent the same tool or first paragraph, or all of those are omitted")]
    NothingPublic,
    #[error(
        "--omit {0:?} names no public part; expected a tool's name, or paragraph-1, paragraph-2 and so on"
    )]
    UnknownPart(String),
}

#[derive(Default)]
pub struct DerivationOptions {
    /// Names of tools, and `paragraph-N`, which also omits the later paragraphs.
    pub omitted_parts: Vec<String>,
    /// Every recording counts as another home.
    pub has_distinct_homes: bool,
}

pub struct Derivation {
    /// Without templates.
    pub profile: ClientProfile,
    pub home_count: usize,
    /// Of the tools that only one home sent, or that are omitted.
    pub private_tool_names: BTreeSet<String>,
    /// The recordings that have no public tool, although they have tools.
    pub unmatched_indexes: Vec<usize>,
    /// Most tools are in every recording, although they have several providers. A recording with few
    /// devices would show which of them are optional.
    pub lacks_small_home: bool,
}

struct RecordedTool<'a> {
    definition: &'a Value,
    size_bytes: usize,
    recording_indexes: BTreeSet<usize>,
}

pub fn derive_profile(
    recordings: &[Recording],
    options: &DerivationOptions,
) -> Result<Derivation, DerivationError> {
    let recordings = &mut recordings.to_vec()[..];
    remove_names(recordings);
    let home_indexes = match options.has_distinct_homes {
        true => (0..recordings.len()).collect(),
        false => assign_homes(recordings),
    };
    let home_count = home_indexes.iter().unique().count();
    if home_count < 2 {
        return Err(DerivationError::SingleHome);
    }
    let mut paragraphs = find_public_paragraphs(recordings, &home_indexes);
    let (mut tools, mut private_tools): (Vec<_>, Vec<_>) = (collect_tools(recordings).into_iter())
        .partition(|tool| {
            let mut homes = (tool.recording_indexes.iter()).map(|index| home_indexes[*index]);
            !homes.all_equal()
        });
    let paragraph_count = paragraphs.len();
    for part in options.omitted_parts.iter().unique() {
        let index = (0..paragraph_count).find(|index| *part == format!("paragraph-{}", index + 1));
        paragraphs.truncate(index.unwrap_or(usize::MAX));
        let tool_count = tools.len();
        private_tools.extend(tools.extract_if(.., |tool| get_tool_name(tool.definition) == part));
        if index.is_none() && tools.len() == tool_count {
            return Err(DerivationError::UnknownPart(part.clone()));
        }
    }
    if tools.is_empty() && paragraphs.iter().all(String::is_empty) {
        return Err(DerivationError::NothingPublic);
    }

    let matched_indexes: BTreeSet<_> = (tools.iter())
        .flat_map(|tool| tool.recording_indexes.iter().copied())
        .collect();
    let (tools, groups) = order_tools(tools, matched_indexes.len());
    let mut profile = ClientProfile {
        paragraphs,
        tools: tools.iter().map(|tool| tool.definition.clone()).collect(),
        ..ClientProfile::default()
    };
    let measure_recording = |(index, recording): (usize, &Recording)| {
        let has_tool = |tool: &RecordedTool| tool.recording_indexes.contains(&index);
        let prefix = PreparedPrefix {
            has_paragraphs: true,
            tool_indexes: tools.iter().positions(has_tool).collect(),
        };
        let sum_bytes = |tools: &[RecordedTool]| -> usize {
            let tools = tools.iter().filter(|tool| has_tool(tool));
            tools.map(|tool| tool.size_bytes).sum()
        };
        let text = &recording.system_text;
        let private_bytes =
            text.len() - profile.count_paragraph_bytes(text) + sum_bytes(&private_tools);
        (sum_bytes(&tools), private_bytes, prefix)
    };
    let mut requests: Vec<_> = (recordings.iter().enumerate().map(measure_recording)).collect();
    requests.sort_by(|left, right| right.cmp(left));
    profile.private_bytes =
        (requests[0].1.next_multiple_of(PRIVATE_SIZE_STEP_BYTES)).min(MAX_PRIVATE_BYTES);
    let recorded_prefixes = requests.into_iter().map(|(.., prefix)| prefix).collect();
    profile.prefixes = plan_prefixes(&profile, &groups, recorded_prefixes);
    Ok(Derivation {
        profile,
        home_count,
        lacks_small_home: groups.iter().filter(|group| group.is_universal).count()
            > MAX_BASE_GROUP_COUNT
            && compute_universal_share(&groups) > 0.5,
        private_tool_names: (private_tools.iter())
            .map(|tool| get_tool_name(tool.definition).to_owned())
            .collect(),
        unmatched_indexes: (0..recordings.len())
            .filter(|index| {
                !recordings[*index].tools.is_empty() && !matched_indexes.contains(index)
            })
            .collect(),
    })
}

/// Returns a number for each recording, which is equal for those of one home.
fn assign_homes(recordings: &[Recording]) -> Vec<usize> {
    let mut home_indexes = Vec::from_iter(0..recordings.len());
    for (left, right) in (0..recordings.len()).tuple_combinations() {
        let (kept_index, merged_index) = (home_indexes[left], home_indexes[right]);
        if kept_index != merged_index && recordings[left].is_same_home(&recordings[right]) {
            for index in home_indexes
                .iter_mut()
                .filter(|index| **index == merged_index)
            {
                *index = kept_index;
            }
        }
    }
    home_indexes
}

/// Takes the first paragraph that most homes sent, and then those that all of these homes sent.
fn find_public_paragraphs(recordings: &[Recording], home_indexes: &[usize]) -> Vec<String> {
    let texts = (recordings.iter().map(Recording::list_paragraphs)).zip(home_indexes);
    let mut texts_by_start = BTreeMap::<_, Vec<_>>::new();
    for (paragraphs, home_index) in texts.filter(|(paragraphs, _)| !paragraphs.is_empty()) {
        let texts = texts_by_start.entry(paragraphs[0]).or_default();
        texts.push((paragraphs, home_index));
    }
    let count_homes = |texts: &Vec<(_, _)>| texts.iter().map(|(_, home)| *home).unique().count();
    let texts = texts_by_start.into_values().max_by_key(count_homes);
    let Some(texts) = texts.filter(|texts| count_homes(texts) >= 2) else {
        return Vec::new();
    };
    (texts[0].0.iter().enumerate())
        .take_while(|(index, paragraph)| {
            (texts.iter()).all(|(other, _)| other.get(*index) == Some(paragraph))
        })
        .map(|(_, paragraph)| (*paragraph).to_owned())
        .collect()
}

/// Returns each distinct definition, in the order of the first occurrence.
fn collect_tools(recordings: &[Recording]) -> Vec<RecordedTool<'_>> {
    let (mut tools, mut indexes_by_text) = (Vec::new(), BTreeMap::new());
    for (recording_index, recording) in recordings.iter().enumerate() {
        for definition in &recording.tools {
            let text = format_canonical_tool(definition);
            let size_bytes = text.len();
            let index = *indexes_by_text.entry(text).or_insert(tools.len());
            if index == tools.len() {
                tools.push(RecordedTool {
                    definition,
                    size_bytes,
                    recording_indexes: BTreeSet::new(),
                });
            }
            tools[index].recording_indexes.insert(recording_index);
        }
    }
    tools
}

/// Groups the tools that have one namespace and always occur together. A household computes all
/// tools after its first unprepared group, so the groups of all recordings come first, and then the
/// large ones. The former keep the client's order, with which granite chose tools best.
fn order_tools(
    tools: Vec<RecordedTool<'_>>,
    recording_count: usize,
) -> (Vec<RecordedTool<'_>>, Vec<ToolGroup>) {
    let mut tools_by_group = BTreeMap::<_, (usize, Vec<_>)>::new();
    for (index, tool) in tools.into_iter().enumerate() {
        let name = get_tool_name(tool.definition);
        let namespace = name.split_once(NAMESPACE_SEPARATOR).map(|(start, _)| start);
        let key = (
            classify_enums(tool.definition),
            namespace,
            tool.recording_indexes.clone(),
        );
        tools_by_group
            .entry(key)
            .or_insert((index, Vec::new()))
            .1
            .push(tool);
    }
    let rank_group = |((enum_kind, _, recording_indexes), (first_index, tools)): (
        (EnumKind, _, BTreeSet<_>),
        (usize, Vec<_>),
    )| {
        let is_optional =
            enum_kind != EnumKind::Identifiers || recording_indexes.len() < recording_count;
        let size_bytes: usize = tools
            .iter()
            .map(|tool: &RecordedTool| tool.size_bytes)
            .sum();
        let size_rank = Reverse(is_optional.then_some(size_bytes));
        (
            (enum_kind, is_optional, size_rank, first_index),
            size_bytes,
            tools,
        )
    };
    let (mut ordered_tools, mut groups) = (Vec::new(), Vec::new());
    for ((enum_kind, is_optional, ..), size_bytes, tools) in
        (tools_by_group.into_iter().map(rank_group)).sorted_by_key(|(rank, ..)| *rank)
    {
        groups.push(ToolGroup {
            tool_indexes: ordered_tools.len()..ordered_tools.len() + tools.len(),
            size_bytes,
            is_universal: !is_optional,
            has_open_enum: enum_kind == EnumKind::Open,
        });
        ordered_tools.extend(tools);
    }
    (ordered_tools, groups)
}

/// Tools are ordered by this first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EnumKind {
    Identifiers,
    /// Two homes may have these in common by chance, and other homes their own.
    Names,
    /// Every home computes the tools after the first such one.
    Open,
}

fn classify_enums(tool: &Value) -> EnumKind {
    let classify_values = |values: &mut Vec<Value>| match values.as_slice() {
        [] => EnumKind::Open,
        values if values.iter().any(is_name) => EnumKind::Names,
        _ => EnumKind::Identifiers,
    };
    (list_enums(&mut tool.clone())
        .into_iter()
        .map(classify_values))
    .max()
    .unwrap_or(EnumKind::Identifiers)
}
