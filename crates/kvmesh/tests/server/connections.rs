//! How a request ends when its server or its client leaves.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;

use kvmesh_core::trace::Event;
use rustix::process::Signal;
use serde_json::json;

use crate::common::TIMEOUT;
use crate::harness::{CHAT_PATH, TestBox, wait_until};

/// An answer takes longer than `TIMEOUT`.
fn start_slow_box() -> TestBox {
    TestBox::start_with(|test_box| test_box.get_stand_in().decode_time_s = Some(1.0))
}

/// Uses HTTP/1.0, as nginx does by default. A plain close is then a valid end of the response.
fn send_chat(test_box: &TestBox, path: &str, is_streamed: bool, suffix: &str) -> TcpStream {
    let body = json!({"messages": [{"role": "user", "content": "Hello"}], "stream": is_streamed});
    let body_bytes = body.to_string().len();
    let request =
        format!("POST {path} HTTP/1.0\r\nContent-Length: {body_bytes}\r\n\r\n{body}{suffix}");
    let mut stream = TcpStream::connect(test_box.url.trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(request.as_bytes()).unwrap();
    wait_until("the answer has begun", || {
        (test_box.get_json("/status")["node"]["prompt_count"] == 1).then_some(())
    });
    stream
}

#[test]
fn sigterm_ends_each_answer_with_an_error() {
    for (path, is_streamed) in [(CHAT_PATH, true), ("/api/chat", true), (CHAT_PATH, false)] {
        let mut test_box = start_slow_box();
        let stream = send_chat(&test_box, path, is_streamed, "");
        test_box.stop_process(Signal::TERM);
        let lines = BufReader::new(stream).lines().map(Result::unwrap);
        let last_line = lines.filter(|line| !line.is_empty()).last().unwrap();
        assert!(
            last_line.contains(r#"{"error":"#) && last_line.contains("is stopping"),
            "{last_line}"
        );
    }
}

#[test]
fn crash_resets_a_stream_without_framing() {
    let mut test_box = start_slow_box();
    let mut stream = send_chat(&test_box, CHAT_PATH, true, "");
    test_box.stop_process(Signal::KILL);
    let error = stream.read_to_end(&mut Vec::new()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);
}

#[test]
fn disconnect_cancels_a_request_with_trailing_bytes() {
    let test_box = start_slow_box();
    drop(send_chat(&test_box, CHAT_PATH, false, "\r\n"));
    wait_until("the prompt is cancelled", || {
        (test_box.read_events().into_iter())
            .find(|event| matches!(event, Event::PromptFinished { .. }))
    });
}

#[test]
fn request_of_another_site_without_an_origin_is_refused() {
    let test_box = TestBox::start_default();
    for (path, site, expected_status) in [
        ("/status?probe=true", "cross-site", 403),
        ("/status?probe=true", "same-site", 403),
        ("/status", "same-origin", 200),
        ("/status", "none", 200),
        ("/", "cross-site", 200),
    ] {
        let response = test_box.send_request("GET", path, &[("Sec-Fetch-Site", site)], "");
        assert_eq!(response.status, expected_status, "{path} {site}");
    }
    let application_headers = [("Sec-Fetch-Site", "cross-site"), ("Sec-Fetch-Mode", "cors")];
    let response = test_box.send_request("GET", "/api/tags", &application_headers, "");
    assert_eq!(response.status, 200);
}
