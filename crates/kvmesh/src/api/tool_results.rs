//! Matches tool results to their calls. A model pairs them by position, whatever their IDs.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_engine::{Message, Role};

use super::ApiError;
use super::json_limits::check_count;

/// Matching takes quadratic time.
const MAX_CALL_COUNT: usize = 1024;

/// What identifies a call, or the call to which a result belongs. An absent field is empty.
pub struct CallLabel {
    pub id: String,
    pub name: String,
}

pub struct LabeledMessage {
    pub message: Message,
    /// One for each of the message's `tool_calls`.
    pub call_labels: Vec<CallLabel>,
    pub result_label: CallLabel,
}

/// Puts each run of tool results in the order of their calls.
pub fn order_tool_results(messages: Vec<LabeledMessage>) -> Result<Vec<Message>, ApiError> {
    let messages = move_late_results(messages);
    let mut ordered_messages = Vec::new();
    // `None` before the first call: a client that trims its history may keep only the results.
    let mut pending_calls = None;
    for run in messages.chunk_by(|first, second| first.message.role == second.message.role) {
        if let (Role::Tool, Some(calls)) = (run[0].message.role, &mut pending_calls) {
            ordered_messages.extend(match_results(run, calls)?);
            continue;
        }
        let calls: Vec<_> = run.iter().flat_map(|entry| &entry.call_labels).collect();
        if !calls.is_empty() {
            pending_calls = Some(calls);
        }
        ordered_messages.extend(run.iter().map(|entry| entry.message.clone()));
    }
    Ok(ordered_messages)
}

/// Moves a result that a later call or its result has overtaken back to its own call's turn.
fn move_late_results(messages: Vec<LabeledMessage>) -> Vec<LabeledMessage> {
    // A turn is the start index of a run of assistant messages with calls. A call is identified by
    // its turn, its message's index and its index in that message.
    let (mut turns, mut calls_by_id) = (BTreeSet::new(), BTreeMap::new());
    let mut result_indices = BTreeMap::new();
    let (mut positions, mut run_start) = (Vec::from_iter(0..messages.len()), 0);
    for (index, entry) in messages.iter().enumerate() {
        if entry.message.role != messages[run_start].message.role {
            run_start = index;
        }
        for (call_index, label) in entry.call_labels.iter().enumerate() {
            turns.insert(run_start);
            calls_by_id.insert(&label.id, (run_start, index, call_index));
        }
        let id = &entry.result_label.id;
        if entry.message.role == Role::Tool
            && !id.is_empty()
            && let Some(call @ (turn, ..)) = calls_by_id.remove(id)
        {
            let later_result = result_indices.range(call..(turn + 1, 0, 0)).next();
            match (later_result, turns.range(turn + 1..).next()) {
                (Some((_, result_index)), _) => positions[index] = *result_index,
                (None, Some(next_turn)) => positions[index] = next_turn - 1,
                (None, None) => _ = result_indices.insert(call, index),
            }
        }
    }
    // A chat that ends with a result must not end with an assistant message, which would be continued.
    if let Some(&last_position) = positions
        .last()
        .filter(|position| Some(*position) >= turns.last())
    {
        for (position, entry) in positions.iter_mut().zip(&messages) {
            if *position >= last_position && entry.message.role == Role::Tool {
                *position = usize::MAX;
            }
        }
    }
    let last_index = (0..messages.len()).max_by_key(|index| positions[*index]);
    if let Some(index) = last_index.filter(|index| index + 1 < messages.len())
        && messages[index].message.role == Role::Assistant
    {
        return move_late_results(move_late_calls(messages, index));
    }
    let mut entries = Vec::from_iter(positions.into_iter().zip(messages));
    entries.sort_by_key(|(position, _)| *position);
    entries.into_iter().map(|(_, entry)| entry).collect()
}

/// Moves the calls of all results after the assistant message at `target_index` into that message.
fn move_late_calls(mut messages: Vec<LabeledMessage>, target_index: usize) -> Vec<LabeledMessage> {
    let mut tail = messages.split_off(target_index);
    let mut ids = BTreeSet::from_iter(tail[1..].iter().map(|entry| entry.result_label.id.clone()));
    for index in (0..messages.len()).rev() {
        let entry = &mut messages[index];
        let call_count = entry.call_labels.len();
        for call_index in (0..call_count).rev() {
            if ids.remove(&entry.call_labels[call_index].id) {
                tail[0]
                    .call_labels
                    .insert(0, entry.call_labels.remove(call_index));
                tail[0]
                    .message
                    .tool_calls
                    .insert(0, entry.message.tool_calls.remove(call_index));
            }
        }
        if call_count > 0 && entry.call_labels.is_empty() && entry.message.content.is_empty() {
            messages.remove(index);
        }
    }
    messages.extend(tail);
    messages
}

/// Removes `calls` up to the last one with a result. A skipped call gets an empty result.
fn match_results(
    results: &[LabeledMessage],
    calls: &mut Vec<&CallLabel>,
) -> Result<Vec<Message>, ApiError> {
    check_count(
        "one turn",
        calls.len().max(results.len()),
        MAX_CALL_COUNT,
        "tool calls or results",
    )?;
    let mut slots = vec![None; calls.len().max(results.len())];
    let mut results: Vec<_> = results.iter().collect();
    // A result with fewer labels must not take the call that another one identifies.
    let is_call_id = |id: &str| !id.is_empty() && calls.iter().any(|call| call.id == id);
    results.sort_by_cached_key(|result| {
        (
            !is_call_id(&result.result_label.id),
            result.result_label.id.is_empty(),
            result.result_label.name.is_empty(),
        )
    });
    for result in results {
        let CallLabel { id, name } = &result.result_label;
        let has_call = is_call_id(id);
        let is_match = |index: usize| match calls.get(index) {
            Some(call) if has_call || !id.is_empty() && !call.id.is_empty() => call.id == *id,
            Some(call) => name.is_empty() || call.name == *name,
            None => id.is_empty() && name.is_empty(),
        };
        let index = (0..slots.len()).find(|&index| slots[index].is_none() && is_match(index)).ok_or_else(|| {
            let (field, value) = if id.is_empty() { ("tool_name", name) } else { ("tool_call_id", id) };
            ApiError::bad_request(format!(
                "messages: {field} {value:?} matches no unanswered entry of the preceding tool_calls"
            ))
        })?;
        slots[index] = Some(result.message.clone());
    }
    while slots.pop_if(|slot| slot.is_none()).is_some() {}
    calls.drain(..slots.len().min(calls.len()));
    Ok((slots.into_iter())
        .map(|slot| slot.unwrap_or_else(|| Message::new(Role::Tool, "")))
        .collect())
}
