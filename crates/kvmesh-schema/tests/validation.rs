//! The validator applies a schema as its client wrote it, and explains each violation.

use kvmesh_schema::SchemaProcess;
use serde_json::{Value, json};

fn find_violation(process: &mut SchemaProcess, field: &Value, value: &str) -> Option<String> {
    let schema = json!({"properties": {"a": field}, "$defs": {"text": {"type": "string"}}});
    process.load_validator(&schema.to_string()).unwrap();
    process
        .find_violation(&format!(r#"{{"a": {value}}}"#))
        .unwrap()
}

#[test]
fn nullable_adds_null_to_any_schema() {
    let mut process = SchemaProcess::default();
    for mut field in [
        json!({"type": "string"}),
        json!({"type": ["string"], "enum": ["x"]}),
        json!({"const": "x"}),
        json!({"$ref": "#/$defs/text"}),
        json!({"allOf": [{"$ref": "#/$defs/text"}]}),
        json!({"anyOf": [{"type": "string"}]}),
        json!({"oneOf": [{"type": "string"}, {"type": "boolean"}]}),
    ] {
        for is_nullable in [false, true] {
            field["nullable"] = is_nullable.into();
            let are_valid = ["null", r#""x""#, "1"]
                .map(|value| find_violation(&mut process, &field, value).is_none());
            assert_eq!(are_valid, [is_nullable, true, false], "{field}");
        }
    }
}

#[test]
fn time_needs_neither_an_offset_nor_seconds() {
    let mut process = SchemaProcess::default();
    for (time, is_valid) in [
        ("07:30", true),
        ("07:30:15.5", true),
        ("07:30Z", true),
        ("07:30:00-05:00", true),
        ("7:30", false),
        ("24:30", false),
        ("07:30 pm", false),
        ("07:30+25:00", false),
    ] {
        for (format, date, is_date_valid) in [
            ("time", "", true),
            ("date-time", "2028-02-29T", true),
            ("date-time", "2027-02-29T", false),
        ] {
            let violation = find_violation(
                &mut process,
                &json!({"format": format}),
                &format!(r#""{date}{time}""#),
            );
            assert_eq!(
                violation.is_none(),
                is_valid && is_date_valid,
                "{date}{time}"
            );
        }
    }
}

#[test]
fn violation_names_the_path_the_rule_and_the_value() {
    let mut process = SchemaProcess::default();
    let long_text = json!("x".repeat(1000)).to_string();
    for (field, value, expected_start) in [
        (
            json!({"minimum": 16}),
            "5",
            r#"at "/a", by the rule "minimum": 5 is less than the minimum of 16"#,
        ),
        (
            json!({"items": {"multipleOf": 2}}),
            "[2, 3]",
            r#"at "/a/1", by the rule "multipleOf": 3 is not a multiple of 2"#,
        ),
        (
            json!({"pattern": r"^\d$"}),
            r#""x""#,
            r#"at "/a", by the rule "pattern": "x" does not match "^\\d$""#,
        ),
        (
            json!({"anyOf": [{"type": "null"}, {"maximum": 60}]}),
            "90",
            r#"at "/a", by the rule "maximum": 90 "#,
        ),
        (
            json!({"oneOf": [{"type": "integer"}, {"type": "number"}]}),
            "1",
            r#"at "/a", by the rule "oneOf": 1 "#,
        ),
        (
            json!({"maxLength": 5}),
            &long_text,
            r#"at "/a", by the rule "maxLength": "xxx"#,
        ),
    ] {
        let violation = find_violation(&mut process, &field, value).unwrap();
        assert!(violation.starts_with(expected_start), "{violation}");
    }
}

#[test]
fn boolean_bound_disables_no_other_rule() {
    let mut process = SchemaProcess::default();
    let properties = json!({
        "a": {"minimum": 0, "exclusiveMinimum": true, "maximum": 5, "exclusiveMaximum": false},
        "b": {"const": 1},
        "c": {"format": "uuid"},
        "d": {"$id": "#/properties/d", "type": "integer"},
    });
    for draft in [
        Value::Null,
        json!("http://json-schema.org/draft-04/schema#"),
        json!("http://json-schema.org/draft-07/schema#"),
        json!("https://json-schema.org/draft/2019-09/schema"),
    ] {
        let schema = json!({"$schema": draft, "properties": properties});
        process.load_validator(&schema.to_string()).unwrap();
        let are_valid = [
            r#"{"a": 5, "b": 1, "d": 3.0}"#,
            r#"{"a": 0}"#,
            r#"{"b": 3}"#,
            r#"{"c": "1"}"#,
        ]
        .map(|json| process.find_violation(json).unwrap().is_none());
        assert_eq!(are_valid, [true, false, false, false], "{draft}");
    }
}
