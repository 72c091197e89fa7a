//! The waits that a box reports are those that its clients saw.

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{CHAT_PATH, TestBox, create_chat_request, create_text, wait_until};

const CLIENT_DELAY: Duration = Duration::from_secs(2);

fn start_slow_member(label: &str, first_box: Option<&TestBox>) -> TestBox {
    TestBox::start_with(|test_box| {
        test_box.enrol_box(label, first_box);
        test_box.get_stand_in().prefill_tokens_per_s = Some(40.0);
    })
}

/// Sends all of `request` but its last `withheld_bytes`.
fn open_request(test_box: &TestBox, request: &Value, withheld_bytes: usize) -> TcpStream {
    let mut stream = TcpStream::connect(test_box.url.trim_start_matches("http://")).unwrap();
    let body = request.to_string();
    let text = format!(
        "POST {CHAT_PATH} HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    stream
        .write_all(&text.as_bytes()[..text.len() - withheld_bytes])
        .unwrap();
    stream
}

fn wait_for_ttfts(test_box: &TestBox, expected_count: usize) -> Vec<f64> {
    wait_until("the waits are recorded", || {
        let ttfts = test_box.get_json("/status")["node"]["recent_ttfts_s"].take();
        Some(serde_json::from_value::<Vec<f64>>(ttfts).unwrap())
            .filter(|ttfts_s| ttfts_s.len() == expected_count)
    })
}

#[test]
fn wait_for_the_first_sync_is_reported() {
    let mut test_box = TestBox::start_member("1A", None);
    let other_box = TestBox::start_member("1B", Some(&test_box));
    test_box.wait_for_members(2);
    test_box.publish_text("Rules", &[&test_box.write_operator_key()]);
    other_box.send_signal(Signal::STOP);
    test_box.stop_process(Signal::TERM);
    test_box.start_process();

    let request = json!({"model": "house", "prompt": "Hello", "stream": false});
    let response = test_box.post_json("/api/generate", &request).parse_json();
    let sync_time_s = response["load_duration"].as_f64().unwrap() / 1e9;
    assert!(wait_for_ttfts(&test_box, 1)[0] >= sync_time_s);
    assert!(response["kvmesh_wait"]["ttft_s"].as_f64().unwrap() >= sync_time_s);
    assert_eq!(response["kvmesh_wait"]["cause"], "sync", "{response}");
}

#[test]
fn wait_begins_before_the_body_is_read() {
    let test_box = TestBox::start_default();
    let start_time = Instant::now();
    let mut stream = open_request(&test_box, &create_chat_request("Rules", "Hello"), 1);
    std::thread::sleep(CLIENT_DELAY);
    stream.write_all(b"}").unwrap();
    let ttft = Duration::from_secs_f64(wait_for_ttfts(&test_box, 1)[0]);
    assert!(
        (CLIENT_DELAY / 2..start_time.elapsed()).contains(&ttft),
        "{ttft:?}"
    );
}

#[test]
fn wait_ends_at_the_first_token_that_the_client_receives() {
    let test_box =
        TestBox::start_with(|test_box| test_box.get_stand_in().decode_time_s = Some(0.2));
    for is_streamed in [true, false] {
        let request =
            json!({"prompt": "Hello", "stream": is_streamed, "options": {"num_predict": 8}});
        let response = test_box
            .post_json("/api/generate", &request)
            .parse_events()
            .pop()
            .unwrap();
        let total_time_s = response["total_duration"].as_f64().unwrap() / 1e9;
        let later_time_s = total_time_s - response["kvmesh_wait"]["ttft_s"].as_f64().unwrap();
        assert_eq!(later_time_s > 0.2, is_streamed, "{response}");
    }
}

#[test]
fn requests_without_a_waiting_client_are_not_counted() {
    let test_box = TestBox::start_default();
    for (request, expected_status) in [
        (json!({"prompt": 1}), 400),
        (json!({"prompt": "Hello", "model": "absent"}), 404),
        (json!({}), 200),
        (
            json!({"prompt": "Hello", "options": {"num_predict": 0}}),
            200,
        ),
        (json!({"prompt": "The only counted prompt"}), 200),
    ] {
        assert_eq!(
            test_box.post_json("/api/generate", &request).status,
            expected_status
        );
    }
    let metrics = test_box.send_request("GET", "/metrics", &[], "").text;
    assert!(
        metrics.contains("\nkvmesh_ttft_seconds_count 1\n"),
        "{metrics}"
    );
    assert!(metrics.contains("\nkvmesh_abandoned_prompts_total 0\n"));
}

#[test]
fn building_view_ranks_the_flat_with_abandoned_prompts_first() {
    let fast_box = TestBox::start_member("1A", None);
    let slow_box = start_slow_member("2B", Some(&fast_box));
    fast_box.wait_for_members(2);
    let start_time = Instant::now();
    fast_box.check_answer("Rules", "Hello", false);
    let fast_ttft = start_time.elapsed();

    let mut request = create_chat_request(&create_text("device", 3000), "Hello");
    request["stream"] = true.into();
    let running_stream = open_request(&slow_box, &request, 0);
    running_stream.peek(&mut [0]).unwrap();
    request["stream"] = false.into();
    let queued_stream = open_request(&slow_box, &request, 0);
    std::thread::sleep(CLIENT_DELAY + fast_ttft);
    drop(queued_stream);
    wait_for_ttfts(&slow_box, 1);
    drop(running_stream);
    assert!(wait_for_ttfts(&slow_box, 2)[1] >= CLIENT_DELAY.as_secs_f64());

    let arguments = ["status", "--building", &fast_box.write_operator_key()];
    let view = fast_box.run_json_command(&arguments);
    let (totals, slowest) = (&view["totals"]["waits"], &view["slowest_boxes"][0]);
    assert_eq!(
        [&totals["prompt_count"], &totals["abandoned_count"]],
        [3, 2]
    );
    assert_eq!(totals["p99_s"], slowest["waits"]["p99_s"]);
    assert_eq!(
        [&slowest["label"], &view["boxes"][0]["label"]],
        ["2B", "2B"]
    );
    assert_eq!(slowest["waits"]["cause"], "private_text");
    let text = fast_box.run_text_command(&arguments).0;
    assert!(
        text.contains("Computing private text; 2 of 2 abandoned"),
        "{text}"
    );

    // The viewing box still holds those reports.
    let owner_view = fast_box.run_json_command(&arguments[..2]);
    assert!(!owner_view.to_string().contains("p99_s"), "{owner_view}");
}
