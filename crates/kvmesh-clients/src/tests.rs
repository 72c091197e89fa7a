use kvmesh_engine::{Message, Role};
use serde_json::{Value, json};

use crate::*;

const INSTRUCTIONS: &str = "Control the home.\nBe brief.";

fn create_tool(name: &str, size_bytes: usize) -> Value {
    json!({"type": "function", "function": {"name": name, "description": "x".repeat(size_bytes)}})
}

fn create_tools(names: &[&str]) -> Vec<Value> {
    let get_size = |name: &str| if name.starts_with("media") { 900 } else { 300 };
    (names.iter().map(|name| create_tool(name, get_size(name)))).collect()
}

fn create_recording(devices: &str, room: &str, tool_names: &[&str]) -> Recording {
    Recording {
        model: None,
        system_text: format!("{INSTRUCTIONS}\n\n{devices}\n\nUse tools.\nRoom: {room}\nAsk first."),
        tools: create_tools(tool_names),
    }
}

fn create_recordings() -> Vec<Recording> {
    vec![
        create_recording(
            "lamp",
            "hall",
            &["fan__set", "light__set", "media__play", "script__a"],
        ),
        create_recording("lamp", "attic", &["light__set", "script__a"]),
        create_recording(
            "spot",
            "hall",
            &["fan__set", "light__set", "media__play", "script__b"],
        ),
    ]
}

fn derive_without(omitted_parts: &[&str]) -> Result<ClientProfile, DerivationError> {
    let options = DerivationOptions {
        omitted_parts: omitted_parts.iter().map(|part| part.to_string()).collect(),
        ..DerivationOptions::default()
    };
    Ok(derive_profile(&create_recordings(), &options)?.profile)
}

fn list_names(tools: &[Value]) -> Vec<&str> {
    tools.iter().map(get_tool_name).collect()
}

/// Returns the texts of the messages, and the tools.
fn arrange_chat(system_text: &str, mut tools: Vec<Value>) -> Option<(Vec<String>, Vec<Value>)> {
    let mut messages = vec![
        Message::new(Role::System, system_text),
        Message::new(Role::User, "question"),
    ];
    let found = derive_without(&[]).unwrap().match_chat(&messages, &tools)?;
    found.arrange_chat(&mut messages, &mut tools);
    Some((
        messages
            .into_iter()
            .map(|message| message.content)
            .collect(),
        tools,
    ))
}

#[test]
fn only_parts_of_two_homes_are_public() {
    let profile = derive_without(&[]).unwrap();
    assert_eq!(profile.paragraphs, [INSTRUCTIONS]);
    assert_eq!(
        list_names(&profile.tools),
        ["light__set", "media__play", "fan__set"]
    );
    for private_text in ["lamp", "spot", "hall", "script__", "Use tools"] {
        assert!(!profile.encode().contains(private_text), "{private_text}");
    }
    assert_eq!(ClientProfile::decode(&profile.encode()).unwrap(), profile);
}

#[test]
fn two_rooms_of_one_home_are_refused() {
    let derive = |has_distinct_homes| {
        let options = DerivationOptions {
            has_distinct_homes,
            ..DerivationOptions::default()
        };
        derive_profile(&create_recordings()[..2], &options).map(|derivation| derivation.home_count)
    };
    assert_eq!(derive(false), Err(DerivationError::SingleHome));
    assert_eq!(derive(true), Ok(2));
}

#[test]
fn devices_of_two_similar_homes_stay_private_beside_a_third() {
    let mut recordings = create_recordings();
    recordings[1].system_text = format!("{INSTRUCTIONS}\n\nlamp\n\nanother ending");
    let derivation = derive_profile(&recordings, &DerivationOptions::default()).unwrap();
    assert_eq!(derivation.home_count, 3);
    assert_eq!(derivation.profile.paragraphs, [INSTRUCTIONS]);
}

