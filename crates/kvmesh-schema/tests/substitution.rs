//! The grammar never turns what the model prefers into another value, however that is tokenized.

mod scripted_model;

use kvmesh_core::Token;
use kvmesh_engine::{EngineError, OutputFormat, ToolSchema};
use kvmesh_schema::{Grammar, SchemaProcess, TokenSampler};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use scripted_model::generate_answer;
use serde_json::{Map, Value, json};

const MAX_TOKEN_BYTES: usize = 7;

/// `expected` has the answer, or a part of the error's message.
#[track_caller]
fn check_answer(
    format: &OutputFormat,
    tools: &[ToolSchema],
    scripts: &[&str],
    expected: Result<&str, &str>,
) {
    for token_bytes in 1..=MAX_TOKEN_BYTES {
        let actual = generate_answer(format, tools, scripts, token_bytes);
        let is_expected = match (&actual, expected) {
            (Ok(answer), Ok(expected_answer)) => answer == expected_answer,
            (Err(EngineError::InvalidRequest(message)), Err(part)) => message.contains(part),
            _ => false,
        };
        assert!(is_expected, "{scripts:?}, {token_bytes}: {actual:?}");
    }
}

#[track_caller]
fn check_json(schema: &Value, scripts: &[&str], expected: Result<&str, &str>) {
    check_answer(
        &OutputFormat::JsonSchema(schema.clone()),
        &[],
        scripts,
        expected,
    );
}

fn create_schema(field: Value) -> Value {
    json!({"type": "object", "properties": {"a": field}, "required": ["a"]})
}

fn create_tool(name: &str, is_strict: bool) -> ToolSchema {
    ToolSchema {
        name: name.into(),
        parameters: create_schema(json!({"enum": ["oven", "lamp"]})),
        is_strict,
        is_named: false,
    }
}

fn format_call(name: &str, arguments: &str) -> String {
    format!("<tool_call>{{\"name\": \"{name}\", \"arguments\": {arguments}}}</tool_call>")
}

