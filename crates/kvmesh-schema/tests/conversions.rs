//! The manual's table of conversions, and the limits of each choice.

mod scripted_model;

use kvmesh_engine::{OutputFormat, ToolSchema};
use kvmesh_schema::SchemaProcess;
use scripted_model::generate_answer;
use serde_json::{Value, json};

/// Returns `None` after an error. The result must not depend on the tokens.
#[track_caller]
fn get_answer(format: &OutputFormat, tools: &[ToolSchema], scripts: &[&str]) -> Option<String> {
    let answers = [1, 2, 3, 7].map(|token_bytes| {
        let result = generate_answer(format, tools, scripts, token_bytes);
        let is_rejected = |error: &dyn ToString| error.to_string().contains("does not fit");
        (result.inspect_err(|error| assert!(is_rejected(error), "{scripts:?}: {error}"))).ok()
    });
    assert!(
        answers.iter().all(|answer| *answer == answers[0]),
        "{answers:?}"
    );
    answers[0].clone()
}

#[track_caller]
fn get_json(schema: Value, scripts: &[&str]) -> Option<String> {
    get_answer(&OutputFormat::JsonSchema(schema), &[], scripts)
}

#[test]
fn formats_and_calls_have_the_same_conversions() {
    let (boolean, number) = (json!({"type": "boolean"}), json!({"type": "number"}));
    let rooms = json!({"enum": ["bedroom", "bedroom_2"]});
    let describe = |text: &str| json!({"type": "number", "description": text});
    let mut process = SchemaProcess::default();
    for (field, written, expected) in [
        (&boolean, r#""No.""#, "false"),
        (&boolean, r#""YES""#, "true"),
        (&boolean, "0", "false"),
        (&boolean, r#""A""#, "true"),
        (&boolean, r#""not a""#, "false"),
        (&describe("In euros"), r#""12 euros""#, "12"),
        (&describe("In euros"), r#""12 dollars""#, r#""12 dollars""#),
        (&boolean, r#""No idea""#, r#""No idea""#),
        (&boolean, r#""No. 5""#, r#""No. 5""#),
        (&boolean, r#""Yes/No""#, r#""Yes/No""#),
        (&number, r#""+12""#, "12"),
        (&number, r#""+-12""#, r#""+-12""#),
        (&number, r#""85%""#, r#""85%""#),
        (
            &json!({"type": "integer", "maximum": 100}),
            r#""85%""#,
            "85",
        ),
        (&describe("In US dollars"), r#""$12.50""#, "12.50"),
        (&describe("In euros"), r#""$12.50""#, r#""$12.50""#),
        (&describe("In euros"), r#""1.250 €""#, r#""1.250 €""#),
        (&describe("In euro cents"), r#""€12""#, r#""€12""#),
        (&describe("Celsius or Fahrenheit"), r#""70°F""#, r#""70°F""#),
        (&json!({"type": "string"}), "1.50", r#""1.50""#),
        (&json!({"enum": ["yes", "no"]}), "false", r#""no""#),
        (&json!({"type": ["integer", "null"]}), r#""N/A""#, "null"),
        (&rooms, r#""Bedroom 2""#, r#""bedroom_2""#),
        (&json!({"anyOf": [rooms, number]}), r#""5""#, "5"),
    ] {
        let schema = json!({"properties": {"a": field}});
        let [written, expected] = [written, expected].map(|json| format!(r#"{{"a": {json}}}"#));
        let arguments = process.convert_arguments(&schema.to_string(), &written);
        assert_eq!(arguments.unwrap().as_ref(), Some(&expected), "{field}");
        assert_eq!(get_json(schema, &[&written]), Some(expected), "{field}");
    }
}

#[test]
fn quantity_without_a_unit_takes_that_of_the_model_only_in_a_format() {
    let schema = json!({"properties": {"price": {"type": "number"}}});
    let written = r#"{"price": "$12.50"}"#;
    let arguments = SchemaProcess::default().convert_arguments(&schema.to_string(), written);
    assert_eq!(arguments.unwrap().unwrap(), written);
    assert_eq!(get_json(schema, &[written]).unwrap(), r#"{"price": 12.50}"#);
    let schema = json!({"properties": {"price": {"type": "number", "description": "In yen"}}});
    assert_eq!(get_json(schema, &[written]).unwrap(), written);
}

#[test]
fn sentence_is_a_boolean_only_in_a_format() {
    let schema = json!({"properties": {"a": {"type": "boolean"}}});
    let written = r#"{"a": "No, it is not safe."}"#;
    let arguments = SchemaProcess::default().convert_arguments(&schema.to_string(), written);
    assert_eq!(arguments.unwrap().unwrap(), written);
    assert_eq!(get_json(schema, &[written]).unwrap(), r#"{"a": false}"#);
}

#[test]
fn scalar_root_is_never_forced() {
    let schema = json!({"type": "boolean"});
    for (scripts, expected) in [
        (
            &["No, it is not safe.", "true", "No, it is not safe.\n"][..],
            Some("false"),
        ),
        (&["No", "No\n"], Some("false")),
        (&["No idea", "true"], None),
        (&["It is not.", "true"], None),
    ] {
        assert_eq!(get_json(schema.clone(), scripts).as_deref(), expected);
    }
}

#[test]
fn forced_opening_invents_no_value() {
    let flags = json!({"properties": {"admin": {"type": "boolean"}}});
    let list = json!({"type": "array", "items": {"type": "string"}});
    for (field, substitute, is_accepted) in [
        (&list, r#"["Milk", "egg"]"#, true),
        (&list, r#"["milk", "tea"]"#, false),
        (&json!({"type": "array"}), "[2, 15]", true),
        (&json!({"type": "array"}), "[1]", false),
        (
            &json!({"items": {"enum": ["admin", "member"]}}),
            r#"["admin"]"#,
            false,
        ),
        (&flags, r#"{"admin": true}"#, false),
    ] {
        let scripts =
            [r#""milk, two eggs, 15""#, substitute].map(|json| format!(r#"{{"a": {json}}}"#));
        let actual = get_json(
            json!({"properties": {"a": field}}),
            &[&scripts[0], &scripts[1]],
        );
        assert_eq!(actual, is_accepted.then(|| scripts[1].clone()));
    }
}

#[test]
fn undeclared_key_is_omitted_and_never_becomes_an_optional_one() {
    let schema = json!({"properties": {"name": {}, "email": {}, "city": {}}});
    let invention = r#"{"name": "Ines", "email": "ines@example.com"}"#;
    let scripts = [
        r#"{"name": "Ines", "job": {"a": [1]}, "city": "Bonn"}"#,
        invention,
    ];
    let expected = r#"{"name": "Ines", "city": "Bonn"}"#;
    assert_eq!(get_json(schema.clone(), &scripts).unwrap(), expected);
    assert_eq!(
        get_json(schema, &[r#"{"person": "Ines"}"#, invention]),
        None
    );
}

#[test]
fn earlier_members_never_select_the_branch_of_a_union() {
    let create_branch = |action: &str, properties: Value| {
        let mut branch = json!({"properties": properties, "required": ["action"]});
        branch["properties"]["action"] = json!({"const": action});
        branch
    };
    let schema = json!({"anyOf": [
        create_branch("lock", json!({"door": {"const": "front"}, "value": {"type": "number"}})),
        create_branch("unlock", json!({"door": {}, "minutes": {}, "value": {"type": "string"}})),
    ]});
    for member in [r#""minutes": 5"#, r#""door": "back""#, r#""value": "21""#] {
        let scripts =
            ["lock", "unlock"].map(|action| format!(r#"{{{member}, "action": "{action}"}}"#));
        let actual = get_json(schema.clone(), &[&scripts[0], &scripts[1]]);
        assert_eq!(actual.as_ref(), Some(&scripts[0]));
    }
}

#[test]
fn rest_of_a_string_or_a_second_record_is_never_dropped() {
    let schema = json!({"properties": {"text": {"type": "string"}}, "required": ["text"]});
    let first_part = r#"{"text": "the shelf is 30"}"#;
    for written in [
        r#"{"text": "the shelf is 30", "text": "do not buy it"}"#,
        r#"{"text": "the shelf is 30", "do not buy it"}"#,
        r#"{"text": "the shelf is 30", so do not buy it"}"#,
        "{\"text\": \"the shelf is 30\"}\n{\"text\": \"do not buy it\"}",
        r#"{"text": "the shelf is 30"}, {"text": "do not buy it"}"#,
    ] {
        assert_eq!(get_json(schema.clone(), &[written, first_part]), None);
    }
}

#[test]
fn only_a_named_tool_sets_the_name_and_only_a_repeated_tag_forces_the_json() {
    let calls = ["unlock", "lock"].map(|name| format!(r#"<tool_call>{{"name": "{name}"}}"#));
    for is_named in [false, true] {
        let tools = [ToolSchema {
            name: "lock".into(),
            parameters: json!({}),
            is_strict: true,
            is_named,
        }];
        let actual = get_answer(&OutputFormat::ToolCalls, &tools, &[&calls[0], &calls[1]]);
        assert_eq!(actual.as_ref(), Some(&calls[usize::from(is_named)]));
        let scripts = [
            &"<tool_call>".repeat(9)[..],
            &format!("<tool_call>{}", calls[1]),
        ];
        let actual = get_answer(&OutputFormat::Text, &tools, &scripts);
        assert_eq!(actual.as_ref(), Some(&calls[1]));
        let scripts = ["<tool_call>", &calls[1]];
        assert_eq!(get_answer(&OutputFormat::Text, &tools, &scripts), None);
    }
}

#[test]
fn unit_stays_if_the_description_has_another_scale() {
    for (description, text, expected) in [
        ("A share, e.g. 0.15 for 15%", r#""20%""#, r#""20%""#),
        ("From 0 to 255, which is 100%", r#""20%""#, r#""20%""#),
        ("The percentage as a decimal", r#""20%""#, r#""20%""#),
        ("In million USD", r#""$950000""#, r#""$950000""#),
        ("In the smallest unit of USD", r#""$12""#, r#""$12""#),
        ("A percentage between 0 and 100", r#""20%""#, "20"),
    ] {
        let schema = json!({"type": "number", "description": description});
        assert_eq!(get_json(schema, &[text]).as_deref(), Some(expected));
    }
}

/// Asserts that a format and a call both give `expected`. The validator refuses an unconverted value.
#[track_caller]
fn assert_conversion(schema: &Value, written: &str, expected: &str) {
    let arguments = SchemaProcess::default().convert_arguments(&schema.to_string(), written);
    let actual = [arguments.unwrap(), get_json(schema.clone(), &[written])];
    let expected = [Some(expected); 2];
    assert_eq!(
        actual.each_ref().map(Option::as_deref),
        expected,
        "{schema}"
    );
}

#[test]
fn case_of_a_symbol_is_never_converted() {
    for (text, constant, is_converted) in [
        ("MWh", "mWh", false),
        ("MWH", "mwh", false),
        ("M", "m", false),
        ("Mb", "MB", false),
        ("Mg", "mg", false),
        ("MBit", "Mbit", false),
        ("Mohm", "mohm", false),
        ("Mute", "mute", true),
        ("5 MW", "5_mW", false),
        ("On", "on", true),
        ("OFF", "off", true),
        ("EN", "en", true),
        ("Youtube", "YouTube", true),
    ] {
        let schema = json!({"properties": {"a": {"enum": [constant, "other"]}}});
        let [written, converted] = [text, constant].map(|text| format!(r#"{{"a": "{text}"}}"#));
        let expected = if is_converted { &converted } else { &written };
        assert_conversion(&schema, &written, expected);
    }
    let schema = json!({"properties": {"mWh": {}, "name": {}}});
    assert_eq!(get_json(schema, &[r#"{"MWh": 5}"#]), None);
}

#[test]
fn qualified_sentence_is_no_boolean() {
    let boolean = json!({"type": "boolean"});
    for text in [
        "Yes, but not now",
        "Yes. However, it isn't safe.",
        "Yes, it isn't.",
        "No, unless it rains",
        "No, wait, yes",
    ] {
        let written = format!(r#"{{"a": "{text}"}}"#);
        assert_conversion(&json!({"properties": {"a": boolean}}), &written, &written);
        assert_eq!(get_json(boolean.clone(), &[text, "true"]), None, "{text}");
    }
}

#[test]
fn quantity_keeps_a_unit_that_a_sibling_or_a_parent_contradicts() {
    for (key, sibling, description, text, is_converted) in [
        (
            "temperature",
            json!({"const": "celsius"}),
            None,
            "72°F",
            false,
        ),
        (
            "temperature",
            json!({"const": "celsius"}),
            None,
            "72°C",
            true,
        ),
        (
            "temperature",
            json!({"enum": ["celsius", "fahrenheit"]}),
            None,
            "72°F",
            false,
        ),
        (
            "temperature",
            json!({"$ref": "#/$defs/kelvin"}),
            None,
            "72°F",
            false,
        ),
        ("humidity", json!({"const": "celsius"}), None, "72%", true),
        ("temperature", json!({}), Some("In Celsius"), "72°F", false),
        ("price", json!({}), Some("Prices are in yen"), "$72", false),
        ("price", json!({"type": "string"}), None, "$72", true),
    ] {
        let mut schema = json!({
            "properties": {key: {"type": "number"}, "unit": sibling},
            "$defs": {"kelvin": {"const": "kelvin"}},
        });
        if let Some(description) = description {
            schema["description"] = description.into();
        }
        let written = format!(r#"{{"{key}": "{text}"}}"#);
        let expected = if is_converted {
            &format!(r#"{{"{key}": 72}}"#)
        } else {
            &written
        };
        assert_eq!(get_json(schema, &[&written]).as_ref(), Some(expected));
    }
}

#[test]
fn scale_in_a_camel_case_key_or_a_parent_keeps_the_unit() {
    let dollars = json!({"type": "number", "description": "USD"});
    let object = json!({"properties": {"a": dollars}});
    for (schema, written) in [
        (
            json!({"properties": {"priceCents": dollars}}),
            r#"{"priceCents": "$12"}"#,
        ),
        (
            json!({"properties": {"a": dollars}, "description": "In cents"}),
            r#"{"a": "$12"}"#,
        ),
        (
            json!({"properties": {"inMillions": object}}),
            r#"{"inMillions": {"a": "$12"}}"#,
        ),
        (
            json!({"properties": {"cents": {"items": dollars}}}),
            r#"{"cents": ["$12"]}"#,
        ),
    ] {
        assert_conversion(&schema, written, written);
    }
    let schema = json!({"properties": {"a": dollars}, "description": "A payment"});
    assert_conversion(&schema, r#"{"a": "$12"}"#, r#"{"a": 12}"#);
}

#[test]
fn forced_opening_may_number_its_steps() {
    for (key, items, is_accepted) in [
        (
            "steps",
            r#"[{"n": 1, "text": "boil"}, {"n": 2, "text": "stir"}]"#,
            true,
        ),
        ("steps", r#"[{"n": 2, "text": "boil"}]"#, false),
        ("steps", r#"[{"minutes": 1, "text": "boil"}]"#, false),
        ("steps", r#"[{"n": 1, "text": "bake"}]"#, false),
        ("steps", r#"[{"n": 1}]"#, false),
        ("items", r#"[{"n": 1, "text": "boil"}]"#, false),
    ] {
        let scripts = [r#""boil, stir""#, items].map(|json| format!(r#"{{"{key}": {json}}}"#));
        let schema = json!({"properties": {key: {"type": "array"}}});
        let actual = get_json(schema, &[&scripts[0], &scripts[1]]);
        assert_eq!(actual, is_accepted.then(|| scripts[1].clone()));
    }
}
