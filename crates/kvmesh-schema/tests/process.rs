//! The limits and results of real schema processes.

use kvmesh_engine::OutputFormat;
use kvmesh_schema::{Grammar, SchemaError, SchemaProcess};
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

fn compile_schema(process: &mut SchemaProcess, schema: Value) -> Result<(), SchemaError> {
    process.load_validator(&schema.to_string())
}

fn is_prefix_allowed(schema: &Value, prefix: &str) -> bool {
    Grammar::new(&OutputFormat::JsonSchema(schema.clone()), &[], prefix).is_ok()
}

/// Returns whether the grammar allows `json`, and whether the validator does.
fn check_json(process: &mut SchemaProcess, schema: &Value, json: &str) -> (bool, bool) {
    process.load_validator(&schema.to_string()).unwrap();
    let is_valid = process.find_violation(json).unwrap().is_none();
    (is_prefix_allowed(schema, json), is_valid)
}

fn create_object(count: usize, create_field: impl Fn(usize) -> (String, Value)) -> Value {
    (0..count).map(create_field).collect()
}

/// Takes minutes to compile, in little memory.
fn create_slow_schema() -> Value {
    json!({"type": "string", "pattern": format!("(?i){}", r"[[[[[[\S]]]]]]".repeat(4000))})
}

#[test]
fn each_limit_ends_only_the_schema_process() {
    let mut process = SchemaProcess::default();
    for (schema, expected_error) in [
        (json!({"const": "a".repeat(30 << 20)}), "MemoryLimit"),
        (create_slow_schema(), "TimeLimit"),
    ] {
        let error = compile_schema(&mut process, schema).unwrap_err();
        assert_eq!(format!("{error:?}"), expected_error);
        compile_schema(&mut process, json!({"type": "object"})).unwrap();
    }
}

#[test]
fn kernel_ends_the_schema_process_first_without_memory() {
    let mut process = SchemaProcess::default();
    compile_schema(&mut process, json!({"type": "object"})).unwrap();
    let child_id = std::fs::read_to_string("/proc/thread-self/children").unwrap();
    let score = std::fs::read_to_string(format!("/proc/{}/oom_score_adj", child_id.trim()));
    assert_eq!(score.unwrap().trim(), "1000");
}

#[test]
fn validation_has_a_time_limit() {
    // The lookahead scans the rest of the string at each character.
    let schema = json!({"items": {"pattern": "^(?:(?=[ac]*b)[ad])*b$"}});
    let mut process = SchemaProcess::default();
    process.load_validator(&schema.to_string()).unwrap();
    let result = process.find_violation(&json!(vec!["a".repeat(50_000) + "b"; 40]).to_string());
    assert!(matches!(result, Err(SchemaError::TimeLimit)), "{result:?}");
}

#[test]
fn cancellation_ends_a_compilation_before_its_time_limit() {
    let cancellation = CancellationToken::new();
    cancellation.cancel();
    let error =
        compile_schema(&mut SchemaProcess::new(cancellation), create_slow_schema()).unwrap_err();
    assert!(error.to_string().contains("cancelled"), "{error}");
}

#[test]
fn long_prefix_is_followed_only_within_the_time_limit() {
    let constants = Vec::from_iter((0..2000).map(|index| json!({"const": index})));
    let format = OutputFormat::JsonSchema(json!({"items": {"anyOf": constants}}));
    let mut process = SchemaProcess::default();
    let mut check_prefix = |prefix: &str| process.check_prefix(&format, &[], prefix);
    let error = check_prefix(&format!("[{}", "1,".repeat(500_000))).unwrap_err();
    assert!(error.to_string().contains("CPU time"), "{error}");
    check_prefix("[1,").unwrap();
    check_prefix("[true").unwrap_err();
}

