//! What all tests of real processes use.

#![allow(dead_code, reason = "each test binary uses a part")]

pub mod tiny_model;

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use kvmesh::config::{Config, StandInSettings};
use kvmesh::data_directory::Endpoint;
use rustix::fs::{Mode, OFlags};
use rustix::pty::{self, OpenptFlags};

pub const TIMEOUT: Duration = Duration::from_secs(90);

#[track_caller]
pub fn wait_until<T>(description: &str, mut poll_condition: impl FnMut() -> Option<T>) -> T {
    let start_time = Instant::now();
    loop {
        if let Some(value) = poll_condition() {
            return value;
        }
        assert!(
            start_time.elapsed() < TIMEOUT,
            "timeout while waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(25));
    }
}

/// Returns a loopback address that no other test gets, also while its box is stopped.
pub fn find_free_udp_address() -> SocketAddr {
    // Keeps other processes off the port. The boxes of this one differ in their IP address.
    static PORT_RESERVATION: LazyLock<UdpSocket> =
        LazyLock::new(|| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
    static NEXT_IP: AtomicU32 = AtomicU32::new(Ipv4Addr::new(127, 79, 0, 1).to_bits());
    let ip = Ipv4Addr::from_bits(NEXT_IP.fetch_add(1, Ordering::Relaxed));
    (ip, PORT_RESERVATION.local_addr().unwrap().port()).into()
}

/// Returns the configuration of a box on free loopback ports, with no compute delay.
pub fn create_config(data_directory: PathBuf) -> Config {
    let mut config = Config {
        data_directory,
        ..Config::default()
    };
    config.http.listen_address = (Ipv4Addr::LOCALHOST, 0).into();
    config.mesh.listen_address = find_free_udp_address();
    config.lab.stand_in = Some(StandInSettings {
        prefill_tokens_per_s: Some(0.0),
        decode_time_s: Some(0.0),
        ..StandInSettings::default()
    });
    config
}

/// Returns the URL of `server` once it accepts requests.
#[track_caller]
pub fn wait_for_server(server: &mut Child, data_directory: &Path) -> String {
    wait_until("the server listens", || {
        assert_eq!(server.try_wait().unwrap(), None, "the server exited");
        let endpoint = Endpoint::load(data_directory).ok()?;
        (endpoint.pid == server.id()).then_some(endpoint.url)
    })
}

/// Returns the side of a new pseudoterminal that a test writes to, and that for a command's input.
pub fn open_terminal() -> (File, File) {
    let terminal =
        pty::openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
    pty::unlockpt(&terminal).unwrap();
    let path = pty::ptsname(&terminal, Vec::new()).unwrap();
    let input = rustix::fs::open(
        path,
        OFlags::RDWR | OFlags::NOCTTY | OFlags::CLOEXEC,
        Mode::empty(),
    );
    (terminal.into(), input.unwrap().into())
}
