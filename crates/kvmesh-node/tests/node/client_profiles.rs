//! Households whose clients send the same tools and instructions.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_clients::{DerivationOptions, Recording, derive_profile};
use kvmesh_engine::stand_in::StandInConfig;
use kvmesh_engine::{EngineProfile, Message, Prompt, Role};
use kvmesh_node::{
    CompletionEvent, CompletionRequest, ProfileVersion, REBUILD_ALLOWANCE, TokenSources,
};
use kvmesh_sim::run_simulation;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep_until};

use crate::harness::*;

const DEVICE_TOKENS: usize = 60;
const TOOL_TOKENS: usize = 300;
/// The devices, the room, the question and the markers of their messages.
const MAX_PRIVATE_TOKENS: usize = DEVICE_TOKENS + 20;
/// In the profile's order.
const PUBLIC_TOOLS: [&str; 4] = ["light", "climate", "cover", "fan"];

#[derive(Clone, Copy)]
struct Flat {
    name: &'static str,
    instructions: &'static str,
    tool_names: &'static [&'static str],
}

const FLAT: Flat = Flat {
    name: "flat",
    instructions: "instruction",
    tool_names: &["climate", "cover", "fan", "light"],
};

fn create_house_text(edit: &str) -> String {
    create_text(edit, 600)
}

fn create_tools(names: &[&str]) -> Vec<Value> {
    let create_tool = |name: &&str| {
        let description = create_text(name, TOOL_TOKENS);
        json!({"function": {"name": format!("{name}__set"), "description": description}})
    };
    names.iter().map(create_tool).collect()
}

impl Flat {
    fn create_paragraphs(&self) -> [String; 2] {
        let devices = create_text(self.name, DEVICE_TOKENS);
        [
            create_text(self.instructions, 200),
            format!("{devices}\n\nin the hall"),
        ]
    }

    fn create_request(&self) -> CompletionRequest {
        create_chat(&[self.create_paragraphs().join("\n\n")], self.tool_names)
    }

    /// What a box without a cache is expected to compute.
    fn create_arranged_request(&self, house_text: &str) -> CompletionRequest {
        let [instructions, rest] = self.create_paragraphs();
        let mut names = self.tool_names.to_vec();
        names.sort_by_key(|name| {
            PUBLIC_TOOLS
                .iter()
                .position(|other| other == name)
                .unwrap_or(9)
        });
        match self.instructions == FLAT.instructions {
            true => create_chat(&[format!("{house_text}\n{instructions}"), rest], &names),
            false => create_chat(
                &[house_text.into(), format!("{instructions}\n\n{rest}")],
                &names,
            ),
        }
    }
}

fn create_chat(system_texts: &[String], tool_names: &[&str]) -> CompletionRequest {
    let messages = (system_texts
        .iter()
        .map(|text| Message::new(Role::System, text)))
    .chain([Message::new(Role::User, "a short question")]);
    CompletionRequest {
        prompt: Prompt::Chat {
            messages: messages.collect(),
            tools: create_tools(tool_names),
        },
        ..create_request("", 0)
    }
}

async fn publish_profile(mesh: &TestMesh, name: &str, tool_names: &'static [&'static str]) {
    let homes = [
        ("first", tool_names),
        ("second", tool_names),
        ("second", &tool_names[3..]),
    ];
    let recordings = homes.map(|(name, tool_names)| Recording {
        model: None,
        system_text: Flat { name, ..FLAT }.create_paragraphs().join("\n\n"),
        tools: create_tools(tool_names),
    });
    let mut profile = derive_profile(&recordings, &DerivationOptions::default())
        .unwrap()
        .profile;
    profile.templates = vec!["house".into()];
    let (operator, text) = (create_operator(), profile.encode());
    (operator
        .edit_client_profile(mesh.get_mesh(0), name, Some(&text))
        .await)
        .unwrap();
}

async fn start_mesh() -> TestMesh {
    let settings = Settings {
        cache_budget_bytes: 80_000_000,
        ..Settings::with_realistic_engine()
    };
    let mesh = TestMesh::start(3, settings).await;
    mesh.publish_template("house", &create_house_text("rule"))
        .await;
    sleep_seconds(120).await;
    publish_profile(&mesh, "voice", FLAT.tool_names).await;
    mesh
}

async fn start_prepared_mesh() -> TestMesh {
    let mesh = start_mesh().await;
    sleep_seconds(600).await;
    mesh
}

/// Sends `request` to box 1. Returns the computed tokens, and the answer with its profile.
async fn ask_model(
    mesh: &TestMesh,
    model: &str,
    request: CompletionRequest,
) -> (usize, (Vec<u8>, Option<ProfileVersion>)) {
    let (model, mut completion) = mesh.nodes[1]
        .submit_to_model(Some(model), request)
        .await
        .unwrap();
    let (mut text, mut sources) = (Vec::new(), TokenSources::default());
    while let Some(event) = completion.next_event().await {
        match event {
            CompletionEvent::Prefilled(prefilled) => sources = prefilled,
            CompletionEvent::Token(token) => text.extend(token),
            _ => {}
        }
    }
    (sources.computed_tokens, (text, model.client_profile))
}

