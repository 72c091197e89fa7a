//! Recordings, and the client profiles that are derived from them.

use kvmesh::parse_recording;
use kvmesh_clients::{ClientProfile, DerivationOptions, derive_profile, format_canonical_tool};
use kvmesh_engine::{Message, Role};
use serde_json::Value;

/// `input` is a profile, or an array of request bodies.
pub fn check_client_profile(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    if let Ok(profile) = ClientProfile::decode(&text) {
        assert!(profile.compute_plan_size_ratio().is_finite());
        for prefix in &profile.prefixes {
            let (messages, tools) = profile.create_sample_chat(prefix, 'a');
            check_arrangement(&profile, &messages[0].content, tools);
        }
    }
    let bodies: Vec<Value> = serde_json::from_str(&text).unwrap_or_default();
    let recordings: Vec<_> = (bodies.iter())
        .filter_map(|body| parse_recording(&body.to_string()).ok()?)
        .collect();
    if let Ok(derivation) = derive_profile(&recordings, &DerivationOptions::default()) {
        for recording in recordings {
            check_arrangement(&derivation.profile, &recording.system_text, recording.tools);
        }
    }
}

/// Nothing may be added or dropped, except for the blank line at which the text is divided.
fn check_arrangement(profile: &ClientProfile, system_text: &str, mut tools: Vec<Value>) {
    let list_sorted = |tools: &[Value]| {
        let mut texts = Vec::from_iter(tools.iter().map(format_canonical_tool));
        texts.sort();
        texts
    };
    let expected_tools = list_sorted(&tools);
    let mut messages = vec![Message::new(Role::System, system_text)];
    if let Some(found) = profile.match_chat(&messages, &tools) {
        found.arrange_chat(&mut messages, &mut tools);
    }
    assert_eq!(list_sorted(&tools), expected_tools);
    let texts = Vec::from_iter(messages.iter().map(|message| &*message.content));
    assert!(texts.join("\n\n") == system_text || texts == ["", system_text]);
}
