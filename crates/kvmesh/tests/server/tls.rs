//! TLS between a command and a box, with a relay in between (S48).

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use rustix::process::Signal;

use crate::harness::TestBox;

const API_KEY: &str = "the-password-of-the-office";
const API_KEY_OPTION: &str = "--api-key=the-password-of-the-office";

fn start_box(label: &str, api_key: &str) -> TestBox {
    TestBox::start_with(|test_box| {
        test_box.enrol_box(label, None);
        test_box.config.http.api_key = Some(api_key.into());
    })
}

fn get_address(test_box: &TestBox) -> String {
    test_box.url.replace("http://", "")
}

/// Returns the relay's address, and the bytes that it has forwarded to and from `server_address`.
fn start_relay(server_address: String) -> (String, Arc<Mutex<Vec<u8>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let capture = Arc::new(Mutex::new(Vec::new()));
    let shared_capture = capture.clone();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect(&server_address).unwrap();
            for (source, sink) in [(&client, &server), (&server, &client)] {
                let (mut source, mut sink) =
                    (source.try_clone().unwrap(), sink.try_clone().unwrap());
                let capture = shared_capture.clone();
                thread::spawn(move || {
                    let mut buffer = [0; 4096];
                    while let Ok(size_bytes @ 1..) = source.read(&mut buffer) {
                        capture.lock().extend(&buffer[..size_bytes]);
                        let _ = sink.write_all(&buffer[..size_bytes]);
                    }
                    let _ = sink.shutdown(Shutdown::Write);
                });
            }
        }
    });
    (address, capture)
}

#[test]
fn relay_reads_neither_the_api_key_nor_a_prompt() {
    let office = start_box("office", API_KEY);
    for (scheme, is_readable) in [("http", true), ("https", false)] {
        let (address, capture) = start_relay(get_address(&office));
        let url_option = format!("--url={scheme}://{address}");
        let arguments = [
            "ask",
            "--max-tokens=4",
            "Who is at home?",
            &url_option,
            API_KEY_OPTION,
        ];
        let answer = office.run_json_command(&arguments);
        let local_answer = office.run_json_command(&arguments[..3]);
        assert_eq!(answer["answer"].as_str().unwrap(), local_answer["answer"]);
        let capture = String::from_utf8_lossy(&capture.lock()).into_owned();
        assert_eq!(capture.contains(API_KEY), is_readable);
        assert_eq!(capture.contains("Who is at home?"), is_readable);
    }
}

#[test]
fn another_enrolled_box_does_not_pass_for_the_office() {
    let neighbor = start_box("neighbor", "the-password-of-the-neighbor");
    let url_option = format!("--url=https://{}", get_address(&neighbor));
    neighbor.assert_failure(
        &["status", &url_option, API_KEY_OPTION],
        "another machine answers",
    );
    neighbor.assert_failure(&["status", &url_option], "needs an API key");
}

#[test]
fn operator_changes_the_building_and_gets_a_link_over_tls() {
    let office = start_box("office", API_KEY);
    let url_option = format!("--url=https://{}", get_address(&office));
    let key_option = office.write_operator_key();
    let options = [&url_option, API_KEY_OPTION, &key_option];
    office.publish_text(
        "Quiet hours start at ten.",
        &[&options[..], &["--accept-members"]].concat(),
    );
    let link = office.run_json_command(&[&["dashboard"], &options[..]].concat());
    assert!(link["url"].as_str().unwrap().starts_with("https://"));
    let certificate = office.run_json_command(&["certificate"]);
    assert_eq!(
        link["sha256_fingerprint"].as_str().unwrap(),
        certificate["sha256_fingerprint"]
    );
}

#[test]
fn other_clients_can_trust_the_certificate_across_restarts() {
    let mut office = start_box("office", API_KEY);
    let (pem, _) = office.run_text_command(&["certificate"]);
    let certificate_path = office.write_file("box.pem", &pem);
    office.stop_process(Signal::TERM);
    office.start_process();
    let is_trusted = |test_box: &TestBox| {
        let script = "import ssl, sys, urllib.request as request; \
            request.urlopen(sys.argv[1], context=ssl.create_default_context(cafile=sys.argv[2]))";
        let url = format!("https://{}/healthz", get_address(test_box));
        let mut command = Command::new("python3");
        command
            .args(["-c", script, &url, &certificate_path])
            .env("no_proxy", "*");
        command.output().unwrap().status.success()
    };
    assert!(is_trusted(&office));
    assert!(!is_trusted(&start_box("neighbor", API_KEY)));
}

#[test]
fn doctor_warns_of_plain_http_on_the_network_of_the_mesh() {
    let mut office = start_box("office", API_KEY);
    for (listen_address, networks, has_warning) in [
        ("127.0.0.1:0", &["0.0.0.0/0"][..], false),
        ("0.0.0.0:0", &["0.0.0.0/0"], true),
        ("0.0.0.0:0", &["192.168.1.0/24"], false),
    ] {
        office.stop_process(Signal::TERM);
        let config = &mut office.config.http;
        config.listen_address = listen_address.parse().unwrap();
        config.plain_networks = networks.iter().map(|text| text.parse().unwrap()).collect();
        office.start_process();
        let output = office.run_command(&["doctor"]);
        let text = String::from_utf8(output.stdout).unwrap();
        assert_eq!(text.contains("accepts plain HTTP"), has_warning, "{text}");
    }
}
