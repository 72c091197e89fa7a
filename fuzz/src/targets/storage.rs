//! A box starts on a data directory whose file names and contents the fuzzer has mutated.

use std::sync::LazyLock;

use bytes::Bytes;

use crate::http::send_request;
use crate::message_mutator::MessageMutator;
use crate::simulated_mesh::{
    SimulatedBox, create_operator, create_text, run_on_network, sleep_seconds,
};

/// The paths and contents of the files of a box that has been in use.
static FILES: LazyLock<Vec<(String, Bytes)>> = LazyLock::new(|| {
    let mut files = Vec::new();
    run_on_network(1, async |network| {
        let server = SimulatedBox::start(network.start_node(0), 0).await;
        create_operator()
            .publish_template(&server.mesh, "house", "Be brief.")
            .await
            .unwrap();
        let request = "POST /admin/shared-texts\nAuthorization: Bearer owner\n\n{\"name\":\"a\",\"text\":\"garden\"}";
        send_request(&server.router, request.as_bytes()).await;
        use_box(&server).await;
        files = network.get_disk(0).copy_files("");
    });
    for directory in ["blocks/", "identity/", "records/", "resident/", "state/"] {
        assert!(
            files.iter().any(|(path, _)| path.starts_with(directory)),
            "no file in {directory}"
        );
    }
    files
});

async fn use_box(server: &SimulatedBox) {
    server.check_answer(&create_text("garden", 300)).await;
    sleep_seconds(30).await;
    server.check_status_pages().await;
    server.node.flush().await;
}

pub fn check_stored_files(input: &[u8]) {
    let mut counter = MessageMutator::default();
    mutate_files(&mut counter);
    let files = mutate_files(&mut MessageMutator::new(input, &counter.count_messages()));
    run_on_network(1, async |network| {
        for (path, content) in files {
            network.get_disk(0).set_file(&path, content);
        }
        use_box(&SimulatedBox::start(network.start_node(0), 0).await).await;
    });
}

fn mutate_files(mutator: &mut MessageMutator) -> Vec<(String, Bytes)> {
    let mutate_file = |(path, content): &(String, Bytes)| {
        let (directory, name) = path.split_once('/').expect("a path has a directory");
        let is_file_name = |name: &[u8]| !name.is_empty() && !name.contains(&b'/');
        let mutated_name = mutator.mutate_message(
            &format!("name in {directory}"),
            name.as_bytes(),
            is_file_name,
        );
        let name = mutated_name
            .as_deref()
            .filter(|name| is_file_name(name))
            .map_or(name.into(), String::from_utf8_lossy);
        let mutated_content = mutator.mutate_message(directory, content, |_| true);
        (
            format!("{directory}/{name}"),
            mutated_content.map_or(content.clone(), Bytes::from),
        )
    };
    FILES.iter().map(mutate_file).collect()
}