/// Returns the computed tokens.
async fn send_command(mesh: &TestMesh, flat: Flat, edit: &str) -> usize {
    let expected_request = flat.create_arranged_request(&create_house_text(edit));
    let (token_count, (text, profile)) = ask_model(mesh, "house", flat.create_request()).await;
    assert_eq!(text, compute_reference_answer(&expected_request).await);
    assert_eq!(
        profile.map(|id| (id.name, id.version)),
        Some(("voice".into(), 1))
    );
    token_count
}

#[test]
fn first_command_computes_only_private_parts() {
    run_simulation(async {
        let mesh = start_prepared_mesh().await;
        let unrecorded_flat = Flat {
            tool_names: &["fan", "light", "script"],
            ..FLAT
        };
        let edited_flat = Flat {
            instructions: "edited",
            ..FLAT
        };
        for (flat, extra_tokens) in [
            (FLAT, 0),
            (unrecorded_flat, TOOL_TOKENS),
            (edited_flat, 200),
        ] {
            let token_count = send_command(&mesh, flat, "rule").await;
            assert!(
                token_count <= MAX_PRIVATE_TOKENS + extra_tokens,
                "{token_count}"
            );
        }
    });
}

#[test]
fn answer_is_the_same_before_the_preparation_and_after_a_restart() {
    run_simulation(async {
        let mut mesh = start_mesh().await;
        assert!(send_command(&mesh, FLAT, "rule").await > 3 * TOOL_TOKENS);
        sleep_seconds(600).await;
        mesh.restart_node(1).await;
        sleep_seconds(1).await;
        let flat = Flat {
            name: "other",
            tool_names: &["light", "cover"],
            ..FLAT
        };
        assert!(send_command(&mesh, flat, "rule").await <= MAX_PRIVATE_TOKENS);
    });
}

#[test]
fn staged_text_is_prepared_before_its_activation() {
    run_simulation(async {
        let mesh = start_prepared_mesh().await;
        mesh.stage_template("house", &create_house_text("edit"))
            .await;
        sleep_seconds(600).await;
        mesh.publish_template("house", &create_house_text("edit"))
            .await;
        assert!(send_command(&mesh, FLAT, "edit").await <= MAX_PRIVATE_TOKENS);
    });
}

#[test]
fn profile_is_prepared_again_after_an_edit_within_the_last_slice() {
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 80_000_000,
            engine: StandInConfig::default().with_profile(EngineProfile {
                reuses_generated_state: true,
                reuses_whole_slices: true,
                ..EngineProfile::default()
            }),
            ..Settings::default()
        };
        let mesh = TestMesh::start(3, settings).await;
        let create_text = |last_word| format!("{} {last_word}", create_house_text("rule"));
        mesh.publish_template("house", &create_text("ten")).await;
        publish_profile(&mesh, "voice", FLAT.tool_names).await;
        sleep_seconds(600).await;
        mesh.publish_template("house", &create_text("nine")).await;
        sleep_seconds(600).await;
        let (token_count, _) = ask_model(&mesh, "house", FLAT.create_request()).await;
        assert!(token_count <= MAX_PRIVATE_TOKENS + 16, "{token_count}");
    });
}

#[test]
fn devices_before_a_changing_line_are_rebuilt_on_a_staged_text() {
    run_simulation(async {
        let mesh = start_prepared_mesh().await;
        let send_at = async |minute| {
            let text = format!(
                "{}\nIt is 9:{minute}",
                FLAT.create_paragraphs().join("\n\n")
            );
            ask_model(&mesh, "house", create_chat(&[text], FLAT.tool_names))
                .await
                .0
        };
        for minute in 10..13 {
            send_at(minute).await;
        }
        mesh.stage_template("house", &create_house_text("edit"))
            .await;
        sleep_seconds(600).await;
        mesh.publish_template("house", &create_house_text("edit"))
            .await;
        sleep_seconds(1).await;
        let token_count = send_at(30).await;
        assert!(token_count < DEVICE_TOKENS / 2, "{token_count}");
    });
}

