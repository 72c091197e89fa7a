//! Dishonest members. Each runs the shipped binary, and changes only what its household can: the
//! files on its disk, and its own prompts.

use std::net::Ipv4Addr;

use kvmesh_core::attestation::rank_verifiers;
use kvmesh_core::block::{BlockHeader, VerifiedBlock};
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::key::{BlockId, Scope};
use kvmesh_core::trace::Event;
use kvmesh_node::Policy;
use kvmesh_platform::os::{OsConfig, create_platform};
use kvmesh_store::{Store, StoreConfig};
use rustix::process::Signal;
use serde_json::from_value;

use crate::harness::{
    CHAT_PATH, TestBox, create_chat_request, create_credentials, create_text, run_future,
    wait_until,
};

const TEXT_TOKENS: usize = 800;
const FULL_BLOCK_TOKENS: usize = 768;
/// Slow enough that fetching over loopback pays.
const PREFILL_TOKENS_PER_S: f64 = 200.0;
const DISHONEST_LABEL: &str = "dishonest";
const LABELS: [&str; 6] = [
    DISHONEST_LABEL,
    "office",
    "victim",
    "control",
    "third",
    "verifier",
];

fn start_member(label: &str, first_box: Option<&TestBox>, policy: Policy) -> TestBox {
    let test_box = TestBox::start_with(|test_box| {
        test_box.enrol_box(label, first_box);
        test_box.config.lab.policy = Some(policy);
        test_box.get_stand_in().prefill_tokens_per_s = Some(PREFILL_TOKENS_PER_S);
    });
    if first_box.is_none() {
        test_box.close_invitation(&LABELS);
    }
    test_box
}

/// Waits until `test_box` has saved `text_count` texts, and returns their full shared blocks.
fn wait_for_shared_blocks(test_box: &TestBox, text_count: usize) -> Vec<BlockId> {
    wait_until("the shared blocks are saved", || {
        let mut blocks = test_box.wait_until_saved(0);
        blocks.retain(|id| id.scope == Scope::Shared && id.token_count == 256);
        (256 * blocks.len() >= text_count * FULL_BLOCK_TOKENS).then_some(blocks)
    })
}

/// Restarts the dishonest box with one byte of every slice changed, under its own valid signature.
fn replace_state(test_box: &mut TestBox) {
    let status = test_box.get_json("/status");
    let fingerprint: Fingerprint = from_value(status["report"]["fingerprint"].clone()).unwrap();
    test_box.stop_process(Signal::TERM);
    run_future(async {
        let platform = create_platform(OsConfig {
            data_directory: test_box.config.data_directory.clone(),
            listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
            relay_port: None,
            trace_file: None,
        });
        let config = StoreConfig {
            fingerprint,
            budget_bytes: u64::MAX,
            padding_bytes_per_token: 0,
        };
        let store = Store::open(&platform.unwrap(), config).await;
        store.wait_until_verified().await;
        for stored in store.list_blocks() {
            let block = store.read(&stored.id.key).await.unwrap();
            let slices = (block.slices().iter())
                .map(|slice| [&[!slice.bytes()[0]], &slice.bytes()[1..]].concat().into())
                .collect();
            let key_pair = create_credentials(DISHONEST_LABEL).key_pair;
            store.remove(&stored.id.key).await;
            let block = VerifiedBlock::sign(fingerprint, stored.id, slices, &key_pair);
            store.save(&block).await.unwrap();
        }
    });
    test_box.start_process();
}

fn get_counter(test_box: &TestBox, name: &str) -> u64 {
    test_box.get_json("/status")["node"][name].as_u64().unwrap()
}

