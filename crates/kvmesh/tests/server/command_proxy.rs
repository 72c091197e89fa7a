//! Delays or drops chosen requests between an operator's command and its box.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Output;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use kvmesh_core::codec::decode;
use kvmesh_net::operator::Request;
use serde_json::Value;

use crate::harness::TestBox;

/// Runs the command `arguments`. Each request waits for `should_forward`, and is dropped with its
/// connection if that returns false.
pub fn run_with_proxy(
    test_box: &TestBox,
    arguments: &[&str],
    should_forward: impl FnMut(&Request) -> bool + Send,
) -> Output {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let url_option = format!("--url=http://{address}");
    let (should_forward, is_finished) = (&Mutex::new(should_forward), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for client in listener.incoming().map(Result::unwrap) {
                if is_finished.load(Ordering::SeqCst) {
                    break;
                }
                let server = TcpStream::connect(test_box.url.trim_start_matches("http://"));
                let server = server.unwrap();
                let [mut source, mut destination] =
                    [&server, &client].map(|stream| stream.try_clone().unwrap());
                scope.spawn(move || {
                    let _ = std::io::copy(&mut source, &mut destination);
                    let _ = destination.shutdown(Shutdown::Both);
                });
                scope.spawn(move || forward_requests(client, server, should_forward));
            }
        });
        let output = test_box.run_command(&[arguments, &[&url_option]].concat());
        is_finished.store(true, Ordering::SeqCst);
        TcpStream::connect(address).unwrap();
        output
    })
}

fn forward_requests(
    mut client: TcpStream,
    mut server: TcpStream,
    should_forward: &Mutex<impl FnMut(&Request) -> bool>,
) {
    struct ShutdownGuard(TcpStream);
    impl Drop for ShutdownGuard {
        fn drop(&mut self) {
            let _ = self.0.shutdown(Shutdown::Both);
        }
    }
    // Also ends the command if `should_forward` panics.
    let _guard = ShutdownGuard(server.try_clone().unwrap());
    while let Some((head, body)) = read_http_request(&mut client) {
        let json: Value = serde_json::from_slice(&body).unwrap_or_default();
        let message = json["message_hex"].as_str();
        let request = message.map(|message| decode(&hex::decode(message).unwrap()).unwrap());
        if request.is_some_and(|request| !should_forward.lock().unwrap()(&request))
            || server.write_all(&[head, body].concat()).is_err()
        {
            break;
        }
    }
}

fn read_http_request(stream: &mut TcpStream) -> Option<(Vec<u8>, Vec<u8>)> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        let mut byte = [0];
        stream.read_exact(&mut byte).ok()?;
        head.extend(byte);
    }
    let text = String::from_utf8_lossy(&head).to_lowercase();
    let length = (text.lines()).find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
    stream.read_exact(&mut body).ok()?;
    Some((head, body))
}
