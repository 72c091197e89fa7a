//! Faults that other prompt caches have had. Every answer is compared with an uncached one.
//! That caching leaves a real model's output unchanged is tested with the llama.cpp engine.

use kvmesh_core::trace::Event;
use kvmesh_node::Policy;
use rustix::process::Signal;

use crate::harness::{CHAT_PATH, TestBox, create_chat_request, create_text};

const TEXT_TOKENS: usize = 800;
const FULL_BLOCK_TOKENS: usize = 768;
/// Slow enough that fetching over loopback pays.
const PREFILL_TOKENS_PER_S: f64 = 200.0;

fn start_member(label: &str, first_box: Option<&TestBox>, model_version: u32) -> TestBox {
    TestBox::start_with(|test_box| {
        test_box.enrol_box(label, first_box);
        // A box that computed a copy in advance would fetch nothing.
        test_box.config.lab.policy = Some(Policy::NO_REPLICATION);
        test_box.get_stand_in().model_version = Some(model_version);
        test_box.get_stand_in().prefill_tokens_per_s =
            first_box.map(|_| PREFILL_TOKENS_PER_S).or(Some(0.0));
    })
}

/// Returns the only box that serves the state of `text`, a box whose catalog says so, and the verifier.
fn start_holder_and_requester(text: &str) -> (TestBox, TestBox, TestBox) {
    let holder = start_member("holder", None, 0);
    holder.close_invitation(&["holder", "verifier", "requester", "other"]);
    let mut verifier = start_member("verifier", Some(&holder), 0);
    holder.wait_for_summary("verifier", &[]);
    holder.check_answer(text, "first", true);
    holder.wait_for_attestations("verifier", 1);
    verifier.restart_without_peers();
    let mut blocks = holder.wait_until_saved(FULL_BLOCK_TOKENS);
    blocks.retain(|id| id.token_count == 256);
    let requester = start_member("requester", Some(&holder), 0);
    requester.wait_for_summary("holder", &blocks);
    (holder, requester, verifier)
}

#[test]
fn state_of_other_weights_or_tokenizer_under_the_same_name_is_not_reused() {
    let text = create_text("rule", TEXT_TOKENS);
    for (model_version, tokenizer_version) in [(1, 0), (0, 1)] {
        let mut test_box = TestBox::start_default();
        let old_answer = test_box.compute_expected_answer(&text, "question");
        test_box.check_answer(&text, "question", true);
        test_box.wait_until_saved(FULL_BLOCK_TOKENS);
        test_box.stop_process(Signal::TERM);
        test_box.get_stand_in().model_version = Some(model_version);
        test_box.get_stand_in().tokenizer_version = Some(tokenizer_version);
        test_box.start_process();
        assert_ne!(
            test_box.compute_expected_answer(&text, "question"),
            old_answer
        );
        assert_eq!(
            test_box
                .check_answer(&text, "question", true)
                .count_cached_tokens(),
            0
        );
    }
}

#[test]
fn state_of_a_member_with_other_weights_is_not_fetched() {
    let text = create_text("rule", TEXT_TOKENS);
    let (holder, _requester, _verifier) = start_holder_and_requester(&text);
    let other_box = start_member("other", Some(&holder), 1);
    other_box.wait_for_members(4);
    assert_eq!(
        other_box
            .check_answer(&text, "question", true)
            .count_cached_tokens(),
        0
    );
}

#[test]
fn deleted_truncated_or_corrupt_block_file_is_a_miss() {
    type DamageFunction = fn(&std::path::Path, Vec<u8>) -> std::io::Result<()>;
    let damage_functions: [DamageFunction; 3] = [
        |path, _| std::fs::remove_file(path),
        |path, bytes| std::fs::write(path, &bytes[..bytes.len() / 2]),
        |path, mut bytes| {
            *bytes.last_mut().unwrap() ^= 1;
            std::fs::write(path, bytes)
        },
    ];
    let text = create_text("rule", TEXT_TOKENS);
    // A copy in memory would spare the prompt its flash reads.
    let policy = Policy {
        preloads_prefix: false,
        keeps_decoded_blocks: false,
        ..Policy::DEFAULT
    };
    for damage_file in damage_functions {
        let test_box = TestBox::start_with(|test_box| test_box.config.lab.policy = Some(policy));
        test_box.check_answer(&text, "question", true);
        test_box.wait_until_saved(FULL_BLOCK_TOKENS);
        // Replaces the state that the engine still holds.
        test_box.check_answer("unrelated", "question", false);
        for path in test_box
            .list_block_files()
            .iter()
            .filter(|path| path.extension().unwrap() == "block")
        {
            damage_file(path, std::fs::read(path).unwrap()).unwrap();
        }
        let sources = test_box.check_answer(&text, "question", true);
        assert!(
            sources.computed_tokens >= FULL_BLOCK_TOKENS - 1,
            "{sources:?}"
        );
    }
}

