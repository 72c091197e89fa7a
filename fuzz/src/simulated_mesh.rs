//! Whole boxes, with their HTTP routers, in virtual time.

use std::time::Duration;

use axum::Router;
use kvmesh::Grant;
use kvmesh::config::Config;
use kvmesh_core::identity::KeyPair;
use kvmesh_engine::stand_in::{StandInConfig, load_model};
use kvmesh_engine::{Message, Model, Prompt, Role, generate_uncached};
use kvmesh_net::mesh::{Credentials, Invitation, Mesh, MeshConfig, Operator};
use kvmesh_net::neighbors::NeighborConfig;
use kvmesh_node::{Node, NodeConfig, Policy};
use kvmesh_platform::Platform;
use kvmesh_sim::{LinkConfig, SimNetwork, get_node_address, run_simulation};
use serde_json::{Value, json};

use crate::http::send_request;

const ANSWER_TOKENS: usize = 2;

pub async fn sleep_seconds(duration_s: u64) {
    tokio::time::sleep(Duration::from_secs(duration_s)).await;
}

pub fn create_operator() -> Operator {
    Operator::new(KeyPair::from_seed([255; 32]))
}

pub fn create_invitation() -> Invitation {
    create_operator().create_invitation([254; 32])
}

pub fn create_key_pair(index: usize) -> KeyPair {
    KeyPair::from_seed([index as u8; 32])
}

pub fn create_credentials(index: usize) -> Credentials {
    Credentials::enrol(
        &create_invitation(),
        create_key_pair(index),
        format!("flat {index}"),
    )
}

pub fn create_text(word: &str, token_count: usize) -> String {
    format!("{word} ").repeat(token_count)
}

/// Has little state per token, so that a transfer takes few packets.
fn create_model() -> Model {
    let mut model = load_model(StandInConfig {
        is_compact: true,
        ..StandInConfig::default()
    });
    let removed_bytes = model.info.padding_bytes_per_token - 8;
    model.info.padding_bytes_per_token -= removed_bytes;
    model.info.state_bytes_per_token -= removed_bytes;
    model
}

/// Joins through box 0.
pub async fn start_mesh(platform: &Platform, index: usize) -> Mesh {
    let config = MeshConfig {
        credentials: create_credentials(index),
        join_addresses: vec![get_node_address(0)],
        fingerprint: create_model().info.fingerprint,
    };
    Mesh::start(platform, config)
        .await
        .expect("the simulated disk has no faults")
}

pub struct SimulatedBox {
    pub node: Node,
    pub mesh: Mesh,
    pub router: Router,
}

impl SimulatedBox {
    /// The owner's token is `owner`.
    pub async fn start(platform: Platform, index: usize) -> Self {
        let mesh = start_mesh(&platform, index).await;
        let node_config = NodeConfig {
            key_pair: create_key_pair(index),
            policy: Policy::DEFAULT,
            cache_budget_bytes: 100_000,
            queue_capacity: 2,
            neighbors: NeighborConfig::default(),
            locator: None,
        };
        let node = Node::start(&platform, node_config, create_model(), Some(mesh.clone())).await;
        let mut config = Config::default();
        config
            .http
            .allowed_origins
            .push("https://chat.example".into());
        let router = kvmesh::create_router(node.clone(), platform, &config, "owner".into()).await;
        Self { node, mesh, router }
    }

    /// Marks `system_text`, and checks the answer against one computed without a cache.
    pub async fn check_answer(&self, system_text: &str) {
        let body = json!({"max_tokens": ANSWER_TOKENS, "messages": [
            {"role": "system", "content": system_text},
            {"role": "user", "content": "question"},
        ]});
        let request = format!(
            "POST /v1/chat/completions\nKvmesh-Shared-Prefix-Bytes: {}\n\n{body}",
            system_text.len()
        );
        let (_, body) = send_request(&self.router, request.as_bytes())
            .await
            .expect("the request is well-formed");
        let response: Value = serde_json::from_slice(&body).expect("the response is JSON");
        let prompt = Prompt::Chat {
            messages: vec![
                Message::new(Role::System, system_text),
                Message::new(Role::User, "question"),
            ],
            tools: Vec::new(),
        };
        let mut model = load_model(StandInConfig {
            is_compact: true,
            ..StandInConfig::default().without_delay()
        });
        let expected = generate_uncached(&mut model, &prompt, ANSWER_TOKENS)
            .await
            .expect("the prompt fits the context");
        assert_eq!(
            response["choices"][0]["message"]["content"], expected,
            "{response}"
        );
    }

    /// Requests the pages that show what other boxes have sent.
    pub async fn check_status_pages(&self) {
        // The token is decoded, and so may be mutated and refused.
        let token =
            Grant::create_token(create_operator().key_pair(), &self.mesh.local_id(), None, 1);
        let request = format!("GET /admin/building\nAuthorization: Bearer {token}\n");
        send_request(&self.router, request.as_bytes()).await;
        for path in [
            "/status?probe=true",
            "/admin/building",
            "/metrics",
            "/v1/models",
        ] {
            let request = format!("GET {path}\nAuthorization: Bearer owner\n");
            let (parts, body) = send_request(&self.router, request.as_bytes())
                .await
                .expect("the request is well-formed");
            assert_eq!(parts.status, 200, "{path}: {body:?}");
        }
    }
}

/// Runs `scenario` on a new network, and fails if a task of any box has panicked.
pub fn run_on_network(box_count: usize, scenario: impl AsyncFnOnce(&SimNetwork)) {
    run_simulation(async {
        let network = SimNetwork::new(LinkConfig::flat(box_count));
        scenario(&network).await;
        for index in 0..box_count {
            network.kill_node(index);
            assert!(
                !network.has_panicked(index),
                "a task of box {index} panicked"
            );
        }
    });
}