#[test]
fn long_constants_are_not_rounded() {
    let mut process = SchemaProcess::default();
    for (constant, neighbor) in [
        ("1234567890123456789", "1234567890123456768"),
        ("-9223372036854775808", "-9223372036854775807"),
        (r#"[{"a": 1e19}]"#, r#"[{"a": 10000000000000000001}]"#),
    ] {
        let schema = json!({"enum": [constant.parse::<Value>().unwrap()]});
        let actual = [constant, neighbor].map(|json| check_json(&mut process, &schema, json));
        assert_eq!(actual, [(true, true), (true, false)], "{constant}");
    }
}

#[test]
fn grammar_and_validator_together_accept_exactly_the_declared_values() {
    let base = json!({"properties": {"a": {"type": "integer"}, "b": {"type": "integer"}}, "required": ["a", "b"]});
    let refinement = json!({"properties": {"b": {"maximum": 28}}});
    let intersect_within = |wrap: fn(&Value) -> Value| json!({"allOf": [{"$ref": "#/$defs/base"}, wrap(&refinement)], "$defs": {"base": wrap(&base)}});
    let mut process = SchemaProcess::default();
    for (schema, outer_json) in [
        (
            intersect_within(|inner| json!({"properties": {"x": inner}})),
            r#"{"x": @}"#,
        ),
        (
            intersect_within(|inner| json!({"items": {"properties": {"x": inner}}})),
            r#"[{"x": @}]"#,
        ),
        (
            intersect_within(|inner| json!({"prefixItems": [inner]})),
            "[@]",
        ),
        (
            intersect_within(|inner| json!({"additionalProperties": inner})),
            r#"{"x": @}"#,
        ),
        (
            json!({"properties": {"x": base}, "anyOf": [{"properties": {"x": refinement}}]}),
            r#"{"x": @}"#,
        ),
        (
            json!({"unevaluatedProperties": {"type": "integer", "maximum": 28}}),
            "@",
        ),
        (
            json!({"unevaluatedItems": {"allOf": [base, refinement]}}),
            "[@]",
        ),
    ] {
        let actual = [
            r#"{"a": 1, "b": 21}"#,
            r#"{"a": 1, "b": 70}"#,
            r#"{"a": 1, "b": 21, "c": null}"#,
        ]
        .map(|json| {
            check_json(&mut process, &schema, &outer_json.replace('@', json)) == (true, true)
        });
        assert_eq!(actual, [true, false, false], "{schema}");
    }
}

#[test]
fn valid_patterns_and_references_keep_the_grammar() {
    let mut process = SchemaProcess::default();
    for (room_schema, valid_room, invalid_room) in [
        (json!({"pattern": r"^[^[\]]+$"}), "a", "["),
        (json!({"pattern": "^{{.*}}$"}), "{{a}}", "a"),
        (json!({"pattern": r"^(a|b)\1$"}), "aa", "ab"),
        (json!({"pattern": r"^\<b\>$"}), "<b>", "a"),
        (json!({"pattern": "^[^]$"}), "a", "aa"),
        (json!({"$ref": "#/$defs/Room%20name"}), "a", "b"),
    ] {
        let schema = json!({"properties": {"room": room_schema, "degrees": {"maximum": 28}}, "$defs": {"Room name": {"const": "a"}}});
        let format_json = |room, degrees| format!(r#"{{"room": "{room}", "degrees": {degrees}}}"#);
        let actual = [21, 70]
            .map(|degrees| check_json(&mut process, &schema, &format_json(valid_room, degrees)));
        assert_eq!(actual, [(true, true), (true, false)], "{schema}");
        assert!(!is_prefix_allowed(&schema, r#"{"floor"#), "{schema}");
        let is_valid = [valid_room, invalid_room].map(|room| {
            process
                .find_violation(&format_json(room, 21))
                .unwrap()
                .is_none()
        });
        assert_eq!(is_valid, [true, false], "{schema}");
    }
}

#[test]
fn impossible_keys_dates_and_patterns_fail_only_in_validation() {
    let closed = json!({"properties": {"a": {"type": "integer"}}, "patternProperties": {"^a$": {"maximum": 5}}, "additionalProperties": false});
    let dates = create_object(300, |index| {
        (index.to_string(), json!({"format": "date-time"}))
    });
    let mut process = SchemaProcess::default();
    for (schema, valid_json, invalid_json) in [
        (closed.clone(), r#"{"a": 1}"#, r#"{"a": 1, "b": 1}"#),
        (closed, r#"{"a": 5}"#, r#"{"a": 6}"#),
        (
            json!({"format": "date"}),
            r#""2024-02-29""#,
            r#""2023-02-29""#,
        ),
        (
            json!({"format": "date"}),
            r#""2000-02-29""#,
            r#""1900-02-29""#,
        ),
        (
            json!({"format": "date-time"}),
            r#""2023-12-29T10:00:59Z""#,
            r#""2023-02-29T10:00:59Z""#,
        ),
        (
            json!({"format": "date-time"}),
            r#""2023-02-28T10:00:00.5+01:00""#,
            r#""2023-01-01T10:00:60Z""#,
        ),
        (
            json!({"format": "time"}),
            r#""20:30:00.123456789Z""#,
            r#""10:00:60Z""#,
        ),
        (
            json!({"pattern": r"^(?!^[-+.]*$)[+-]?0*\d*\.?\d*$"}),
            r#""1.5""#,
            r#""H""#,
        ),
        (
            json!({"pattern": r"^(?=(a|[)\]])\))\b[(?=a]\)$"}),
            r#""a)""#,
            r#""H""#,
        ),
        (
            json!({"$ref": "#/$defs/Tür[1]", "$defs": {"Tür[1]": {"const": 1}}}),
            "1",
            "2",
        ),
        (
            json!({"properties": dates}),
            r#"{"0": "2027-05-03T20:30:00Z"}"#,
            r#"{"0": "2027-05-03"}"#,
        ),
    ] {
        let actual = [valid_json, invalid_json].map(|json| check_json(&mut process, &schema, json));
        assert_eq!(actual, [(true, true), (true, false)], "{schema}");
    }
}