#[test]
fn value_outside_its_schema_reaches_the_validator_unchanged() {
    let light = json!({"properties": {"kind": {"const": "light"}, "level": {"type": "integer"}}});
    let lock = json!({"properties": {"kind": {"const": "lock"}, "code": {"type": "string"}}});
    for (field, preferred, substitute) in [
        (
            json!({"enum": [{"x": true}]}),
            r#"{"x": false}"#,
            r#"{"x": true}"#,
        ),
        (
            json!({"oneOf": [light, lock]}),
            r#"{"kind": "lock", "level": 1}"#,
            r#"{"kind": "lock", "code": "1"}"#,
        ),
        (
            json!({"oneOf": [light, lock]}),
            r#"{"level": 1, "kind": "lock"}"#,
            r#"{"level": 1, "kind": "light"}"#,
        ),
        (json!({"type": "number", "minimum": 16}), "5", "50"),
        (json!({"type": "integer", "maximum": 1000}), "1500", "150"),
        (json!({"type": "integer", "minimum": 0}), "-5", "5"),
        (json!({"type": "integer"}), "21.5", "21"),
        (json!({"type": "number", "maximum": 1}), "1.5e-3", "1"),
        (json!({"multipleOf": 0.5}), "19.25", "19"),
        (json!({"enum": [1, 2]}), "12", "1"),
        (json!({"pattern": "^[0-9]+$"}), r#""0171 555""#, r#""0171""#),
        (json!({"maxLength": 2}), r#""do not""#, r#""do""#),
        (json!({"minLength": 3}), r#""K7""#, r#""K70""#),
        (
            json!({"format": "date"}),
            r#""2027-02-29""#,
            r#""2027-02-28""#,
        ),
        (json!({"format": "time"}), r#""07:30""#, r#""07:30:00Z""#),
        (json!({"type": "string"}), "null", r#""2022-12-31""#),
        (json!({"enum": ["x"], "nullable": true}), "null", r#""x""#),
        (json!({"type": "array", "maxItems": 1}), "[1, 2]", "[1]"),
        (json!({"type": "array", "minItems": 2}), "[1]", "[1, 1]"),
        (
            json!({"prefixItems": [{}], "items": false}),
            "[1, 2]",
            "[1]",
        ),
        (json!({"properties": {}}), r#"{"hue": 30}"#, "{}"),
        (json!({"maxProperties": 0}), r#"{"hue": 30}"#, "{}"),
        (
            json!({"patternProperties": {"^h$": {}}, "additionalProperties": false}),
            r#"{"hue": 30}"#,
            r#"{"h": 30}"#,
        ),
    ] {
        let [preferred, substitute] =
            [preferred, substitute].map(|value| format!(r#"{{"a": {value}}}"#));
        check_json(
            &create_schema(field),
            &[&preferred, &substitute],
            Ok(&preferred),
        );
    }
}

#[test]
fn invalid_syntax_within_a_value_is_an_error() {
    for (preferred, substitute) in [
        ("0171", "0"),
        ("5 * 60", "5 "),
        ("1/2", "1"),
        ("11.7 million", "11.7 "),
        ("7:30", "7"),
        ("1_000", "1"),
        ("1,500", "1"),
        ("5.", "5.5"),
        (".5", "5"),
        ("", "0"),
        (r#""say "no"""#, r#""say ""#),
        (r#""C:\data""#, r#""C:\\data""#),
        (r#""\ud83d""#, r#""\ud83d\ude00""#),
    ] {
        let scripts = [preferred, substitute].map(|value| format!(r#"{{"a": {value}}}"#));
        let scripts = scripts.each_ref().map(String::as_str);
        check_json(&create_schema(json!({})), &scripts, Err(r#"at "/a"#));
        check_answer(&OutputFormat::Json, &[], &scripts, Err("JSON's syntax"));
        let calls = scripts.map(|arguments| format_call("turn_on", arguments));
        let tools = [create_tool("turn_on", false)];
        check_answer(
            &OutputFormat::Text,
            &tools,
            &[&calls[0], &calls[1]],
            Err(r#"at "/arguments/a"#),
        );
    }
    check_json(&json!({"type": "integer"}), &["1,500", "1"], Err("1,"));
    check_json(
        &json!({"type": "string"}),
        &[r#""do not"#, r#""do not""#],
        Err("do not"),
    );
    check_json(
        &json!({}),
        &[r#"{"a": 1, "a": 2}"#, r#"{"a": 1, "ab": 2}"#],
        Err("distinct"),
    );
}

#[test]
fn line_break_in_a_string_is_escaped() {
    let scripts = ["{\"a\": \"do\n\tnot\"}", r#"{"a": "do"}"#];
    check_answer(
        &OutputFormat::Json,
        &[],
        &scripts,
        Ok(r#"{"a": "do\n\tnot"}"#),
    );
}

#[test]
fn answer_has_one_line() {
    let scripts = ["\n{\n  \"a\" :[ 1,2 ],\n  \"b\": \" x: y \"\n}\n"];
    check_answer(
        &OutputFormat::Json,
        &[],
        &scripts,
        Ok(r#"{"a": [1, 2], "b": " x: y "}"#),
    );
}

#[test]
fn trailing_comma_is_omitted_and_adds_no_member() {
    let scripts = [r#"{"a": [1, "x,",], }"#, r#"{"a": [1, "x,",2], "b": 3}"#];
    check_answer(
        &OutputFormat::Json,
        &[],
        &scripts,
        Ok(r#"{"a": [1, "x,"]}"#),
    );
}

#[test]
fn keys_come_in_any_order_and_each_once() {
    let schema = json!({"properties": {"age": {}, "city": {}, "name": {}}});
    let object = r#"{"name": "Mara", "city": "Porto", "age": 34}"#;
    check_json(&schema, &[object], Ok(object));
    let scripts = [
        r#"{"age": 34, "age": 35}"#,
        r#"{"age": 34, "city": "Porto"}"#,
    ];
    check_json(&schema, &scripts, Err("keys are distinct"));
}

#[test]
fn refused_delimiter_does_not_prolong_a_value() {
    let two_keys = json!({"properties": {"a": {}, "b": {}, "c": {}}, "required": ["a", "b"]});
    let one_key = create_schema(json!({}));
    for (schema, scripts) in [
        (
            &two_keys,
            [
                r#"{"a": 34}"#,
                r#"{"a": 340, "b": 1}"#,
                r#"{"a": 34, "b": 1}"#,
            ],
        ),
        (
            &two_keys,
            [
                r#"{"a": "Mara."}"#,
                r#"{"a": "Mara. 34", "b": 1}"#,
                r#"{"a": "Mara.", "b": 1}"#,
            ],
        ),
        (
            &two_keys,
            [
                r#"{"a": 34}"#,
                r#"{"a": 34, "c": 1, "b": 1}"#,
                r#"{"a": 34, "b": 1}"#,
            ],
        ),
        (
            &one_key,
            [
                r#"{"a": "Mara", "b": 1}"#,
                r#"{"a": "Mara, 34"}"#,
                r#"{"a": "Mara"}"#,
            ],
        ),
        (&one_key, [r#"{"a": 34"#, r#"{"a": 340}"#, r#"{"a": 34}"#]),
    ] {
        check_json(schema, &scripts, Ok(scripts[2]));
    }
    let scripts = [
        r#"{"a": 34,"b": 1}"#,
        r#"{"a": 340}"#,
        r#"{"a": 34,}"#,
        r#"{"a": 34}"#,
    ];
    check_json(&one_key, &scripts, Ok(scripts[3]));
}

#[test]
fn openings_required_keys_and_constants_are_choices() {
    for (field, preferred, expected) in [
        (
            json!({"enum": ["oven", "lamp"]}),
            r#""garage""#,
            r#""lamp""#,
        ),
        (json!({"type": "integer"}), r#""34""#, "34"),
        (json!({"type": "string"}), "0171", r#""0171""#),
        (json!({"items": {}}), r#""milk""#, r#"["milk"]"#),
        (
            json!({"additionalProperties": true, "required": ["id"]}),
            r#"{"x": 1}"#,
            r#"{"x": 1, "id": 2}"#,
        ),
    ] {
        let [preferred, expected] =
            [preferred, expected].map(|value| format!(r#"{{"a": {value}}}"#));
        check_json(
            &create_schema(field),
            &[&preferred, &expected],
            Ok(&expected),
        );
    }
}

#[test]
fn quoted_number_keeps_its_value_or_reaches_the_validator() {
    for (preferred, substitute, expected) in [
        (r#""2022""#, "2020", "2022"),
        (r#""-1.5e3""#, "1", "-1.5e3"),
        (r#""1,250 euros""#, "1", r#""1,250 euros""#),
        (r#""07:30""#, "7.3", r#""07:30""#),
        (r#""twenty""#, "2", r#""twenty""#),
        (r#""007""#, "7", r#""007""#),
        (r#""""#, "0", r#""""#),
    ] {
        let [preferred, substitute, expected] =
            [preferred, substitute, expected].map(|value| format!(r#"{{"a": [1, {value}]}}"#));
        for item in [json!({"type": "number"}), json!({"enum": [1, 2]})] {
            let schema = create_schema(json!({"items": item}));
            check_json(&schema, &[&preferred, &substitute], Ok(&expected));
        }
    }
    let format = OutputFormat::JsonSchema(create_schema(json!({"type": "number"})));
    assert!(Grammar::new(&format, &[], r#"{"a": "1""#).is_err());
}

#[test]
fn undeclared_argument_never_becomes_an_optional_one() {
    let tools = [ToolSchema {
        name: "dim".into(),
        parameters: json!({"properties": {"room": {}, "level": {}}, "required": ["room"]}),
        is_strict: true,
        is_named: false,
    }];
    let check_call = |arguments: &[&str], expected: &str| {
        let calls = Vec::from_iter(arguments.iter().map(|json| format_call("dim", json)));
        let scripts = Vec::from_iter(calls.iter().map(String::as_str));
        let expected = format_call("dim", expected);
        check_answer(&OutputFormat::ToolCalls, &tools, &scripts, Ok(&expected));
    };
    let preferred = r#"{"room": 1, "hue": 2}"#;
    check_call(&[preferred, r#"{"room": 1, "level": 2}"#], preferred);
    let preferred = r#"{"hue": 2}"#;
    check_call(
        &[preferred, r#"{"level": 2, "room": 1}"#, r#"{"room": 1}"#],
        preferred,
    );
}

#[test]
fn no_tool_constrains_the_name_or_the_arguments_of_a_call() {
    let [lenient, strict] = [false, true].map(|is_strict| create_tool("turn_on", is_strict));
    let mixed_tools = [strict.clone(), create_tool("dim", false)];
    let valid_call = format_call("turn_on", r#"{"a": "oven"}"#);
    for (name, arguments) in [
        ("turn_off", r#"{"a": "oven"}"#),
        ("turn_on", r#"{"a": "garage"}"#),
        ("turn_on", r#"{"b": 1, "a": "oven"}"#),
        ("turn_on", "{}"),
    ] {
        let call = format_call(name, arguments);
        let scripts = [&call[..], &valid_call];
        for format in [OutputFormat::Text, OutputFormat::Json] {
            check_answer(&format, std::slice::from_ref(&lenient), &scripts, Ok(&call));
        }
        for format in [OutputFormat::Text, OutputFormat::ToolCalls] {
            check_answer(&format, std::slice::from_ref(&strict), &scripts, Ok(&call));
        }
        check_answer(&OutputFormat::Text, &mixed_tools, &scripts, Ok(&call));
    }
}

#[test]
fn call_of_a_lenient_tool_gets_only_its_braces_corrected() {
    let tools = [create_tool("turn_on", false)];
    let call = format_call("turn_on", r#"{"a": [1]}"#);
    let surplus_brace = call.replace("}<", "}}<");
    check_answer(
        &OutputFormat::Text,
        &tools,
        &[&surplus_brace, &call],
        Ok(&call),
    );
    let missing_brace = call.replace("}<", "<");
    check_answer(
        &OutputFormat::Text,
        &tools,
        &[&missing_brace, &call],
        Ok(&call),
    );
    for arguments in [r#"{"a": None}"#, r#"{a: 1}"#, r#"{"a": [] "b": 1}"#] {
        let scripts = [&format_call("turn_on", arguments)[..], &call];
        check_answer(&OutputFormat::Text, &tools, &scripts, Err("JSON's syntax"));
    }
}

#[test]
fn call_is_forced_only_if_it_is_required() {
    let tools = [create_tool("turn_on", true)];
    let call = format_call("turn_on", r#"{"a": "oven"}"#);
    let scripts = ["<tool_call> is a tag: a, b.", &call];
    check_answer(&OutputFormat::Text, &tools, &scripts, Err("a call's tag"));
    let mention = "This <tool_call> is a tag: a, b.";
    check_answer(&OutputFormat::Text, &tools, &[mention, &call], Ok(mention));
    check_answer(&OutputFormat::Json, &tools, &["No.", &call, "{}"], Ok("{}"));
    check_answer(&OutputFormat::ToolCalls, &tools, &["No.", &call], Ok(&call));
    let scripts = [&format!("{call}Done.")[..], &call.repeat(2)];
    check_answer(&OutputFormat::ToolCalls, &tools, &scripts, Ok(&call));
}

/// Returns a schema and a value that fits it, with its keys in another order.
fn create_random_pair(rng: &mut StdRng, depth: usize) -> (Value, Value) {
    let text = *["", "Küche", "a\"b\\", "😀\n", "</tool_call>", "1,5"]
        .choose(rng)
        .unwrap();
    let number = *[0.0, -1.5e-7, 21.5, 6.02e23].choose(rng).unwrap();
    let kind = rng.random_range(0..if depth == 0 { 5 } else { 11 });
    let mut create_child = || create_random_pair(rng, depth.saturating_sub(1));
    match kind {
        0 => (json!({"type": "string", "maxLength": 20}), json!(text)),
        1 => (json!({"enum": [text, "Küchen", 1]}), json!(text)),
        2 => (json!({"type": "number", "maximum": number}), json!(number)),
        3 => (json!({"type": "boolean", "nullable": true}), Value::Null),
        4 => (
            json!({"const": {text: [true, number]}}),
            json!({text: [true, number]}),
        ),
        5 => {
            let (schema, value) = create_child();
            (json!({"items": schema}), json!([value, value]))
        }
        6 => {
            let ((schema, value), (other_schema, _)) = (create_child(), create_child());
            (json!({"anyOf": [other_schema, schema]}), value)
        }
        7 => {
            let (schema, value) = create_child();
            let operands = json!([{"properties": {"x": schema}}, {"properties": {"y": {}}, "required": ["y"]}]);
            (json!({"allOf": operands}), json!({"y": 1, "x": value}))
        }
        _ => {
            let pairs = ["a", "ab", "ö", text].map(|key| (key.to_owned(), create_child()));
            let properties = Map::from_iter(pairs.clone().map(|(key, (schema, _))| (key, schema)));
            let mut fields = pairs.map(|(key, (_, value))| (key, value));
            fields.shuffle(rng);
            let schema = json!({"properties": properties, "required": [fields[0].0]});
            (
                schema,
                fields.into_iter().take(rng.random_range(1..=4)).collect(),
            )
        }
    }
}

#[test]
fn valid_answer_is_unchanged_in_any_spelling() {
    for seed in 0..150 {
        let (schema, value) = create_random_pair(&mut StdRng::seed_from_u64(seed), 3);
        let escaped = value
            .to_string()
            .replace('ü', r"\u00FC")
            .replace('😀', r"\ud83d\ude00")
            .replace('/', r"\/");
        for text in [format!("{value:#}"), escaped] {
            let format = OutputFormat::JsonSchema(schema.clone());
            let answer =
                generate_answer(&format, &[], &[&text], 1 + seed as usize % MAX_TOKEN_BYTES);
            let actual = answer.map(|answer| answer.parse::<Value>().unwrap());
            assert_eq!(actual.ok(), text.parse().ok(), "seed {seed}: {schema}");
        }
    }
}

/// Prefers delimiters and short values, and ignores the syntax.
struct RandomModel(StdRng);

const RANDOM_WORDS: [&str; 16] = [
    "", "\",", "\"}", "\":", "},", "}}", "],", " \"", "{\"", "1,", "null", "true", "\\u00", "\n ",
    "\"]", "1}",
];

impl TokenSampler for RandomModel {
    fn count_tokens(&self) -> usize {
        256 + RANDOM_WORDS.len() + 1
    }

    fn get_token_bytes(&self, token: Token) -> Option<Vec<u8>> {
        match u8::try_from(token) {
            Ok(byte) => Some(vec![byte]),
            Err(_) => RANDOM_WORDS
                .get(token as usize - 256)
                .map(|word| word.as_bytes().into()),
        }
    }

    fn get_prompt_bytes(&self) -> Vec<u8> {
        RANDOM_WORDS.concat().into()
    }

    fn sample_token(&mut self, candidates: Option<&[Token]>) -> Result<Token, EngineError> {
        Ok(match candidates {
            Some(tokens) => *tokens.choose(&mut self.0).unwrap(),
            None => self.0.random_range(256..self.count_tokens() as Token),
        })
    }
}

#[test]
fn random_model_never_reaches_a_dead_end() {
    let mut process = SchemaProcess::default();
    let mut valid_count = 0;
    'seeds: for seed in 0..2000 {
        let mut model = RandomModel(StdRng::seed_from_u64(seed));
        let (schema, _) = create_random_pair(&mut model.0, 2);
        let format = OutputFormat::JsonSchema(schema.clone());
        let (mut grammar, mut answer) = (Grammar::new(&format, &[], "").unwrap(), Vec::new());
        loop {
            match grammar.select_token(&mut model) {
                Ok(Some((_, text))) => answer.extend(text),
                Ok(None) => break,
                Err(error) => {
                    assert!(
                        !error.to_string().contains("no token"),
                        "seed {seed}: {error}"
                    );
                    continue 'seeds;
                }
            }
        }
        let answer = String::from_utf8_lossy(&answer);
        serde_json::from_str::<serde::de::IgnoredAny>(&answer).unwrap();
        process.load_validator(&schema.to_string()).unwrap();
        valid_count += usize::from(process.find_violation(&answer).unwrap().is_none());
    }
    assert!(valid_count > 50, "{valid_count}");
}

#[test]
fn schema_that_expands_past_the_limit_is_only_validated() {
    let choice = json!({"anyOf": [{"required": ["a"]}, {"required": ["b"]}]});
    let schema = json!({"properties": {"x": {"allOf": vec![choice; 64]}, "y": {"const": "yes"}}});
    let scripts = [r#"{"x": {}, "y": "maybe"}"#, r#"{"x": {}, "y": "yes"}"#];
    check_json(&schema, &scripts, Ok(scripts[1]));
}

#[test]
fn schemas_that_multiply_pass_a_valid_answer() {
    let mut definitions = Value::from_iter((0..18).map(|index| {
        let link = json!({"type": "object", "$ref": format!("#/$defs/{}", index + 1)});
        (
            index.to_string(),
            json!({"properties": {"a": link, "b": link}}),
        )
    }));
    definitions["18"] = json!({});
    let properties = Value::from_iter((0..500).map(|index| (index.to_string(), json!({}))));
    let object = json!({"properties": properties});
    let choice = json!({"anyOf": [{"required": ["a"]}, {"required": ["b"]}]});
    let long_constant = json!({"const": "a".repeat(80_000)});
    for (schema, answer) in [
        (
            json!({"$ref": "#/$defs/0", "$defs": definitions}),
            r#"{"b": "#.repeat(18) + "{}" + &"}".repeat(18),
        ),
        (
            json!({"properties": {"a": long_constant}, "allOf": vec![choice; 10]}),
            r#"{"b": 1}"#.into(),
        ),
        (
            json!({"allOf": [{"additionalProperties": object}, object]}),
            r#"{"7": {"8": 1}}"#.into(),
        ),
    ] {
        check_json(&schema, &[&answer], Ok(&answer));
    }
}

#[test]
fn large_and_recursive_schemas_of_common_generators_guide_the_model() {
    let references =
        Vec::from_iter((0..30).map(|index| json!({"$ref": format!("#/$defs/{index}")})));
    let expression = json!({"type": "object", "properties": {"x": {"oneOf": references}}});
    let definitions =
        Value::from_iter((0..30).map(|index| (index.to_string(), expression.clone())));
    let nest_value = |value| format!("{}{value}{}", r#"{"x": "#.repeat(12), "}".repeat(12));
    let names = Vec::from_iter((0..4000).map(|index| format!("light.{index}")));
    let constants = Vec::from_iter(
        names[..1300]
            .iter()
            .map(|name| json!({"const": name, "title": name})),
    );
    for (schema, preferred, expected) in [
        (
            json!({"anyOf": references, "$defs": definitions}),
            nest_value(r#"{"x": {}, "y": 1}"#),
            nest_value(r#"{"x": {}}"#),
        ),
        (
            json!({"enum": names}),
            r#""lamp""#.into(),
            r#""light.7""#.into(),
        ),
        (
            json!({"oneOf": constants}),
            r#""lamp""#.into(),
            r#""light.7""#.into(),
        ),
    ] {
        let answer = generate_answer(
            &OutputFormat::JsonSchema(schema),
            &[],
            &[&preferred, &expected],
            1,
        );
        assert_eq!(answer.unwrap(), expected);
    }
}
