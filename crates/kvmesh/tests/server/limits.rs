//! Input at each limit of docs/configuration.md is accepted, and input just past it is refused.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use kvmesh::data_directory::Endpoint;
use serde_json::{Value, json};

use crate::harness::{CHAT_PATH, Response, TestBox, create_chat_request, create_text, wait_until};

const HEALTH_REQUEST: &str = "GET /healthz HTTP/1.1\r\nConnection: close\r\n";

/// `send_input` takes a size, and returns the error message of a refusal.
#[track_caller]
fn check_limit(
    limit: usize,
    expected_text: &str,
    send_input: impl Fn(usize) -> Result<(), String>,
) {
    assert_eq!(send_input(limit), Ok(()), "size {limit}");
    let message = send_input(limit + 1).expect_err("the input past the limit is refused");
    assert!(message.contains(expected_text), "{message}");
}

fn convert_response(response: Response) -> Result<(), String> {
    match response.status {
        200 => Ok(()),
        status => Err(format!("{status} {}", response.text)),
    }
}

fn run_command(test_box: &TestBox, arguments: &[&str]) -> Result<(), String> {
    let output = test_box.run_command(arguments);
    (output.status.success().then_some(()))
        .ok_or_else(|| String::from_utf8_lossy(&output.stderr).into())
}