#[test]
fn shared_and_private_blocks_are_reused_after_a_kill() {
    for is_marked in [true, false] {
        let text = create_text("rule", TEXT_TOKENS);
        let mut test_box = TestBox::start_default();
        assert_eq!(
            test_box
                .check_answer(&text, "first", is_marked)
                .count_cached_tokens(),
            0
        );
        test_box.wait_until_saved(FULL_BLOCK_TOKENS);
        test_box.stop_process(Signal::KILL);
        test_box.start_process();
        assert!(
            test_box
                .check_answer(&text, "second", is_marked)
                .local_tokens
                >= FULL_BLOCK_TOKENS
        );
    }
}

#[test]
fn separate_processes_derive_equal_keys_and_share_state() {
    let text = create_text("rule", TEXT_TOKENS);
    let (_holder, requester, _verifier) = start_holder_and_requester(&text);
    let sources = requester.check_answer(&text, "second", true);
    assert!(sources.fetched_tokens >= 256, "{sources:?}");
}

#[test]
fn prompt_is_computed_when_the_holder_hangs() {
    let text = create_text("rule", TEXT_TOKENS);
    let (holder, requester, _verifier) = start_holder_and_requester(&text);
    holder.send_signal(Signal::STOP);
    assert_eq!(
        requester.check_answer(&text, "second", true).fetched_tokens,
        0
    );
    assert!(
        requester
            .read_events()
            .iter()
            .any(|event| matches!(event, Event::FetchAbandoned { .. }))
    );
}

#[test]
fn false_hit_does_not_reach_the_client() {
    let text = create_text("rule", TEXT_TOKENS);
    let (mut holder, requester, _verifier) = start_holder_and_requester(&text);
    holder.check_answer("unrelated", "question", false);
    holder
        .list_block_files()
        .iter()
        .for_each(|path| drop(std::fs::remove_file(path)));
    assert!(
        requester
            .check_answer(&text, "second", true)
            .computed_tokens
            >= 256
    );
    holder.stop_process(Signal::TERM);
    assert!(
        holder
            .read_events()
            .iter()
            .any(|event| matches!(event, Event::LookupReceived { .. }))
    );
}

#[test]
fn concurrent_chats_with_a_common_prefix_are_isolated() {
    let test_box =
        TestBox::start_with(|test_box| test_box.get_stand_in().decode_time_s = Some(0.001));
    std::thread::scope(|scope| {
        for chat_index in 0..8 {
            let test_box = &test_box;
            scope.spawn(move || {
                let text = format!(
                    "{} {}",
                    create_text("rule", 300),
                    create_text(&format!("chat{chat_index}-"), 40 * chat_index)
                );
                for turn_index in 0..4 {
                    test_box.check_answer(
                        &text,
                        &format!("question {turn_index}"),
                        chat_index % 2 == 0,
                    );
                }
            });
        }
    });
}

#[test]
fn prompts_with_timestamps_do_not_evict_a_popular_prefix() {
    let text = create_text("rule", TEXT_TOKENS);
    for is_marked in [true, false] {
        // The budget holds three such texts.
        let test_box =
            TestBox::start_with(|test_box| test_box.config.cache.budget_bytes = 10_000_000);
        for index in 0..5 {
            test_box.check_answer(&text, &format!("question {index}"), is_marked);
            test_box.wait_until_saved(FULL_BLOCK_TOKENS);
        }
        for second in 0..20 {
            test_box.check_answer(&format!("08:00:{second:02} {text}"), "question", is_marked);
            // Lets the save finish, so that it can evict.
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        let sources = test_box.check_answer(&text, "last question", is_marked);
        assert!(
            sources.local_tokens >= FULL_BLOCK_TOKENS,
            "is_marked {is_marked}: {sources:?}"
        );
    }
}

#[test]
fn prompt_beyond_the_context_is_refused_with_its_count_and_the_limit() {
    let test_box = TestBox::start_default();
    let mut request = create_chat_request(&create_text("word", 9000), "question");
    for (path, is_streamed) in [
        (CHAT_PATH, false),
        (CHAT_PATH, true),
        ("/api/chat", false),
        ("/api/chat", true),
    ] {
        request["stream"] = is_streamed.into();
        let response = test_box.post_json(path, &request);
        assert_eq!(response.status, 400);
        assert!(
            response.text.contains("9006 tokens") && response.text.contains("8192 tokens"),
            "{}",
            response.text
        );
    }
}
