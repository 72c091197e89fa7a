//! The grammar allows every spelling of a valid value, and the validator refuses the invalid ones.

mod scripted_model;

use kvmesh_engine::OutputFormat;
use kvmesh_schema::{Grammar, SchemaProcess};
use scripted_model::generate_answer;
use serde_json::{Value, json};

#[track_caller]
fn check_agreement(field_schema: Value, valid_value: &str, invalid_value: &str) {
    // A property's name is not a keyword.
    let schema = json!({"properties": {"enum": field_schema}});
    let texts = [valid_value, invalid_value].map(|value| format!(r#"{{"enum": {value}}}"#));
    assert!(can_generate(&schema, &texts[0], 1), "grammar of {schema}");
    let mut process = SchemaProcess::default();
    process.load_validator(&schema.to_string()).unwrap();
    let violations = texts.map(|text| process.find_violation(&text).unwrap());
    assert!(
        matches!(violations, [None, Some(_)]),
        "{schema}: {violations:?}"
    );
}

/// Returns whether the grammar leaves `text` unchanged, with tokens of `token_bytes`.
fn can_generate(schema: &Value, text: &str, token_bytes: usize) -> bool {
    let format = OutputFormat::JsonSchema(schema.clone());
    generate_answer(&format, &[], &[text], token_bytes).is_ok_and(|answer| answer == text)
}

/// Returns whether a client gets `text` if the model prefers it.
fn is_returned(schema: &Value, text: &str, token_bytes: usize) -> bool {
    let mut process = SchemaProcess::default();
    process.load_validator(&schema.to_string()).unwrap();
    can_generate(schema, text, token_bytes) && process.find_violation(text).unwrap().is_none()
}

#[test]
fn patterns_have_one_meaning() {
    for (pattern, valid_text, invalid_text) in [
        (r"^[\w-\.]+@([\w-]+\.)+[\w-]{2,4}$", "a.b@example.com", "a"),
        (r"^(?!x)[\w-.]+$", "a-b", "a b"),
        (r"^[^]]+$", "ab", "a]"),
        (r"^[[:alpha:]]+$", "ab", "a1"),
        (r"^[^\s[\]]{1,20}$", "kitchen", "a b"),
        (r"(?s)^.+$", "a\nb", ""),
    ] {
        check_agreement(
            json!({"pattern": pattern}),
            &json!(valid_text).to_string(),
            &json!(invalid_text).to_string(),
        );
    }
    let schema = json!({"patternProperties": {r"^[\w-.]+$": {}}, "additionalProperties": false});
    check_agreement(schema, r#"{"a-b": 1}"#, r#"{"é": 1}"#);
}

#[test]
fn counted_unicode_class_fits_the_memory_limit() {
    let mut process = SchemaProcess::default();
    let schema = json!({"pattern": r"^[\p{L}\p{N}\p{P} ]{1,16000}$"});
    process.load_validator(&schema.to_string()).unwrap();
    let text = json!("word ".repeat(3000)).to_string();
    assert_eq!(process.find_violation(&text).unwrap(), None);
    check_agreement(
        json!({"pattern": r"^\p{Lu}[\p{L} ]{1,255}$"}),
        r#""Öz""#,
        r#""öz""#,
    );
}

#[test]
fn long_number_beside_its_bound_is_compared_exactly() {
    check_agreement(
        json!({"maximum": 1}),
        "0.999999999999999995",
        "1.00000000000000001",
    );
    check_agreement(
        json!({"minimum": 1}),
        "1.00000000000000001",
        "0.999999999999999995",
    );
    check_agreement(
        json!({"minimum": -0.1}),
        "-0.099999999999999999999",
        "-0.100000000000000000001",
    );
}

#[test]
fn one_of_needs_exactly_one_branch() {
    let schema = json!({"oneOf": [{"type": "integer"}, {"type": "number"}]});
    check_agreement(schema.clone(), "1.5", "1");
    check_agreement(schema, "1.5", "null");
}

#[test]
fn empty_negation_allows_nothing() {
    check_agreement(json!({"anyOf": [{"not": {}}, {"const": 1}]}), "1", "2");
}

#[test]
fn string_may_escape_any_character() {
    check_agreement(
        json!({"maxLength": 3}),
        r#""M\u00e1\ud83d\ude00""#,
        r#""M\u00e1la""#,
    );
}

#[test]
fn constants_keys_and_patterns_allow_the_escapes_of_their_characters() {
    let values = json!({"enum": ["Café", "Cafeteria", "€😀", "\\u00e8"]});
    let object = json!({"type": "object", "properties": {"Café": {"const": 1}}, "additionalProperties": false});
    let pattern = json!({"type": "string", "pattern": r"^[^\x00-\x1fé]{1,6}$"});
    for (schema, text, is_valid) in [
        (&values, r#""Caf\u00e9""#, true),
        (&values, r#""Caf\u00e8""#, false),
        (&values, r#""\u20AC\ud83d\ude00""#, true),
        (&values, r#""€\ud83d\ude01""#, false),
        (&values, r#""€\ud83d""#, false),
        (&values, r#""\\u00e8""#, true),
        (&object, r#"{"Caf\u00e9": 1}"#, true),
        (&object, r#"{"Café": \u0031}"#, false),
        (&pattern, r#""M\u00e1l\"ga""#, true),
        (&pattern, r#""M\u00e9""#, false),
        (&pattern, r#""Malaga\u00e1""#, false),
        (
            &json!({"type": "string"}),
            r#""\u0000\u00e1\n\ud83d\ude00""#,
            true,
        ),
    ] {
        for token_bytes in 1..=8 {
            assert_eq!(
                is_returned(schema, text, token_bytes),
                is_valid,
                "{text}, {token_bytes}"
            );
        }
    }
}

#[test]
fn whole_number_among_decimals_may_have_a_decimal_point() {
    for values in [
        json!([-1.0, 0.0, 21.0, 21.5, "off"]),
        json!([-1, 0, 21, 21.5, "off"]),
    ] {
        for valid_value in ["-1.0", "0", "0.0", "21", "21.0", "21.5", r#""off""#] {
            check_agreement(json!({"enum": values}), valid_value, "21.1");
        }
    }
    check_agreement(json!({"type": "number", "const": 2.0}), "2.0", "2.01");
    check_agreement(
        json!({"anyOf": [{"type": "number", "const": 2}, {"const": 2.5}]}),
        "2.0",
        "2.1",
    );
}

#[test]
fn prefix_may_end_only_in_an_escape_that_can_be_completed() {
    let format = OutputFormat::JsonSchema(json!({"const": "Café"}));
    let results = [r#""Caf\u00"#, r#""Caf\u01"#, r#""Café"\"#]
        .map(|prefix| Grammar::new(&format, &[], prefix).is_ok());
    assert_eq!(results, [true, false, false]);
}

#[test]
fn ascii_may_be_escaped_only_within_strings() {
    let string = json!({"type": "string", "maxLength": 4});
    let pattern = json!({"type": "string", "pattern": r"^[^\s=]+$"});
    let values = json!({"enum": ["a/b", "<\"&\">", [" ", 1]]});
    let object = json!({"type": "object", "properties": {"a/b": {"type": "number"}}, "additionalProperties": false});
    for (schema, text, is_valid) in [
        (&string, r#""a\/\/b""#, true),
        (&string, r#""a\\/\/b""#, false),
        (&pattern, r#""a\/b\u0026\u0041\u0022\u005c""#, true),
        (&pattern, r#""a\u003d""#, false),
        (&values, r#""a\/b""#, true),
        (&values, r#""\u003c\"\u0026\u0022\u003E""#, true),
        (&values, r#""a/b\u0022"#, false),
        (&values, r#"[" ", \u0031]"#, false),
        (&object, r#"{"a\/b": 1e+2}"#, true),
        (&object, r#"{"a\/b": 1e\u002b2}"#, false),
    ] {
        for token_bytes in 1..=8 {
            assert_eq!(
                is_returned(schema, text, token_bytes),
                is_valid,
                "{text}, {token_bytes}"
            );
        }
    }
}

#[test]
fn letter_may_be_escaped_only_if_the_model_prefers_that() {
    let format = OutputFormat::JsonSchema(json!({"const": "a"}));
    let scripts = [r#""b""#, r#""\u0061""#, r#""a""#];
    assert_eq!(
        generate_answer(&format, &[], &scripts, 1).unwrap(),
        scripts[2]
    );
    assert_eq!(
        generate_answer(&format, &[], &scripts[1..], 1).unwrap(),
        scripts[1]
    );
}

#[test]
fn whole_number_may_have_a_decimal_point_if_another_subschema_allows_decimals() {
    for schema in [
        json!({"type": "number", "oneOf": [{"const": 21}, {"const": 22}]}),
        json!({"anyOf": [{"const": 21}, {"const": 21.5}]}),
        json!({"anyOf": [{"anyOf": [{"enum": [20, 21]}]}, {"type": "number", "minimum": 21.5}]}),
        json!({"type": ["number", "null"], "enum": [21, null]}),
    ] {
        check_agreement(schema, "21.0", "21.1");
    }
    let schema = json!({"anyOf": [{"type": "integer", "const": 21}, {"const": 0.5}]});
    check_agreement(schema, "21", "22");
}

#[test]
fn repeated_required_name_counts_once() {
    check_agreement(
        json!({"properties": {"a": {}, "b": {}}, "required": ["a", "b", "a"]}),
        r#"{"a": 1, "b": 2}"#,
        r#"{"a": 1}"#,
    );
}

#[test]
fn constrained_number_may_have_an_exponent_if_its_value_fits() {
    let positive = json!({"type": "number", "minimum": 0});
    let fraction = json!({"type": "number", "minimum": 0, "maximum": 1});
    let values = json!({"enum": [1e-5, 0.001, 1]});
    let integer = json!({"type": "integer", "maximum": 5000});
    for (schema, valid_value, invalid_value) in [
        (&positive, "1.5e-3", "-1.5e-3"),
        (&positive, "6.02E+23", "6.e2"),
        (&positive, "1e-300", "1e"),
        (&positive, "2e5", "2e5e1"),
        (&fraction, "1e-05", "1e05"),
        (&fraction, "0.1e1", "0.1e1.5"),
        (&values, "1e-05", "1e-04"),
        (&integer, "2e3", "2e4"),
        (&integer, "20e-1", "2e-1"),
        (&json!({"type": "number"}), "1e5", "1e5e1"),
        (&json!({"enum": ["1,", "10,"]}), r#""1,""#, r#""1e1,""#),
    ] {
        check_agreement(schema.clone(), valid_value, invalid_value);
        let list = json!({"type": "array", "items": schema, "maxItems": 2});
        for (value, is_valid) in [(valid_value, true), (invalid_value, false)] {
            let text = format!("[{value}, {value}]");
            assert_eq!(is_returned(&list, &text, 1), is_valid, "{text}");
        }
    }
}

#[test]
fn multiple_has_a_spelling_as_a_constant_and_as_a_bound() {
    for schema in [
        json!({"type": "number", "multipleOf": 0.25, "enum": [0.25, 0.5, 1]}),
        json!({"multipleOf": 0.25, "anyOf": [{"const": 0.25}, {"const": 0.5}]}),
    ] {
        check_agreement(schema, "0.5", "0.75");
    }
    let schema = json!({"type": "number", "multipleOf": 0.25, "minimum": -0.5, "maximum": 21.5});
    check_agreement(schema.clone(), "-0.50", "-0.75");
    check_agreement(schema, "21.50", "21.75");
    let schema = json!({"type": "number", "multipleOf": 0.125, "minimum": 0.1, "maximum": 0.25});
    check_agreement(schema.clone(), "0.250", "0.375");
    check_agreement(schema, "0.125", "0");
}

#[test]
fn long_integer_is_valid_beside_the_multiple_of_another_value() {
    for level in [json!({"enum": [0.5, 1]}), json!({"multipleOf": 0.5})] {
        check_agreement(
            json!({"properties": {"level": level, "parcel": {"type": "integer"}}}),
            r#"{"level": 1, "parcel": 9400111899223197428490}"#,
            r#"{"level": 1.2, "parcel": 9400111899223197428490}"#,
        );
    }
}

#[test]
fn object_allows_the_properties_of_its_conditional_subschemas() {
    let extension = json!({"properties": {"b": {"type": "integer"}}, "required": ["b"]});
    for conditions in [
        json!({"if": {"required": ["a"]}, "then": extension}),
        json!({"if": {"required": ["z"]}, "else": {"allOf": [extension]}}),
        json!({"allOf": [{"if": {"required": ["a"]}, "then": extension}]}),
        json!({"dependentSchemas": {"a": extension}}),
        json!({"dependencies": {"a": extension}}),
        json!({"dependentRequired": {"a": ["b"]}}),
    ] {
        let mut schema = conditions;
        schema["properties"] = json!({"a": {"type": "integer"}});
        check_agreement(schema, r#"{"a": 1, "b": 2}"#, r#"{"a": "x", "b": 2}"#);
    }
    check_agreement(
        json!({"properties": {"c": {"properties": {"a": {"type": "integer"}}}}, "if": true, "then": {"properties": {"c": extension}}}),
        r#"{"c": {"a": 1, "b": 2}}"#,
        r#"{"c": {"a": "x", "b": 2}}"#,
    );
}

#[test]
fn mantissa_may_exceed_the_bounds_of_its_number() {
    let schema = json!({"type": "number", "minimum": 0, "maximum": 1});
    check_agreement(schema, "1.5e-3", "1.5");
}

#[test]
fn fraction_may_have_or_omit_trailing_zeros() {
    let positive = json!({"type": "number", "exclusiveMinimum": 0});
    let signed = json!({"type": "number", "minimum": -1, "maximum": 0.25});
    let cents = json!({"type": "number", "multipleOf": 0.01});
    let values = json!({"enum": [0.5, 0.55]});
    for (schema, valid_value, invalid_value) in [
        (&positive, "0.90", "0.00"),
        (&positive, "0.90e1", "0."),
        (&signed, "-0.50", "-1.01"),
        (&signed, "0.2500", "0.2501"),
        (&cents, "19.9", "19.901"),
        (&cents, "19.900", "19.9001"),
        (&cents, "1.99e1", "1.99e-1"),
        (&values, "0.50", "0.505"),
        (&json!({"type": "integer", "maximum": 5}), "5", "50"),
    ] {
        let list = json!({"type": "array", "items": schema, "maxItems": 2});
        for (value, is_valid) in [(valid_value, true), (invalid_value, false)] {
            let text = format!("[{value}, {value}]");
            assert_eq!(is_returned(&list, &text, 1), is_valid, "{text}");
        }
        check_agreement(schema.clone(), valid_value, invalid_value);
    }
}

#[test]
fn every_multiple_has_its_shortest_spelling() {
    let step = json!({"type": "number", "multipleOf": 0.25});
    for (constraint, valid_value, invalid_value) in [
        (json!({"enum": [0.25, 0.5, 0.75]}), "0.5", "1"),
        (json!({"minimum": 0, "maximum": 0.5}), "0.5", "0.3"),
        (json!({"exclusiveMinimum": 0}), "0.5", "0.6"),
        (json!({"minimum": -2}), "-0.5", "-0.6"),
        (json!({"enum": [0.5, 1]}), "1.0", "1.25"),
        (
            json!({"anyOf": [{"const": 0.5}, {"minimum": 16}]}),
            "21.5",
            "21.3",
        ),
    ] {
        check_agreement(
            json!({"allOf": [step, constraint]}),
            valid_value,
            invalid_value,
        );
    }
    let price = json!({"type": "number", "exclusiveMinimum": 0, "multipleOf": 0.001});
    for valid_value in ["0.5", "0.50", "0.25", "0.125", "2", "2.0"] {
        check_agreement(price.clone(), valid_value, "0.1255");
    }
}

#[test]
fn condition_does_not_open_a_nested_object() {
    let closed = json!({"properties": {"a": {}}, "additionalProperties": false});
    let schema = json!({"properties": {"c": {"properties": {"a": {}}}}, "if": false, "then": {"properties": {"c": closed}}});
    assert!(can_generate(&schema, r#"{"c": {"a": 1}}"#, 1));
    assert!(!can_generate(&schema, r#"{"c": {"z": 1}}"#, 1));
}

#[test]
fn exponent_is_refused_if_a_double_would_round_the_value() {
    check_agreement(
        json!({"type": "integer", "maximum": 9e18}),
        "120e-1",
        "121e-1",
    );
    let schema = json!({"type": "array", "items": {"type": "integer"}, "maxItems": 1});
    assert!(!is_returned(&schema, "[12345678901234567891e-1]", 1));
}

#[test]
fn step_compiles_even_if_ten_times_its_size_does_not() {
    check_agreement(json!({"multipleOf": 0.023}), "0.046", "0.047");
    check_agreement(json!({"multipleOf": 0.00003}), "0.0003", "0.00031");
}