#[test]
fn tool_that_lists_a_homes_names_is_ordered_last() {
    let mut recordings = create_recordings();
    let tool =
        json!({"function": {"name": "todo__get", "parameters": {"list": {"enum": ["Shopping"]}}}});
    recordings
        .iter_mut()
        .for_each(|recording| recording.tools.insert(0, tool.clone()));
    let derivation = derive_profile(&recordings, &DerivationOptions::default()).unwrap();
    assert_eq!(
        list_names(&derivation.profile.tools),
        ["light__set", "media__play", "fan__set", "todo__get"]
    );
}

fn create_list_tool(names: &[&str], description: &str) -> Value {
    let list = json!({"enum": names, "type": "string"});
    let parameters = json!({"properties": {"list": list, "status": {"enum": ["open", "done"]}}});
    json!({"function": {"name": "todo__get", "parameters": parameters, "description": description}})
}

fn derive_from_tools(tools: [Value; 2]) -> ClientProfile {
    let recordings = (["lamp", "spot"].into_iter().zip(tools)).map(|(devices, tool)| Recording {
        tools: vec![tool],
        ..create_recording(devices, "hall", &[])
    });
    let derivation = derive_profile(&Vec::from_iter(recordings), &DerivationOptions::default());
    derivation.unwrap().profile
}

#[test]
fn enum_of_names_is_published_empty_unless_it_has_several_equal_values() {
    let units = ["Celsius", "Kelvin"];
    for (names, expected_names) in [
        ([&["Shopping"][..], &["gifts", "chores"]], &[][..]),
        ([&["Shopping"], &["Shopping"]], &[]),
        ([&units, &["Kelvin", "Celsius"]], &units),
    ] {
        let profile = derive_from_tools(names.map(|names| create_list_tool(names, "Read.")));
        assert_eq!(profile.tools, [create_list_tool(expected_names, "Read.")]);
    }
    let tools = ["Read.", "Read mine."].map(|text| create_list_tool(&["Shopping"], text));
    assert!(derive_from_tools(tools).tools.is_empty());
}

#[test]
fn households_names_follow_the_description_and_parameters_keep_their_order() {
    let profile =
        derive_from_tools(["Shopping", "Gifts"].map(|name| create_list_tool(&[name], "Read.")));
    let tool = create_list_tool(&["Pills", "Bills"], "Read.");
    let mut actual_tools = vec![tool.clone()];
    let found = profile.match_chat(&[], &actual_tools).unwrap();
    found.arrange_chat(&mut Vec::new(), &mut actual_tools);
    // Equality ignores the order of keys.
    assert_eq!(actual_tools, std::slice::from_ref(&tool));
    let text = actual_tools[0].to_string();
    let expected_end = r#"["Pills","Bills"]},"status":{"enum":["open","done"]}}}}}"#;
    assert!(text.ends_with(expected_end), "{text}");

    let mut other_tool = tool;
    other_tool["function"]["parameters"]["properties"]["status"]["enum"] = json!(["open"]);
    for tool in [other_tool, create_list_tool(&["Pills"], "Write.")] {
        assert_eq!(profile.match_chat(&[], &[tool]), None);
    }
}

#[test]
fn omitted_parts_are_not_published() {
    let profile = derive_without(&["paragraph-1", "media__play"]).unwrap();
    assert!(profile.paragraphs.is_empty());
    assert_eq!(list_names(&profile.tools), ["light__set", "fan__set"]);
    for part in ["paragraph-2", "script__a"] {
        assert_eq!(
            derive_without(&[part]),
            Err(DerivationError::UnknownPart(part.into()))
        );
    }
    assert_eq!(
        derive_without(&["paragraph-1", "media__play", "light__set", "fan__set"]),
        Err(DerivationError::NothingPublic)
    );
}

#[test]
fn public_parts_move_first_and_nothing_is_dropped() {
    let tools = create_tools(&["z", "fan__set", "a", "light__set", "fan__set"]);
    let (texts, tools) =
        arrange_chat(&format!("{INSTRUCTIONS}\n\ndevices\n\nroom"), tools).unwrap();
    assert_eq!(texts, [INSTRUCTIONS, "devices\n\nroom", "question"]);
    assert_eq!(
        list_names(&tools),
        ["light__set", "fan__set", "fan__set", "z", "a"]
    );
}