fn send_raw_request(test_box: &TestBox, request: &str) -> TcpStream {
    let mut stream = TcpStream::connect(test_box.url.trim_start_matches("http://")).unwrap();
    stream
        .set_read_timeout(Some(Duration::from_secs(90)))
        .unwrap();
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

fn read_status(mut stream: &TcpStream) -> Result<(), String> {
    let mut start = [0; "HTTP/1.1 200".len()];
    stream
        .read_exact(&mut start)
        .map_err(|error| format!("{:?}", error.kind()))?;
    (start.ends_with(b"200").then_some(())).ok_or_else(|| String::from_utf8_lossy(&start).into())
}

#[test]
fn request_body_limits() {
    let test_box = TestBox::start_default();
    let send_body =
        |body: String| convert_response(test_box.send_request("POST", "/api/show", &[], body));
    check_limit(1 << 20, "413", |bytes| {
        send_body(format!("{{{}}}", " ".repeat(bytes - 2)))
    });
    check_limit(127, "recursion limit", |depth| {
        send_body(format!(
            r#"{{"a":{}{}}}"#,
            "[".repeat(depth - 1),
            "]".repeat(depth - 1)
        ))
    });
    check_limit(50_000, "50001 JSON values", |count| {
        send_body(json!({"a": vec![0; count - 2]}).to_string())
    });
}

#[test]
fn eight_numbers_of_a_context_count_as_one_value() {
    let test_box = TestBox::start_default();
    let send_context = |context: Value| {
        convert_response(test_box.post_json("/api/show", &json!({"context": context})))
    };
    check_limit(8 * 49_998, "50001 JSON values", |count| {
        send_context(vec![0; count].into())
    });
    check_limit(50_000, "50001 JSON values", |count| {
        send_context(vec![""; count - 2].into())
    });
}

#[test]
fn request_field_limits() {
    let test_box = TestBox::start_default();
    let send_field = |name: &str, value: Value| {
        let mut request = create_chat_request("Be brief.", "Hello");
        request[name] = value;
        convert_response(test_box.post_json(CHAT_PATH, &request))
    };
    check_limit(32, "stop is limited", |count| {
        send_field("stop", json!(vec!["!"; count]))
    });
    check_limit(256, "stop is limited", |bytes| {
        send_field("stop", json!("!".repeat(bytes)))
    });
    check_limit(50_000, "50001 JSON values", |count| {
        let create_call = |count: usize| json!({"function": {"name": "a", "arguments": json!(vec![0; count - 1]).to_string()}});
        send_field(
            "messages",
            json!([{"role": "assistant", "tool_calls": [create_call(100), create_call(count - 100)]}, {"role": "tool"}]),
        )
    });
    check_limit(512, "513 entries", |count| {
        send_field(
            "tools",
            vec![json!({"function": {"name": "a"}}); count].into(),
        )
    });
    check_limit(1024, "1025 tool calls", |count| {
        let calls = vec![json!({"function": {"name": "a"}}); count];
        send_field(
            "messages",
            json!([{"role": "assistant", "tool_calls": calls}, {"role": "tool"}]),
        )
    });

    // The stand-in refuses every schema, but only after the limits.
    let send_schema = |schema: Value| {
        let result = send_field(
            "response_format",
            json!({"type": "json_schema", "json_schema": {"schema": schema}}),
        );
        result.or_else(|message| {
            if message.contains("stand-in") {
                Ok(())
            } else {
                Err(message)
            }
        })
    };
    check_limit(4096, "4097 values", |count| {
        send_schema(json!({"enum": vec![0; count - 2]}))
    });
    check_limit(128 << 10, "131073 bytes", |bytes| {
        send_schema(json!({"const": "a".repeat(bytes - r#"{"const":""}"#.len())}))
    });
    send_schema(json!({"pattern": "a".repeat(16_384)})).unwrap();

    check_limit(8191, "8192 tokens", |token_count| {
        // The stand-in adds a start token.
        let request = json!({"prompt": create_text("a", token_count - 1), "max_tokens": 1});
        convert_response(test_box.post_json("/v1/completions", &request))
    });
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_limits() {
    let test_box = TestBox::start_with(|test_box| {
        test_box.use_real_model();
        // The default depends on the machine's memory.
        test_box.config.model.context_tokens = Some(4096);
    });
    // A chain of references has no limit of its own.
    for link_count in [255, 256] {
        let create_link = |index: usize| {
            (
                index.to_string(),
                json!({"$ref": format!("#/$defs/{}", index + 1)}),
            )
        };
        let mut definitions: Value = (0..link_count - 1).map(create_link).collect();
        definitions[(link_count - 1).to_string()] = json!({"type": "object"});
        let request = json!({"prompt": "Hello", "options": {"num_predict": 2}, "stream": false, "format": {"$ref": "#/$defs/0", "$defs": definitions}});
        convert_response(test_box.post_json("/api/generate", &request)).unwrap();
    }
    for (bytes, expected_text) in [
        (32 * 4096, "tokens, but the context"),
        (32 * 4096 + 1, "131073 bytes"),
    ] {
        let response = test_box.post_json("/v1/completions", &json!({"prompt": "a".repeat(bytes)}));
        assert!(response.text.contains(expected_text), "{}", response.text);
    }
}

#[test]
fn request_header_limits() {
    let test_box = TestBox::start_default();
    let send_headers = |headers: String| {
        read_status(&send_raw_request(
            &test_box,
            &format!("{HEALTH_REQUEST}{headers}\r\n"),
        ))
    };
    check_limit(100, "431", |count| {
        send_headers("A: b\r\n".repeat(count - 1))
    });
    check_limit(64 << 10, "431", |bytes| {
        send_headers(format!(
            "A: {}\r\n",
            "b".repeat(bytes - HEALTH_REQUEST.len() - "A: \r\n\r\n".len())
        ))
    });
}

#[test]
fn connection_past_the_limit_waits_while_all_are_busy() {
    let test_box = TestBox::start_default();
    let start_request = |_| {
        let header = "POST /api/show HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
        let mut stream = send_raw_request(&test_box, header);
        stream
            .read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()])
            .unwrap();
        stream
    };
    let mut connections: Vec<_> = (0..256).map(start_request).collect();
    let waiting_connection = send_raw_request(&test_box, "GET /healthz HTTP/1.1\r\n\r\n");
    waiting_connection
        .set_read_timeout(Some(Duration::from_millis(500)))
        .unwrap();
    assert_eq!(read_status(&waiting_connection), Err("WouldBlock".into()));
    let finish_request = |mut stream: TcpStream| {
        stream.write_all(b"{}").unwrap();
        assert_eq!(read_status(&stream), Ok(()));
    };
    finish_request(connections.pop().unwrap());
    waiting_connection.set_read_timeout(None).unwrap();
    assert_eq!(read_status(&waiting_connection), Ok(()));
    connections.into_iter().for_each(finish_request);
}

#[test]
fn connection_past_the_limit_replaces_the_least_recently_used() {
    let test_box = TestBox::start_default();
    let check_health = |mut stream: &TcpStream| {
        stream.write_all(b"GET /healthz HTTP/1.1\r\n\r\n").unwrap();
        assert_eq!(read_status(stream), Ok(()));
        BufReader::new(stream).skip_until(b'}').unwrap();
    };
    let open_connection = || send_raw_request(&test_box, "");
    let mut connections: Vec<_> = (0..256)
        .map(|_| open_connection())
        .inspect(check_health)
        .collect();
    check_health(&connections[0]);
    check_health(&open_connection());
    assert_eq!(connections[1].read(&mut [0]).unwrap(), 0);
    // If the idle timeout had freed the slot, it would close the others too within this time.
    std::thread::sleep(Duration::from_secs(1));
    check_health(&connections[0]);
    check_health(&connections[255]);
}

#[test]
fn incomplete_bodies_take_at_most_32_mib() {
    let test_box = TestBox::start_default();
    let start_body = |bytes: usize| {
        let header = "POST /api/show HTTP/1.1\r\nContent-Length: 1048576\r\n\r\n";
        let stream = send_raw_request(&test_box, &format!("{header}{}", " ".repeat(bytes)));
        stream.set_nonblocking(true).unwrap();
        stream
    };
    let send_body = || {
        test_box
            .send_request("POST", "/api/show", &[], format!("{:128}", "{}"))
            .status
    };
    let mut streams: Vec<_> = (0..32).map(|_| start_body((1 << 20) - 4)).collect();
    assert_eq!(send_body(), 200);
    streams.push(start_body(129));
    // The one that the server reads last is refused.
    wait_until("a body is refused", || {
        streams
            .iter()
            .find(|stream| read_status(stream) == Err("HTTP/1.1 429".into()))
    });
    assert_eq!(send_body(), 200);
}

#[test]
fn shared_text_limits() {
    let test_box = TestBox::start_member("1A", None);
    let owner_token = Endpoint::load(&test_box.config.data_directory)
        .unwrap()
        .owner_token;
    let share_text = |name: &str, text: &str| {
        let (authorization, body) = (
            format!("Bearer {owner_token}"),
            json!({"name": name, "text": text}),
        );
        convert_response(test_box.send_request(
            "POST",
            "/admin/shared-texts",
            &[("Authorization", &authorization)],
            body.to_string(),
        ))
    };
    check_limit(16, "at most 16 texts", |count| {
        (0..count).try_for_each(|index| share_text(&"a".repeat(128 - index), "text"))
    });
    check_limit(128, "1 to 128 bytes", |bytes| {
        share_text(&"a".repeat(bytes), "text")
    });
    // The stand-in adds a role marker, and leaves out the last word.
    check_limit(8191, "8192 tokens", |token_count| {
        share_text(&"a".repeat(128), &create_text("", token_count))
    });
    check_limit(60_000, "60001 bytes", |bytes| {
        share_text(&"a".repeat(128), &"a".repeat(bytes))
    });
}

#[test]
fn published_template_limits() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    let publish_text = |name: &str, text: &str| {
        let path = test_box.write_file("template.txt", text);
        run_command(
            &test_box,
            &[
                "template",
                "publish",
                &path,
                "--name",
                name,
                "--yes",
                &key_option,
            ],
        )
    };
    check_limit(64, "1 to 64", |bytes| {
        publish_text(&"a".repeat(bytes), "text")
    });
    check_limit(64 << 10, "65537 bytes", |bytes| {
        publish_text("long", &"a".repeat(bytes))
    });
    check_limit(256 << 10, "262144 bytes", |bytes| {
        publish_text("padded", &format!("a{}", "\n".repeat(bytes - 1)))
    });
}

#[test]
fn local_file_limits() {
    let test_box = TestBox::new();
    let pad_file = |path: &str, bytes: usize| {
        let text = std::fs::read_to_string(path).unwrap();
        test_box.write_file(
            "padded",
            &format!("{text}{}", " ".repeat(bytes - text.len())),
        )
    };
    let show_config = |path: &str| run_command(&test_box, &["config", "show", "--config", path]);
    check_limit(1 << 20, "1048576 bytes", |bytes| {
        show_config(&pad_file(&test_box.write_file("empty", ""), bytes))
    });
    let nested_path = test_box.write_file("nested", &format!("a = {}", "[".repeat(100_000)));
    assert!(show_config(&nested_path).unwrap_err().contains("recurs"));

    let key_option = test_box.write_operator_key();
    let invitation_path = format!("{}/invitation", test_box.directory.path().display());
    check_limit(16 << 10, "16384 bytes", |bytes| {
        let key_path = pad_file(key_option.trim_start_matches("--operator-key="), bytes);
        let _ = std::fs::remove_file(&invitation_path);
        run_command(
            &test_box,
            &["invite", &invitation_path, "--operator-key", &key_path],
        )
    });
    run_command(&test_box, &["invite", &invitation_path, &key_option]).unwrap();
    let join_mesh = |path: &str, label: &str| {
        run_command(
            &test_box,
            &[
                "join",
                path,
                "--label",
                label,
                "--replace",
                "--keep-invitation",
            ],
        )
    };
    check_limit(16 << 10, "16384 bytes", |bytes| {
        join_mesh(&pad_file(&invitation_path, bytes), "1A")
    });
    check_limit(64, "1 to 64 bytes", |bytes| {
        join_mesh(&invitation_path, &"a".repeat(bytes))
    });
}

#[test]
fn unauthenticated_packets_are_answered_up_to_the_size_and_rate_limits() {
    let test_box = TestBox::start_member("1A", None);
    let mut sockets = Vec::new();
    // A data packet of an unknown session gets a short reply.
    let mut send_packets = |packet_count: usize, packet_bytes: usize| {
        // Earlier sockets stay open, so that each has another port.
        sockets.push(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
        let socket = &sockets[sockets.len() - 1];
        socket.connect(test_box.config.mesh.listen_address).unwrap();
        socket
            .set_read_timeout(Some(Duration::from_secs(2)))
            .unwrap();
        let is_answered = |_: &usize| {
            socket.send(&vec![0x12; packet_bytes]).unwrap();
            socket.recv(&mut [0; 64]).is_ok()
        };
        (0..packet_count).take_while(is_answered).count()
    };
    assert_eq!(
        [1472, 1473].map(|packet_bytes| send_packets(1, packet_bytes)),
        [1, 0]
    );
    let start_time = Instant::now();
    let check_count = |reply_count: usize, burst: usize, refill_per_s: usize| {
        let refill_count = refill_per_s * start_time.elapsed().as_secs() as usize;
        assert!(
            (burst..=burst + refill_count).contains(&reply_count),
            "{reply_count}"
        );
    };
    let first_count = send_packets(1000, 64);
    check_count(first_count, 256, 5);
    // Each socket is another source address, and stays below the limit of one.
    let other_counts = (0..100)
        .map(|_| send_packets(100, 64))
        .take_while(|count| *count == 100);
    check_count(first_count + other_counts.sum::<usize>() + 100, 2000, 100);
}
