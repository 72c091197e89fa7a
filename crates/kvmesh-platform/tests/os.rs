//! The platform of a real process, on a temporary directory and loopback sockets.

use std::future::poll_fn;
use std::net::UdpSocket;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use futures::future::{join, try_join};
use kvmesh_core::trace::Event;
use kvmesh_platform::os::{OsConfig, OsDisk, TraceRecord, create_platform};
use kvmesh_platform::{Disk, FileEntry, MAX_UDP_PAYLOAD_BYTES, commit_file};

fn create_config(directory: &Path) -> OsConfig {
    OsConfig {
        data_directory: directory.to_owned(),
        listen_address: "127.0.0.1:0".parse().unwrap(),
        relay_port: None,
        trace_file: None,
    }
}

#[tokio::test]
async fn a_committed_file_replaces_the_old_one_and_is_private() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("new/data");
    let disk = OsDisk::new(&root);
    assert_eq!(disk.list("state").await.unwrap(), []);

    commit_file(&disk, "state/file", vec!["longer content".into()])
        .await
        .unwrap();
    commit_file(&disk, "state/file", vec!["ab".into(), "c".into()])
        .await
        .unwrap();
    assert_eq!(disk.read("state/file").await.unwrap(), "abc");
    let expected = FileEntry {
        name: "file".into(),
        size_bytes: 3,
    };
    assert_eq!(disk.list("state").await.unwrap(), [expected]);
    for path in ["state", "state/file"] {
        let mode = root.join(path).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{path}");
    }
}

#[tokio::test]
async fn an_empty_directory_is_created_again_because_its_sync_may_have_failed() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("records");
    std::fs::create_dir(&directory).unwrap();
    // Keeps the inode number from being reused.
    let old_directory = std::fs::File::open(&directory).unwrap();
    std::fs::create_dir(root.path().join("target")).unwrap();
    std::os::unix::fs::symlink("target", root.path().join("blocks")).unwrap();

    for path in ["records/first", "records/second", "blocks/file"] {
        let disk = OsDisk::new(root.path());
        commit_file(&disk, path, Vec::new()).await.unwrap();
    }
    let old_inode = old_directory.metadata().unwrap().ino();
    assert_ne!(directory.metadata().unwrap().ino(), old_inode);
    assert!(directory.join("first").exists() && root.path().join("target/file").exists());
}

#[tokio::test]
async fn the_relay_port_is_hidden_and_oversized_datagrams_are_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
    let config = OsConfig {
        relay_port: Some(relay.local_addr().unwrap().port()),
        ..create_config(directory.path())
    };
    let socket = create_platform(config).unwrap().socket;
    let node_address = socket.local_address();

    socket.send(node_address, "request".into());
    assert_eq!(relay.recv_from(&mut [0; 16]).unwrap(), (7, node_address));
    relay
        .send_to(&[0; MAX_UDP_PAYLOAD_BYTES + 1], node_address)
        .unwrap();
    relay.send_to(b"response", node_address).unwrap();
    let datagram = poll_fn(|context| socket.poll_receive(context))
        .await
        .unwrap();
    assert_eq!(datagram, (node_address, "response".into()));
}

#[tokio::test]
async fn the_trace_file_is_appended_across_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let trace_file = directory.path().join("trace.jsonl");
    let events = [1, u64::MAX].map(|lookup_id| Event::PromptFinished { lookup_id });
    for event in events.clone() {
        let config = OsConfig {
            trace_file: Some(trace_file.clone()),
            ..create_config(directory.path())
        };
        create_platform(config)
            .unwrap()
            .observer
            .record_event(event);
    }
    let content = std::fs::read_to_string(trace_file).unwrap();
    let parse_event = |line| serde_json::from_str::<TraceRecord>(line).unwrap().event;
    assert_eq!(content.lines().map(parse_event).collect::<Vec<_>>(), events);
}

/// Opening a FIFO blocks until it has a writer.
#[tokio::test]
async fn a_hung_read_blocks_neither_commits_nor_uploads() {
    let root = tempfile::tempdir().unwrap();
    let disk = create_platform(create_config(root.path())).unwrap().disk;
    commit_file(&*disk, "blocks/file", Vec::new())
        .await
        .unwrap();
    let fifo_path = root.path().join("blocks/fifo");
    let status = std::process::Command::new("mkfifo")
        .arg(&fifo_path)
        .status();
    assert!(status.unwrap().success());

    let read_for_upload =
        |path| disk.read_with_priority(path, kvmesh_platform::ReadPriority::Upload);
    let hung_reads = join(disk.read("blocks/fifo"), read_for_upload("blocks/fifo"));
    let other_operations = async {
        let commit = commit_file(&*disk, "records/file", Vec::new());
        let operations = try_join(commit, read_for_upload("blocks/file"));
        let result = tokio::time::timeout(Duration::from_secs(15), operations).await;
        drop(std::fs::File::create(&fifo_path).unwrap());
        result
    };
    let (_, result) = join(hung_reads, other_operations).await;
    result.expect("the operations timed out").unwrap();
}

#[tokio::test]
async fn panic_of_a_task_ends_the_process() {
    use std::os::unix::process::ExitStatusExt;

    const CHILD_VARIABLE: &str = "KVMESH_TEST_PANICS";
    const SIGABRT: i32 = 6;
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let platform = create_platform(create_config(Path::new("."))).unwrap();
        platform.spawn(async { panic!("injected panic") });
        return tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let directory = tempfile::tempdir().unwrap();
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .arg("panic_of_a_task_ends_the_process")
        .env(CHILD_VARIABLE, "1")
        .current_dir(&directory)
        .output();
    assert_eq!(output.unwrap().status.signal(), Some(SIGABRT));
}

#[tokio::test]
async fn link_to_a_missing_drive_is_not_an_empty_directory() {
    let directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("missing", directory.path().join("blocks")).unwrap();
    assert!(OsDisk::new(directory.path()).list("blocks").await.is_err());
}
