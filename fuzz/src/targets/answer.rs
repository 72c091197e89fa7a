//! A model's output through the stop-sequence and tool-call parsers.

use kvmesh::answer::{AnswerEvent, TextAssembler, ToolCallParser};

/// `input` is a line of stop sequences separated by commas, and the output. The result must not
/// depend on token boundaries.
pub fn check_answer_text(input: &[u8]) {
    let mut parts = input.splitn(2, |byte| *byte == b'\n');
    let first_line = String::from_utf8_lossy(parts.next().unwrap_or_default());
    let stop_sequences: Vec<String> = first_line
        .split(',')
        .filter(|text| !text.is_empty())
        .take(32)
        .map(Into::into)
        .collect();
    let output = parts.next().unwrap_or_default();
    let parse = |token_bytes, tool_names: &[&str]| {
        parse_output(output, token_bytes, &stop_sequences, tool_names)
    };

    let events = parse(usize::MAX, &[]);
    let text = match events.as_deref() {
        Some([]) => "",
        Some([AnswerEvent::Text(text)]) => text,
        _ => panic!("without tools, the events are {events:?}"),
    };
    if let Ok(output) = str::from_utf8(output) {
        let rest = output
            .strip_prefix(text)
            .expect("without tools, the text is a prefix of the output");
        assert!(
            !stop_sequences
                .iter()
                .any(|sequence| text.contains(sequence))
        );
        assert!(
            rest.is_empty()
                || stop_sequences
                    .iter()
                    .any(|sequence| rest.starts_with(sequence))
        );
    }
    let events_with_tools = parse(usize::MAX, &["light"]);
    for token_bytes in [1, 2, 5] {
        assert_eq!(parse(token_bytes, &[]), events, "token_bytes {token_bytes}");
        assert_eq!(
            parse(token_bytes, &["light"]),
            events_with_tools,
            "token_bytes {token_bytes}"
        );
    }
}

/// Returns the events with adjacent texts joined, or `None` for an invalid call.
fn parse_output(
    output: &[u8],
    token_bytes: usize,
    stop_sequences: &[String],
    tool_names: &[&str],
) -> Option<Vec<AnswerEvent>> {
    let mut assembler = TextAssembler::new(stop_sequences.to_vec());
    let mut parser = ToolCallParser::new(tool_names.iter().copied().map(Into::into).collect());
    let mut events = Vec::new();
    for token in output.chunks(token_bytes) {
        events.extend(parser.push_text(&assembler.push_bytes(token)).ok()?);
        if assembler.is_stopped() {
            break;
        }
    }
    events.extend(parser.push_text(&assembler.take_remainder()).ok()?);
    events.extend(parser.take_remainder(assembler.is_stopped()).ok()?);
    events.dedup_by(|next, previous| match (previous, next) {
        (AnswerEvent::Text(previous), AnswerEvent::Text(next)) => {
            previous.push_str(next);
            true
        }
        _ => false,
    });
    Some(events)
}
