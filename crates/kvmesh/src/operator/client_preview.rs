//! What a client profile makes public, and what its households then wait for.

use itertools::Itertools;
use kvmesh_clients::{ClientProfile, get_tool_name};

use super::session::OperatorSession;
use crate::admin_messages::{
    HouseholdCost, PROFILE_PREVIEW_PATH, ProfilePreviewRequest, SmallContexts,
};
use crate::terminal::{format_bytes, sanitize_line, sanitize_text};

/// Every part in full, under the name that `--omit` takes.
pub fn format_public_parts(profile: &ClientProfile) -> String {
    let mut text = String::new();
    for (index, paragraph) in profile.paragraphs.iter().enumerate() {
        let lines = paragraph.split('\n').map(sanitize_line).join("\n    ");
        text += &format!("\nparagraph-{}\n    {lines}\n", index + 1);
    }
    for tool in &profile.tools {
        let [name, definition] = [get_tool_name(tool), &tool.to_string()].map(sanitize_text);
        text += &format!("\n{name}\n    {definition}\n");
    }
    if text.contains(r#""enum":[]"#) {
        text += "\nAn empty enum stands for each household's own names, which stay private.";
    }
    text + &format!(
        "\nThe profile also has {} combinations of these tools, which include the recorded ones, \
         and the size of one request's private parts, {} bytes.",
        profile.prefixes.len(),
        profile.private_bytes
    )
}

/// Prints and returns the costs of the encoded profile `text`.
pub fn preview_profile_cost(
    session: &OperatorSession,
    name: &str,
    text: &str,
) -> anyhow::Result<Vec<HouseholdCost>> {
    let request = ProfilePreviewRequest {
        name: name.to_owned(),
        text: text.to_owned(),
        other_zone_contexts: session.fetch_other_zone_contexts()?,
    };
    let costs: Vec<HouseholdCost> = session
        .client
        .exchange_json(PROFILE_PREVIEW_PATH, &request)?;
    for cost in &costs {
        eprintln!(
            "With {:?}, a household like the largest recorded one computes about {} of {} tokens for its first request, in {:.0} s instead of {:.0} s.",
            cost.template_name,
            cost.private_token_count,
            cost.prompt_token_count,
            cost.compute_time_s(cost.private_token_count),
            cost.compute_time_s(cost.prompt_token_count),
        );
        print_preparation_cost(cost);
    }
    Ok(costs)
}

/// Prints what follows an edit of the template that keeps the state of `reused_token_count` tokens.
pub fn print_rebuild_cost(cost: &HouseholdCost, reused_token_count: usize) {
    let token_count = cost.prompt_token_count.saturating_sub(reused_token_count);
    eprintln!(
        "A household that uses the client profile {:?} computes about {token_count} tokens again, in {:.0} s. Its next request waits for that, unless its box has had time for the staged text.",
        cost.profile_name,
        cost.compute_time_s(token_count),
    );
    print_preparation_cost(cost);
}

fn print_preparation_cost(cost: &HouseholdCost) {
    eprintln!(
        "While idle, each box prepares about {} tokens of the profile, which take {:.0} s and {} of its cache.",
        cost.prepared_token_count,
        cost.compute_time_s(cost.prepared_token_count),
        format_bytes((cost.prepared_token_count * cost.state_bytes_per_token) as u64),
    );
    warn_of_small_contexts(
        &format!("{:?}", cost.profile_name),
        &cost.template_name,
        cost.prompt_token_count,
        &cost.small_contexts,
    );
}

pub fn warn_of_small_contexts(
    client_name: &str,
    template_name: &str,
    prompt_token_count: usize,
    contexts: &SmallContexts,
) {
    if let Some(min_context_tokens) = contexts.min_context_tokens {
        eprintln!(
            "warning: the usual prompt of {client_name} has about {prompt_token_count} tokens with this text of {template_name:?}, which leaves no room for an answer in model.context_tokens ({min_context_tokens}) on {} of the boxes; shorten the text, or raise that setting",
            contexts.small_context_box_count,
        );
    }
}
