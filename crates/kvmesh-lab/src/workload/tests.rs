use kvmesh_engine::stand_in::{StandInConfig, load_model};

use super::*;

const HEADER: &str = r#"{"type":"scenario","name":"test","nodes":2,"topology":"flat","link_mbps":[2,8],"loss":0,"flash_mb":48,"duration_s":9,"seed":1}
{"type":"text","id":"a","tokens":10}
{"type":"text","id":"b","tokens":8,"base":"a","base_tokens":3}
"#;

fn parse_records(records: &str) -> anyhow::Result<Workload> {
    parse_workload(format!("{HEADER}{records}").as_bytes())
}

fn parse_prompts(records: &str) -> Vec<PromptEvent> {
    let events = parse_records(records).unwrap().events.into_iter();
    let select_prompt = |event: WorkloadEvent| match event.kind {
        EventKind::Prompt(prompt) => Some(prompt),
        _ => None,
    };
    events.filter_map(select_prompt).collect()
}

#[test]
fn every_word_of_concatenated_instructions_is_a_stable_token() {
    let prompts = parse_prompts(
        r#"{"type":"prompt","at_s":0,"node":0,"instructions":["a","b"],"private_tokens":5,"user_tokens":4,"max_tokens":2}"#,
    );
    let prompt = &prompts[0];
    let words: Vec<&str> = prompt.system_text.split_whitespace().collect();
    assert_eq!(words.len(), 23);
    assert_eq!(words[..3], words[10..13]);
    assert_ne!(words[3], words[13]);
    let tokenizer = load_model(StandInConfig::default()).tokenizer;
    let count_tokens = |text| tokenizer.encode_template(text).unwrap().len();
    assert_eq!(
        count_tokens(&prompt.system_text[..prompt.instruction_bytes]) - count_tokens(""),
        18
    );
}

#[test]
fn instructions_are_marked_unless_they_are_published_at_that_time() {
    let prompts = parse_prompts(
        r#"{"type":"prompt","at_s":0,"node":0,"instructions":["a"],"user_tokens":4,"max_tokens":2}
{"type":"publish","at_s":1,"node":0,"name":"house","instructions":["a"]}
{"type":"prompt","at_s":2,"node":0,"instructions":["a"],"user_tokens":4,"max_tokens":2}
{"type":"prompt","at_s":2,"node":0,"instructions":["a","b"],"user_tokens":4,"max_tokens":2}
{"type":"publish","at_s":3,"node":0,"name":"house","instructions":["b"]}
{"type":"prompt","at_s":4,"node":0,"instructions":["a"],"user_tokens":4,"max_tokens":2}
{"type":"prompt","at_s":4,"node":0,"instructions":[],"user_tokens":4,"max_tokens":2}"#,
    );
    let marks: Vec<bool> = prompts.iter().map(|prompt| prompt.is_marked).collect();
    assert_eq!(marks, [true, false, true, true, false]);
    assert_ne!(prompts[0].user_text, prompts[1].user_text);
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let cases = [
        ("{", "EOF"),
        (r#"{"type":"song"}"#, "unknown variant `song`"),
        (
            r#"{"type":"text","id":"c","tokens":1,"color":1}"#,
            "unknown field `color`",
        ),
        (r#"{"type":"text","id":"c","tokens":-1}"#, "invalid value"),
        (
            r#"{"type":"text","id":"c","tokens":99999999999}"#,
            "tokens is 99999999999",
        ),
        (
            r#"{"type":"text","id":"a","tokens":1}"#,
            "duplicate text id `a`",
        ),
        (
            r#"{"type":"text","id":"c","tokens":20,"base":"a","base_tokens":11}"#,
            "base_tokens is 11",
        ),
        (
            r#"{"type":"publish","at_s":0,"node":0,"name":"n","instructions":["z"]}"#,
            "unknown text id `z`",
        ),
        (
            r#"{"type":"fault","at_s":0,"action":"kill","nodes":[2]}"#,
            "node is 2",
        ),
        (
            r#"{"type":"fault","at_s":0,"action":"melt","nodes":[0]}"#,
            "unknown action `melt`",
        ),
        (
            r#"{"type":"fault","at_s":0,"action":"wipe","nodes":[0]}"#,
            "node 0 is running",
        ),
        (
            r#"{"type":"fault","at_s":0,"action":"degrade","nodes":[0]}"#,
            "missing field `mbps`",
        ),
        (
            r#"{"type":"fault","at_s":0,"action":"heal","nodes":[0]}"#,
            "takes no `nodes`",
        ),
        (
            r#"{"type":"fault","at_s":1e300,"action":"heal"}"#,
            "at_s is",
        ),
    ];
    for (record, expected_cause) in cases {
        let message = format!("{:#}", parse_records(record).unwrap_err());
        assert!(
            message.starts_with("line 4: ") && message.contains(expected_cause),
            "{message}"
        );
    }
}

#[test]
fn events_out_of_order_are_rejected() {
    let records = r#"{"type":"fault","at_s":2,"action":"heal"}
{"type":"fault","at_s":1,"action":"heal"}"#;
    let message = format!("{:#}", parse_records(records).unwrap_err());
    assert!(
        message.starts_with("line 5: at_s is 1, expected 2"),
        "{message}"
    );
}

#[test]
fn instructions_are_refused_above_the_context_before_they_are_concatenated() {
    let publish_texts = |text_count: usize| {
        let instructions = vec![r#""b""#; text_count].join(",");
        parse_records(&format!(
            r#"{{"type":"publish","at_s":0,"node":0,"name":"n","instructions":[{instructions}]}}"#
        ))
    };
    assert!(publish_texts(1024).is_ok());
    let error = publish_texts(1025).err().unwrap();
    assert!(format!("{error:#}").contains("`instructions` is 8200"));
}
