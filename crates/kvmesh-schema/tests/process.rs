//! The limits and results of real schema processes.

use kvmesh_engine::OutputFormat;
use kvmesh_schema::{SchemaError, SchemaProcess, format_grammar};
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

/// Skips the estimate of `prepare_schema`.
fn compile_schema(process: &mut SchemaProcess, schema: Value) -> Result<(), SchemaError> {
    process.compile_grammar(&format_grammar(&OutputFormat::JsonSchema(schema), &[])?)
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
    let properties = create_object(300, |index| (index.to_string(), json!({"type": "boolean"})));
    let mut process = SchemaProcess::default();
    for (schema, expected_error) in [
        (json!({"type": "integer", "const": i64::MIN}), None),
        (
            json!({"properties": properties, "minProperties": 1, "additionalProperties": false}),
            Some("MemoryLimit"),
        ),
        (create_slow_schema(), Some("TimeLimit")),
    ] {
        let error = format!("{:?}", compile_schema(&mut process, schema).unwrap_err());
        // With overflow checks, the first schema causes a panic instead of a stack overflow.
        assert!(
            expected_error.is_none_or(|expected| error == expected),
            "{error}"
        );
        compile_schema(&mut process, json!({"type": "object"})).unwrap();
    }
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
fn constants_that_the_compiler_would_round_are_refused() {
    for constant in [
        "1234567890123456789",
        "-9223372036854775808",
        r#"[{"a": 1e19}]"#,
    ] {
        let schema = format!(r#"{{"properties": {{"id": {{"enum": [{constant}]}}}}}}"#);
        let error = SchemaProcess::default()
            .prepare_schema(&schema)
            .unwrap_err();
        assert!(error.to_string().contains("use a string"), "{error}");
    }
}

#[test]
fn prepared_grammar_accepts_exactly_the_declared_values() {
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
        let prepared = process.prepare_schema(&schema.to_string()).unwrap();
        compile_schema(&mut process, prepared.json.parse().unwrap()).unwrap();
        let actual = [
            r#"{"a": 1, "b": 21}"#,
            r#"{"a": 1, "b": 70}"#,
            r#"{"a": 1, "b": 21, "c": null}"#,
        ]
        .map(|json| {
            process
                .start_answer(&outer_json.replace('@', json))
                .unwrap()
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
        let schema = json!({"properties": {"room": room_schema, "degrees": {"maximum": 28}}, "$defs": {"Room name": {"const": "a"}}}).to_string();
        let prepared = process.prepare_schema(&schema).unwrap();
        compile_schema(&mut process, prepared.json.parse().unwrap()).unwrap();
        let format_json = |room, degrees| format!(r#"{{"room": "{room}", "degrees": {degrees}}}"#);
        assert!(
            process.start_answer(&format_json(valid_room, 21)).unwrap(),
            "{schema}"
        );
        assert!(
            !process.start_answer(&format_json(valid_room, 70)).unwrap(),
            "{schema}"
        );
        process.load_validator(&schema).unwrap();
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
fn grammar_has_no_path_to_an_impossible_key_or_date() {
    let closed = json!({"properties": {"a": {"type": "integer"}}, "patternProperties": {"^a$": {"maximum": 5}}, "additionalProperties": false});
    let mut process = SchemaProcess::default();
    for (schema, valid_prefix, invalid_prefix) in [
        (closed.clone(), r#"{"a": 1}"#, r#"{"a": 1,"#),
        (closed, r#"{"a": 5}"#, r#"{"a": 6}"#),
        (
            json!({"format": "date"}),
            r#""2024-02-29""#,
            r#""2023-02-29"#,
        ),
        (
            json!({"format": "date"}),
            r#""2000-02-29""#,
            r#""1900-02-29"#,
        ),
        (
            json!({"format": "date-time"}),
            r#""2023-12-29T10:00:59Z""#,
            r#""2023-02-29"#,
        ),
        (
            json!({"format": "date-time"}),
            r#""2023-02-28T10:00:00.5+01:00""#,
            r#""2023-01-01T10:00:6"#,
        ),
        (json!({"format": "time"}), r#""10:00:59Z""#, r#""10:00:6"#),
    ] {
        let prepared = process.prepare_schema(&schema.to_string()).unwrap();
        compile_schema(&mut process, prepared.json.parse().unwrap()).unwrap();
        let actual =
            [valid_prefix, invalid_prefix].map(|prefix| process.start_answer(prefix).unwrap());
        assert_eq!(actual, [true, false], "{schema}");
    }
}

#[test]
fn grammar_keeps_what_it_can_of_a_pattern_and_bounds_fractions_of_seconds() {
    let dates = create_object(300, |index| {
        (index.to_string(), json!({"format": "date-time"}))
    });
    let mut process = SchemaProcess::default();
    for (schema, valid_prefix, invalid_prefix) in [
        (
            json!({"pattern": r"^(?!^[-+.]*$)[+-]?0*\d*\.?\d*$"}),
            r#""1.5""#,
            r#""H"#,
        ),
        (
            json!({"pattern": r"^(?=(a|[)\]])\))\b[(?=a]\)$"}),
            r#""a)""#,
            r#""H"#,
        ),
        (
            json!({"$ref": "#/$defs/Tür[1]", "$defs": {"Tür[1]": {"const": 1}}}),
            "1",
            "2",
        ),
        (
            json!({"format": "time"}),
            r#""20:30:00.123456789Z""#,
            r#""20:30:00.0000000000"#,
        ),
        (
            json!({"properties": dates}),
            r#"{"0": "2027-05-03T20:30:00Z"}"#,
            r#"{"0": "2027-05-03T20:30:00.0000000000"#,
        ),
    ] {
        let prepared = process.prepare_schema(&schema.to_string()).unwrap();
        compile_schema(&mut process, prepared.json.parse().unwrap()).unwrap();
        let actual =
            [valid_prefix, invalid_prefix].map(|prefix| process.start_answer(prefix).unwrap());
        assert_eq!(actual, [true, false], "{schema}");
        process.load_validator(&schema.to_string()).unwrap();
        assert_eq!(process.find_violation(valid_prefix).unwrap(), None);
    }
}