#[test]
fn prepared_blocks_do_not_exhaust_the_rebuild_budget_of_a_slow_box() {
    run_simulation(async {
        let mut settings = Settings {
            cache_budget_bytes: 200_000_000,
            ..Settings::with_realistic_engine()
        };
        let tokens_per_s = (4 * TOOL_TOKENS) as f64 / (1.5 * REBUILD_ALLOWANCE.as_secs_f64());
        settings.engine.prefill_tokens_per_s = Some(tokens_per_s);
        let mesh = TestMesh::start(3, settings).await;
        mesh.publish_template("house", &create_house_text("rule"))
            .await;
        publish_profile(&mesh, "voice", FLAT.tool_names).await;
        for _ in 0..2 {
            send_command(&mesh, FLAT, "rule").await;
        }
        // Refills the background budget.
        sleep_seconds(3 * 86_400).await;
        mesh.stage_template("house", &create_house_text("edit"))
            .await;
        sleep_seconds(3600).await;
        mesh.publish_template("house", &create_house_text("edit"))
            .await;
        let token_count = send_command(&mesh, FLAT, "edit").await;
        assert!(token_count < DEVICE_TOKENS / 2, "{token_count}");
    });
}

#[test]
fn other_requests_keep_their_order() {
    run_simulation(async {
        let mesh = start_prepared_mesh().await;
        let (house_text, text) = (
            create_house_text("rule"),
            FLAT.create_paragraphs().join("\n\n"),
        );
        let pasted_request = create_chat(&[format!("{house_text}\n{text}")], FLAT.tool_names);
        let marked_request = CompletionRequest {
            shared_prefix_bytes: 20,
            ..FLAT.create_request()
        };
        let cases = [
            ("", pasted_request),
            ("house", marked_request),
            ("house", create_chat(&["other text".into()], &["script"])),
        ];
        let collect_answers = async || {
            let mut answers = Vec::new();
            for (model, request) in &cases {
                answers.push(ask_model(&mesh, model, request.clone()).await.1);
            }
            answers
        };
        let actual_answers = collect_answers().await;
        (create_operator()
            .edit_client_profile(mesh.get_mesh(0), "voice", None)
            .await)
            .unwrap();
        assert_eq!(actual_answers, collect_answers().await);
    });
}

#[test]
fn best_profile_applies_until_it_is_removed() {
    run_simulation(async {
        let mesh = start_prepared_mesh().await;
        publish_profile(&mesh, "another", &["a", "b", "c", "light"]).await;
        send_command(&mesh, FLAT, "rule").await;
        let operator = create_operator();
        for (name, expected) in [("voice", Some("another")), ("another", None)] {
            operator
                .edit_client_profile(mesh.get_mesh(0), name, None)
                .await
                .unwrap();
            let submission = mesh.nodes[1].submit_to_model(Some("house"), FLAT.create_request());
            let profile = submission.await.unwrap().0.client_profile;
            assert_eq!(profile.map(|profile| profile.name).as_deref(), expected);
        }
    });
}

#[test]
fn private_prompts_evict_no_prepared_block() {
    run_simulation(async {
        let mesh = start_prepared_mesh().await;
        let expected_statuses = mesh.nodes[1].get_status().client_profiles;
        assert!(expected_statuses[0].saved_token_count > 4 * TOOL_TOKENS);
        for index in 0..30 {
            let text = create_text(&format!("private{}x", index / 2), 2000);
            mesh.ask(1, create_request(&text, 0)).await;
            sleep_seconds(10).await;
        }
        let status = mesh.nodes[1].get_status();
        assert!(status.private_bytes > status.cache_budget_bytes * 3 / 4);
        assert_eq!(status.client_profiles, expected_statuses);
    });
}

/// Returns every packet's time, path and size, and the blocks that box 1 can advertise.
fn record_observations(flat: Flat) -> impl PartialEq + std::fmt::Debug {
    run_simulation(async move {
        let mesh = start_prepared_mesh().await;
        let (packets, start_time) = (Arc::new(Mutex::new(Vec::new())), Instant::now());
        let recorder = packets.clone();
        mesh.network.set_packet_filter(move |packet| {
            let path = (packet.source, packet.destination);
            (recorder.lock()).push((start_time.elapsed(), path, packet.payload.len()));
            true
        });
        for time_s in [100, 200] {
            send_command(&mesh, flat, "rule").await;
            sleep_until(start_time + Duration::from_secs(time_s)).await;
        }
        mesh.stage_template("house", &create_house_text("edit"))
            .await;
        sleep_until(start_time + Duration::from_secs(1200)).await;
        let mut ids = Vec::from_iter(
            mesh.nodes[1]
                .store()
                .list_blocks()
                .iter()
                .map(|block| block.id),
        );
        ids.retain(|id| id.scope == kvmesh_core::key::Scope::Shared);
        ids.sort();
        let packets = std::mem::take(&mut *packets.lock());
        assert!(!packets.is_empty() && !ids.is_empty());
        (packets, ids, mesh.nodes[1].get_status().client_profiles)
    })
}

#[test]
fn flats_with_different_devices_and_tools_send_the_same_packets() {
    let other_flat = Flat {
        name: "other",
        tool_names: &["light", "script"],
        ..FLAT
    };
    assert_eq!(record_observations(FLAT), record_observations(other_flat));
}