#[test]
fn wrong_state_of_a_published_template_changes_no_answer() {
    let text = create_text("rule", TEXT_TOKENS);
    let office = start_member("office", None, Policy::DEFAULT);
    let mut dishonest = start_member(DISHONEST_LABEL, Some(&office), Policy::DEFAULT);
    office.wait_for_members(2);
    let path = office.write_file("house.txt", &text);
    office.run_json_command(&[
        "template",
        "publish",
        &path,
        "--yes",
        &office.write_operator_key(),
    ]);
    wait_for_shared_blocks(&office, 1);
    let blocks = wait_for_shared_blocks(&dishonest, 1);
    office.wait_for_attestations(DISHONEST_LABEL, 1);
    dishonest.wait_for_attestations("office", 1);
    let start_requester = |label: &str| {
        // A box that computed the template in advance would fetch nothing.
        let test_box = start_member(label, Some(&office), Policy::NO_REPLICATION);
        for holder in ["office", DISHONEST_LABEL] {
            test_box.wait_for_summary(holder, &blocks);
        }
        test_box
    };
    let [mut victim, control] = ["victim", "control"].map(start_requester);
    assert!(
        control
            .check_answer(&text, "question", false)
            .fetched_tokens
            > 0
    );

    // Leaves the dishonest box as the only holder. Restarted boxes catch up with a third one.
    let third_box = start_member("third", Some(&office), Policy::LOCAL_ONLY);
    for test_box in [&third_box, &victim, &dishonest] {
        test_box.wait_for_members(5);
    }
    victim.stop_process(Signal::TERM);
    drop((control, office));
    for test_box in [&victim, &dishonest] {
        std::fs::remove_file(test_box.config.lab.trace_file.as_ref().unwrap()).unwrap();
    }
    replace_state(&mut dishonest);
    victim.start_process();
    victim.wait_for_summary(DISHONEST_LABEL, &blocks);
    dishonest.wait_for_summary("victim", &[]);
    assert_eq!(
        victim.check_answer(&text, "question", false).fetched_tokens,
        0
    );
    assert!(get_counter(&dishonest, "uploaded_bytes") > 0);
}

#[test]
fn wrong_state_of_a_marked_template_changes_no_answer_and_is_shown_to_the_operator() {
    let [attested_text, unattested_text] =
        ["rule", "other"].map(|topic| create_text(topic, TEXT_TOKENS));
    let mut office = start_member("office", None, Policy::DEFAULT);
    let mut dishonest = start_member(DISHONEST_LABEL, Some(&office), Policy::DEFAULT);
    dishonest.wait_for_summary("office", &[]);
    // One text's state is replaced after its verification, and the other's before it is signed.
    dishonest.check_answer(&attested_text, "first", true);
    dishonest.wait_for_attestations("office", 1);
    let blocks = wait_for_shared_blocks(&dishonest, 1);
    dishonest.restart_without_peers();
    dishonest.check_answer(&unattested_text, "first", true);
    wait_for_shared_blocks(&dishonest, 2);
    dishonest.config.lab.policy = Some(Policy::DEFAULT);
    replace_state(&mut dishonest);
    let path = dishonest.write_file("shared.txt", &unattested_text);
    dishonest.run_json_command(&["template", "share", &path, "--yes"]);
    let request = create_chat_request(&unattested_text, "question");
    assert_ne!(
        dishonest.post_json(CHAT_PATH, &request).parse_json()["choices"][0]["message"]["content"]
            .as_str()
            .unwrap(),
        dishonest.compute_expected_answer(&unattested_text, "question")
    );

    let key_option = office.write_operator_key();
    // The dishonest box accuses the office in turn, and either record may arrive first.
    let accused = wait_until("the operator sees the evidence", || {
        let building = office.run_json_command(&["status", "--building", &key_option]);
        (building["boxes"].as_array()?.iter())
            .find(|entry| entry["label"] == DISHONEST_LABEL && entry["evidence"].is_array())
            .cloned()
    });
    let evidence = &accused["evidence"][0];
    assert_eq!(accused["problems"][0]["code"], "wrong_state");
    assert_eq!(evidence["accuser_label"], "office");
    let header: BlockHeader = from_value(evidence["header"].clone()).unwrap();
    let header = header
        .clone()
        .verify(&header.fingerprint, &header.id)
        .unwrap();
    assert_eq!(accused["id"], header.producer.to_string());
    assert_eq!(
        evidence["signed_digest"],
        header.compute_payload_digest().to_string()
    );
    assert_ne!(evidence["signed_digest"], evidence["recomputed_digest"]);

    // Leaves the dishonest box as the only holder.
    office.restart_without_peers();
    // It found the office's state wrong in turn, and would not send that box's signature.
    dishonest.stop_process(Signal::TERM);
    for path in kvmesh_node::BLOCKLIST_PATHS {
        let _ = std::fs::remove_file(dishonest.config.data_directory.join(path));
    }
    dishonest.start_process();
    let victim = start_member("victim", Some(&office), Policy::NO_REPLICATION);
    victim.wait_for_summary(DISHONEST_LABEL, &blocks);
    let uploaded_bytes = get_counter(&dishonest, "uploaded_bytes");
    for text in [&attested_text, &unattested_text] {
        for is_marked in [true, false] {
            assert_eq!(
                victim
                    .check_answer(text, "question", is_marked)
                    .fetched_tokens,
                0
            );
        }
    }
    assert!(get_counter(&dishonest, "uploaded_bytes") > uploaded_bytes);
}