#[test]
fn paragraph_is_public_only_whole_and_first() {
    for text in [
        format!("{INSTRUCTIONS} Or not."),
        format!("Hello.\n\n{INSTRUCTIONS}"),
    ] {
        assert_eq!(arrange_chat(&text, create_tools(&["other"])), None);
        let (texts, _) = arrange_chat(&text, create_tools(&["fan__set"])).unwrap();
        assert_eq!(texts, ["", &text, "question"]);
    }
}

#[test]
fn text_without_tools_stays_one_message() {
    let text = format!("{INSTRUCTIONS}\n\ndevices");
    assert_eq!(
        arrange_chat(&text, Vec::new()).unwrap().0,
        [&text, "question"]
    );
}

#[test]
fn tool_with_another_key_order_is_private() {
    let tool = json!({"function": create_tools(&["fan__set"])[0]["function"], "type": "function"});
    assert_eq!(arrange_chat("text", vec![tool]), None);
}

#[test]
fn order_of_a_schemas_sets_is_that_of_the_profile() {
    let create_tool = |values: [&str; 2], default: [u8; 2]| {
        let step = json!({"anyOf": [{"enum": values}], "default": {"enum": default}});
        let parameters = json!({"properties": {"step": step}, "required": values});
        json!({"function": {"name": "volume", "parameters": parameters}})
    };
    let tools = [["up", "down"], ["down", "up"]].map(|values| create_tool(values, [1, 2]));
    let recordings = [("lamp", 0), ("spot", 1)].map(|(devices, index)| Recording {
        tools: vec![tools[index].clone()],
        ..create_recording(devices, "hall", &[])
    });
    let derivation = derive_profile(&recordings, &DerivationOptions::default());
    let profile = derivation.unwrap().profile;
    assert_eq!(profile.tools, tools[..1]);
    let mut actual_tools = tools[1..].to_vec();
    let found = profile.match_chat(&[], &actual_tools).unwrap();
    found.arrange_chat(&mut Vec::new(), &mut actual_tools);
    assert_eq!(actual_tools, profile.tools);
    for tool in [
        create_tool(["up", "off"], [1, 2]),
        create_tool(["up", "down"], [2, 1]),
    ] {
        assert_eq!(profile.match_chat(&[], &[tool]), None);
    }
}

#[test]
fn plan_covers_unrecorded_combinations_and_edited_instructions() {
    let prefixes = derive_without(&[]).unwrap().prefixes;
    assert_eq!(prefixes[0].tool_indexes, [0, 1, 2]);
    for (has_paragraphs, tool_indexes) in
        [(true, &[0, 2][..]), (true, &[0, 1]), (false, &[0, 1, 2])]
    {
        let covers = |prefix: &PreparedPrefix| {
            prefix.has_paragraphs == has_paragraphs && prefix.tool_indexes.starts_with(tool_indexes)
        };
        assert!(
            prefixes.iter().any(covers),
            "{has_paragraphs} {tool_indexes:?}"
        );
    }
}

#[test]
fn plan_of_many_groups_is_bounded() {
    let tools = Vec::from_iter((0..200).map(|index| create_tool(&format!("g{index}__run"), 100)));
    let recordings = ["lamp", "spot"].map(|devices| Recording {
        tools: tools.clone(),
        ..create_recording(devices, "hall", &[])
    });
    let derivation = derive_profile(&recordings, &DerivationOptions::default()).unwrap();
    derivation.profile.validate().unwrap();
    assert!(derivation.lacks_small_home);
}

#[test]
fn index_beyond_the_tools_is_refused() {
    let mut profile = derive_without(&[]).unwrap();
    profile.prefixes[0].tool_indexes.push(3);
    let result = ClientProfile::decode(&profile.encode());
    assert!(matches!(
        result,
        Err(ProfileError::ToolIndexes { tool_count: 3 })
    ));
}
