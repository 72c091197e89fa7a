//! Promise 6: every key that was requested, or that could be advertised and served, derives from a
//! published or marked text, and so from no client profile. `summary_bits` ties the summaries to those keys.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::Token;
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, BlockKey, Scope, derive_shared_chain};
use kvmesh_engine::stand_in::load_model;

use super::Run;
use super::lookups::list_received_lookups;
use crate::cluster::ModelVariant;
use crate::evidence::{Evidence, PromptOutcome};
use crate::workload::FaultAction;

/// Reports each key once.
pub(super) fn find_private_keys(run: &Run) -> Vec<String> {
    let public_blocks = derive_public_blocks(run.evidence);
    let mut suspects = BTreeMap::new();
    for lookup in list_received_lookups(run.evidence) {
        run.count_cases("privacy_of_requested_keys", lookup.keys.len());
        for key in (lookup.keys.iter()).filter(|key| !public_blocks.contains_key(key)) {
            suspects.entry(*key).or_insert_with(|| {
                let requester = run.describe_node(&lookup.requester);
                let (receiver, time_s) = (lookup.receiver, lookup.time_s);
                format!("{requester} asked node {receiver} at {time_s:.1} s for")
            });
        }
    }
    for (node, holdings) in run.holdings.iter().enumerate() {
        for holding in holdings {
            run.count_cases(
                "privacy_of_files",
                (holding.id.scope == Scope::Shared).into(),
            );
            if holding.id.scope == Scope::Shared && !public_blocks.contains_key(&holding.id.key) {
                let time_s = holding.period.start;
                (suspects.entry(holding.id.key))
                    .or_insert_with(|| format!("node {node} saved as shared at {time_s:.1} s"));
            }
        }
    }
    // Any prefix of a public text is public too. There are too many to derive them in advance.
    for (id, tokens) in public_blocks.values() {
        if suspects.is_empty() {
            break;
        }
        for token_count in 1..tokens.len() {
            let prefix = &tokens[..token_count];
            suspects.remove(&BlockId::derive(id.parent, id.index.into(), prefix, None).key);
        }
    }
    (suspects.into_iter())
        .map(|(key, action)| {
            format!("{action} block {key:?}, which derives from no published or marked text")
        })
        .chain(find_fetched_profile_state(run))
        .collect()
}

/// Fetching any of a profile's state would reveal a household's tools.
fn find_fetched_profile_state(run: &Run) -> Vec<String> {
    let mut descriptions = Vec::new();
    for prompt in &run.evidence.prompts {
        if let PromptOutcome::Answered { sources, .. } = &prompt.outcome
            && let Some(name) = &prompt.template.client_profile
            && let Some(template) = run.evidence.get_stated_version(prompt)
        {
            // One token is the system message's marker.
            let max_token_count = template.text.split_whitespace().count() + 1;
            descriptions.extend((sources.fetched_tokens > max_token_count).then(|| {
                let (line, token_count) = (prompt.line, sources.fetched_tokens);
                format!("line {line} fetched {token_count} tokens, which include the client profile {name:?}")
            }));
        }
    }
    descriptions
}

/// Includes each marked text that extends a published one on every other version of that one,
/// because nodes recompute it after an edit.
fn list_public_texts(evidence: &Evidence) -> BTreeSet<String> {
    let publications = || evidence.publications.iter().map(|timed| &timed.value);
    let marked_texts: BTreeSet<&str> = (evidence.prompts.iter())
        .map(|prompt| &prompt.request.system_text[..prompt.request.shared_prefix_bytes])
        .collect();
    let mut texts: BTreeSet<String> = marked_texts.iter().map(|&text| text.into()).collect();
    for base in publications() {
        texts.insert(base.text.to_string());
        for suffix in marked_texts
            .iter()
            .filter_map(|text| text.strip_prefix(&*base.text))
        {
            let versions = publications().filter(|other| other.name == base.name);
            texts.extend(versions.map(|version| format!("{}{suffix}", version.text)));
        }
    }
    texts
}

/// Returns the blocks of all public texts under all models of the run, with their tokens.
fn derive_public_blocks(evidence: &Evidence) -> BTreeMap<BlockKey, (BlockId, Vec<Token>)> {
    let texts = list_public_texts(evidence);

    let mut blocks = BTreeMap::new();
    for variant in list_variants(evidence) {
        let stand_in = load_model(variant.to_stand_in_config());
        let (tokenizer, fingerprint) = match &evidence.real_model {
            Some(model) => (&model.tokenizer, &model.fingerprint),
            None => (&stand_in.tokenizer, &stand_in.info.fingerprint),
        };
        for text in &texts {
            let tokens = tokenizer.encode_template(text).unwrap_or_default();
            let chain = derive_shared_chain(fingerprint, &tokens);
            for (id, block_tokens) in chain.into_iter().zip(tokens.chunks(BLOCK_TOKENS)) {
                (blocks.entry(id.key)).or_insert_with(|| (id, block_tokens.to_vec()));
            }
        }
    }
    blocks
}

/// A changed node computes templates in the background even if it gets no prompt.
fn list_variants(evidence: &Evidence) -> BTreeSet<ModelVariant> {
    let find_last_version = |action| {
        let mut faults = evidence.faults.iter();
        u32::from(faults.any(|fault| fault.value.action == action))
    };
    let mut variants: BTreeSet<_> = evidence
        .prompts
        .iter()
        .map(|prompt| prompt.variant)
        .collect();
    for model_version in 0..=find_last_version(FaultAction::ChangeModel) {
        for tokenizer_version in 0..=find_last_version(FaultAction::ChangeTokenizer) {
            variants.insert(ModelVariant {
                model_version,
                tokenizer_version,
            });
        }
    }
    variants
}