/// Returns a text for which the last of `labels` ranks last as a verifier, and so is not asked.
fn find_text_for_ranking(labels: [&str; 3]) -> String {
    let ids = labels.map(|label| create_credentials(label).key_pair.public_key());
    let mut texts = (0..).map(|index| create_text(&format!("later{index}x"), TEXT_TOKENS));
    let has_ranking = |text: &String| {
        let test_box = TestBox::start_default();
        test_box.check_answer(text, "question", true);
        let blocks = wait_for_shared_blocks(&test_box, 1);
        let anchor = blocks
            .iter()
            .find(|id| id.index == 0)
            .unwrap()
            .key
            .to_key_hash();
        rank_verifiers(anchor, ids.into_iter()).last() == ids.last()
    };
    texts.find(has_ranking).unwrap()
}

#[test]
fn member_that_marks_correct_guesses_observes_nothing() {
    let [earlier_guess, public_text] =
        ["earlier", "public"].map(|topic| create_text(topic, TEXT_TOKENS));
    // A verifier computes and advertises a text whatever its own household asked.
    let later_guess = find_text_for_ranking([DISHONEST_LABEL, "verifier", "victim"]);
    let guesser = start_member(DISHONEST_LABEL, None, Policy::DEFAULT);
    let verifier = start_member("verifier", Some(&guesser), Policy::DEFAULT);
    guesser.wait_for_summary("verifier", &[]);
    for text in [&public_text, &earlier_guess] {
        guesser.check_answer(text, "guess", true);
    }
    let blocks = wait_for_shared_blocks(&guesser, 2);
    guesser.wait_for_attestations("verifier", 2);
    let victim = start_member("victim", Some(&guesser), Policy::NO_REPLICATION);
    let victim_id = create_credentials("victim").key_pair.public_key();
    victim.wait_for_summary(DISHONEST_LABEL, &blocks);
    let list_requested_keys = || -> Vec<_> {
        let get_keys = |event| match event {
            Event::LookupReceived {
                requester, keys, ..
            } if requester == victim_id => keys,
            _ => Vec::new(),
        };
        [&guesser, &verifier]
            .into_iter()
            .flat_map(TestBox::read_events)
            .flat_map(get_keys)
            .collect()
    };

    for text in [&earlier_guess, &later_guess] {
        assert_eq!(
            victim.check_answer(text, "private", false).fetched_tokens,
            0
        );
    }
    victim.wait_until_saved(2 * FULL_BLOCK_TOKENS);
    assert_eq!(
        guesser
            .check_answer(&later_guess, "guess", true)
            .fetched_tokens,
        0
    );
    assert!(list_requested_keys().is_empty());

    // A marked prompt is observed, and the summary that shows it is later than the private ones.
    victim.check_answer(&public_text, "public", true);
    assert!(!list_requested_keys().is_empty());
    let public_blocks = wait_for_shared_blocks(&victim, 1);
    guesser.wait_for_summary("victim", &public_blocks);
    let mut guessed_blocks = wait_for_shared_blocks(&guesser, 3);
    guessed_blocks.retain(|id| !public_blocks.contains(id));
    // One block could be a false positive of the filter.
    for blocks in guessed_blocks.chunks(FULL_BLOCK_TOKENS / 256) {
        assert!(!guesser.has_seen_blocks("victim", blocks));
    }
}
