//! A small simulated mesh of nodes.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use kvmesh_core::Token;
use kvmesh_core::attestation::rank_verifiers;
use kvmesh_core::block::VerifiedSlice;
use kvmesh_core::codec::encode;
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_core::key::PrivateSalt;
use kvmesh_core::layout::{Boundaries, KeySpace, Layout};
use kvmesh_core::template::{Advertisement, TemplateText, TemplateVersion};
use kvmesh_engine::stand_in::{StandInConfig, load_model};
use kvmesh_engine::{
    EncodedPrompt, Engine, EngineError, EngineProfile, GeneratedToken, Message, Model, Prompt,
    PromptError, Role, Sampling, Snapshot, StateCopy, Tokenizer,
};
use kvmesh_log::templates::TemplateEdit;
use kvmesh_net::log::names::NamingError;
use kvmesh_net::mesh::{Credentials, MemberTopic, Mesh, MeshConfig, Operator, Urgency};
use kvmesh_net::neighbors::NeighborConfig;
use kvmesh_node::{CompletionEvent, CompletionRequest, Node, NodeConfig, Policy, TokenSources};
use kvmesh_platform::Spawner;
use kvmesh_sim::{LinkConfig, SimNetwork, get_node_address};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

const ANSWER_TOKENS: usize = 8;
const INVITATION_SEED: [u8; 32] = [3; 32];

pub async fn sleep_seconds(duration_s: u64) {
    sleep(Duration::from_secs(duration_s)).await;
}

/// `token_count` words, each followed by a space.
pub fn create_text(name: &str, token_count: usize) -> String {
    (0..token_count)
        .map(|index| format!("{name}{index} "))
        .collect()
}

pub fn create_request(system_message: &str, shared_prefix_bytes: usize) -> CompletionRequest {
    let messages = vec![
        Message::new(Role::System, system_message),
        Message::new(Role::User, "a short question"),
    ];
    CompletionRequest {
        prompt: Prompt::Chat {
            messages,
            tools: Vec::new(),
        },
        shared_prefix_bytes,
        cache_salt: None,
        sampling: Sampling::default(),
        max_tokens: Some(ANSWER_TOKENS),
        is_streamed: true,
    }
}

pub fn create_marked_request(text: &str) -> CompletionRequest {
    create_request(text, text.len())
}

/// Describes `text` as a marked template without a base.
pub fn create_advertisement(text: &str, is_trending: bool) -> Advertisement {
    create_aligned_advertisement(text, is_trending, 1)
}

pub fn create_aligned_advertisement(
    text: &str,
    is_trending: bool,
    alignment_tokens: usize,
) -> Advertisement {
    let model = load_model(StandInConfig {
        is_compact: true,
        ..StandInConfig::default()
    });
    let key_space = KeySpace {
        fingerprint: model.info.fingerprint,
        salt: PrivateSalt([0; 32]).into(),
        legacy_keys: None,
        alignment_tokens,
    };
    let tokens = model.tokenizer.encode_template(text).unwrap();
    let boundaries = Boundaries {
        marked: tokens.len(),
        ..Boundaries::default()
    };
    let layout = Layout::new(&key_space, tokens, boundaries);
    let text = TemplateText {
        base_name: None,
        suffix: text.into(),
    };
    let version = TemplateVersion {
        id: text.derive_id(&key_space.fingerprint),
        anchor: layout.get_anchor().unwrap(),
    };
    Advertisement {
        trending_text: is_trending.then_some(text),
        ..Advertisement::new(version, None, &layout)
    }
}

pub fn publish_advertisement(mesh: &Mesh, slot: u16, advertisement: &Advertisement) {
    let (topic, body) = (MemberTopic::TemplateAdvertisement, encode(advertisement));
    assert!(
        slot < topic.get_slot_count(),
        "slot {slot} is reserved for named templates"
    );
    mesh.publish_record(topic, slot, body.into(), Urgency::Immediate)
        .unwrap();
}

/// The qualified verifiers of the marked `text`, in rank order.
pub fn rank_verifier_indexes(node_count: usize, text: &str) -> Vec<usize> {
    let get_id = |index: usize| KeyPair::from_seed([index as u8; 32]).public_key();
    let anchor = create_advertisement(text, false).version.anchor;
    (rank_verifiers(anchor, (0..node_count).map(get_id)).into_iter())
        .filter_map(|id| (0..node_count).find(|index| get_id(*index) == id))
        .collect()
}

/// A text whose first verifier among 3 boxes is `verifier_index`, so that no other box computes it.
pub fn create_text_with_verifier(verifier_index: usize, token_count: usize) -> String {
    (0..)
        .map(|number| create_text(&format!("w{number}x"), token_count))
        .find(|text| rank_verifier_indexes(3, text)[0] == verifier_index)
        .unwrap()
}

#[derive(Debug)]
pub struct Answer {
    pub is_identical: bool,
    pub text: String,
    pub ttft_s: f64,
    pub duration_s: f64,
    pub sources: TokenSources,
}

#[derive(Clone)]
pub struct Settings {
    pub policy: Policy,
    pub cache_budget_bytes: u64,
    pub neighbor_count: usize,
    pub is_compact: bool,
    /// Its `is_compact` is ignored.
    pub engine: StandInConfig,
    pub queue_capacity: usize,
    /// These boxes sign and serve slices that went through `corrupt_slice`.
    pub dishonest_indexes: Vec<usize>,
    pub corrupt_slice: fn(Bytes) -> Bytes,
    /// After an import, this box's engine fails until its state is erased, as a real one does with NaN.
    pub overflowing_index: Option<usize>,
    /// These boxes have a context of 256 tokens.
    pub short_context_indexes: Vec<usize>,
    /// The boxes from this index on have a second invitation, which stays open.
    pub first_batch_size: usize,
    /// The duration of each computation on another thread. With it, no prompt may be tokenized elsewhere.
    pub blocking_delay: Option<Duration>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            policy: Policy::DEFAULT,
            cache_budget_bytes: 48_000_000,
            neighbor_count: 24,
            queue_capacity: 2,
            is_compact: true,
            engine: StandInConfig::default(),
            dishonest_indexes: Vec::new(),

            overflowing_index: None,
            short_context_indexes: Vec::new(),
            first_batch_size: usize::MAX,
            blocking_delay: None,
            corrupt_slice: |slice| [&[!slice[0]], &slice[1..]].concat().into(),
        }
    }
}

impl Settings {
    /// Like the real model: imports take time, and the state of an answer is not reusable.
    pub fn with_realistic_engine() -> Self {
        Self {
            engine: StandInConfig::default().with_profile(EngineProfile {
                import_s_per_token: 0.001,
                reuses_generated_state: false,
                ..EngineProfile::default()
            }),
            queue_capacity: 16,
            ..Self::default()
        }
    }
}

pub struct TestMesh {
    pub network: SimNetwork,
    pub nodes: Vec<Node>,
    pub settings: Settings,
    /// By node index: the calls of `Tokenizer::encode_template`.
    pub template_encoding_counts: Vec<Arc<AtomicUsize>>,
}

pub fn create_operator() -> Operator {
    Operator::new(KeyPair::from_seed([255; 32]))
}

impl TestMesh {
    /// The packets since the start that the running boxes exchange even while idle.
    pub fn count_periodic_packets(&self) -> u64 {
        let meshes = self.nodes.iter().filter_map(Node::mesh);
        meshes.map(|mesh| mesh.count_periodic_packets()).sum()
    }

    pub async fn start(node_count: usize, settings: Settings) -> Self {
        let mesh = Self::start_with_open_invitation(node_count, settings).await;
        mesh.close_invitation(0..node_count).await;
        sleep_seconds(240).await;
        mesh
    }

    pub async fn start_with_open_invitation(node_count: usize, settings: Settings) -> Self {
        let mut mesh = Self {
            network: SimNetwork::new(LinkConfig::flat(node_count)),
            nodes: Vec::new(),
            template_encoding_counts: (0..node_count).map(|_| Arc::default()).collect(),
            settings,
        };
        for index in 0..node_count {
            let node = mesh.start_node(index).await;
            mesh.nodes.push(node);
        }
        sleep_seconds(60).await;
        mesh
    }

    /// Closes the invitation through node 0, and expels the nodes that are not in `kept_indexes`.
    pub async fn close_invitation(&self, kept_indexes: impl IntoIterator<Item = usize>) {
        let operator = create_operator();
        let ids = kept_indexes.into_iter().map(|index| self.get_id(index));
        let invitation = operator.create_invitation(INVITATION_SEED).id();
        let closure = operator.sign_closure_with_boxes(invitation, ids.collect());
        self.get_mesh(0)
            .confirm_change(&closure.unwrap(), None)
            .await
            .unwrap();
    }

    async fn start_node(&self, index: usize) -> Node {
        let mut platform = self.network.start_node(index);
        if let Some(delay) = self.settings.blocking_delay {
            let spawner = platform.spawner.clone();
            platform.spawner = Arc::new(DelayingSpawner { spawner, delay });
        }
        let key_pair = KeyPair::from_seed([index as u8; 32]);
        let mut model = load_model(StandInConfig {
            is_compact: self.settings.is_compact,
            ..self.settings.engine
        });
        if self.settings.short_context_indexes.contains(&index) {
            model.info.context_tokens = 256;
        }
        model.tokenizer = Arc::new(CountingTokenizer {
            tokenizer: model.tokenizer,
            call_count: self.template_encoding_counts[index].clone(),
            requires_other_thread: self.settings.blocking_delay.is_some(),
        });
        model.engine = Box::new(FaultyEngine {
            engine: model.engine,
            corrupt_slice: (self.settings.dishonest_indexes.contains(&index))
                .then_some(self.settings.corrupt_slice),

            overflows_on_import: self.settings.overflowing_index == Some(index),
            has_overflowed: false,
        });
        let mesh_config = MeshConfig {
            credentials: Credentials::enrol(
                &create_operator().create_invitation(
                    match index < self.settings.first_batch_size {
                        true => INVITATION_SEED,
                        false => [4; 32],
                    },
                ),
                key_pair.clone(),
                format!("flat {index}"),
            ),
            join_addresses: vec![get_node_address(0)],
            fingerprint: model.info.fingerprint,
        };
        let config = NodeConfig {
            key_pair,
            policy: self.settings.policy,
            cache_budget_bytes: self.settings.cache_budget_bytes,
            queue_capacity: self.settings.queue_capacity,
            neighbors: NeighborConfig {
                neighbor_count: self.settings.neighbor_count,
                ..NeighborConfig::default()
            },
            locator: None,
        };
        Node::start(
            &platform,
            config,
            model,
            Some(Mesh::start(&platform, mesh_config).await.unwrap()),
        )
        .await
    }

    pub async fn restart_node(&mut self, index: usize) {
        self.network.power_off_node(index);
        self.start_node_again(index).await;
    }

    pub async fn start_node_again(&mut self, index: usize) {
        self.nodes[index] = self.start_node(index).await;
    }

    pub fn get_mesh(&self, index: usize) -> &Mesh {
        self.nodes[index].mesh().unwrap()
    }

    pub fn get_id(&self, index: usize) -> NodeId {
        self.get_mesh(index).local_id()
    }

    pub async fn revoke_node(&self, index: usize, submitting_index: usize) {
        let revocation = create_operator()
            .sign_revocation(self.get_id(index))
            .unwrap();
        (self
            .get_mesh(submitting_index)
            .submit_change(&revocation.encoded)
            .await)
            .unwrap();
    }

    /// Names `text` as "title". Without a quorum set, three boxes save it, and none confirms it.
    pub async fn name_text(&self, index: usize, text: &str) {
        let mesh = self.get_mesh(index);
        match mesh.names().name_template("title", text, 0).await {
            Err(NamingError::Unconfirmed(error)) if error.is_without_set() => {}
            result => _ = result.unwrap(),
        }
    }

    /// Publishes through node 0.
    pub async fn publish_template(&self, name: &str, text: &str) {
        create_operator()
            .publish_template(self.nodes[0].mesh().unwrap(), name, text)
            .await
            .unwrap();
    }

    pub async fn stage_template(&self, name: &str, text: &str) {
        let edit = TemplateEdit::Stage(text.into());
        create_operator()
            .edit_template(self.get_mesh(0), name, edit)
            .await
            .unwrap();
    }

    pub async fn ask_unchecked(&self, index: usize, request: CompletionRequest) -> Answer {
        let expected_text = compute_reference_answer(&request).await;
        let started_at = Instant::now();
        let mut completion = self.nodes[index].submit(request).unwrap();
        let (mut text, mut ttft, mut sources) = (Vec::new(), None, TokenSources::default());
        while let Some(event) = completion.next_event().await {
            match event {
                CompletionEvent::Prefilled(prefilled) => sources = prefilled,
                CompletionEvent::Token(token) => {
                    ttft.get_or_insert(started_at.elapsed());
                    text.extend(token);
                }
                CompletionEvent::ControlToken(_) => {}
                CompletionEvent::Finished(_) => break,
                CompletionEvent::Failed(error) => panic!("{error}"),
            }
        }
        Answer {
            is_identical: text == expected_text,
            text: String::from_utf8(text).unwrap(),
            duration_s: started_at.elapsed().as_secs_f64(),
            ttft_s: ttft.unwrap().as_secs_f64(),
            sources,
        }
    }

    pub async fn ask(&self, index: usize, request: CompletionRequest) -> Answer {
        let answer = self.ask_unchecked(index, request).await;
        assert!(
            answer.is_identical,
            "wrong answer on node {index}: {answer:?}"
        );
        answer
    }
}

/// Uses an empty engine, without interruption.
pub async fn compute_reference_answer(request: &CompletionRequest) -> Vec<u8> {
    let Model {
        tokenizer,
        mut engine,
        ..
    } = load_model(StandInConfig::default().without_delay());
    let tokens = tokenizer.encode_prompt(&request.prompt).unwrap().tokens;
    engine.set_sampling(&request.sampling).await.unwrap();
    engine
        .prefill(&tokens, &CancellationToken::new())
        .await
        .unwrap();
    let mut text = Vec::new();
    for _ in 0..request.max_tokens.unwrap_or(usize::MAX) {
        let Some(token) = engine.generate_token().await.unwrap() else {
            break;
        };
        text.extend(token.text);
    }
    text
}

struct FaultyEngine {
    engine: Box<dyn Engine>,
    corrupt_slice: Option<fn(Bytes) -> Bytes>,
    overflows_on_import: bool,
    has_overflowed: bool,
}

#[async_trait]
impl Engine for FaultyEngine {
    fn token_count(&self) -> usize {
        self.engine.token_count()
    }

    async fn truncate(&mut self, token_count: usize) -> Result<(), EngineError> {
        self.engine.truncate(token_count).await
    }

    async fn erase_state(&mut self) -> Result<(), EngineError> {
        self.has_overflowed = false;
        self.engine.erase_state().await
    }

    async fn prefill(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        self.engine.prefill(tokens, interrupt).await
    }

    async fn import(
        &mut self,
        tokens: &[Token],
        slices: &[VerifiedSlice],
    ) -> Result<(), EngineError> {
        self.has_overflowed = self.overflows_on_import;
        self.engine.import(tokens, slices).await
    }

    async fn export(&mut self, token_ranges: Vec<Range<usize>>) -> Result<Vec<Bytes>, EngineError> {
        Ok(self
            .engine
            .export(token_ranges)
            .await?
            .into_iter()
            .map(self.corrupt_slice.unwrap_or(std::convert::identity))
            .collect())
    }

    async fn suspend(&mut self, start: usize) -> Result<Snapshot, EngineError> {
        self.engine.suspend(start).await
    }

    async fn resume(&mut self, snapshot: Snapshot) -> Result<(), EngineError> {
        self.engine.resume(snapshot).await
    }

    async fn copy_state(&mut self, token_range: Range<usize>) -> Result<StateCopy, EngineError> {
        self.engine.copy_state(token_range).await
    }

    async fn append_copy(&mut self, copy: StateCopy) -> Result<(), EngineError> {
        self.engine.append_copy(copy).await
    }

    async fn set_sampling(&mut self, sampling: &Sampling) -> Result<(), EngineError> {
        self.engine.set_sampling(sampling).await
    }

    async fn generate_token(&mut self) -> Result<Option<GeneratedToken>, EngineError> {
        if self.has_overflowed {
            return Err(EngineError::Internal("the logits contain NaN".into()));
        }
        self.engine.generate_token().await
    }
}

thread_local! {
    static IS_OTHER_THREAD: Cell<bool> = const { Cell::new(false) };
}

struct DelayingSpawner {
    spawner: Arc<dyn Spawner>,
    delay: Duration,
}

impl Spawner for DelayingSpawner {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.spawner.spawn(task);
    }

    fn spawn_blocking(&self, computation: Box<dyn FnOnce() + Send>) {
        let delay = self.delay;
        self.spawn(Box::pin(async move {
            sleep(delay).await;
            IS_OTHER_THREAD.set(true);
            computation();
            IS_OTHER_THREAD.set(false);
        }));
    }
}

struct CountingTokenizer {
    requires_other_thread: bool,
    tokenizer: Arc<dyn Tokenizer>,
    call_count: Arc<AtomicUsize>,
}

impl Tokenizer for CountingTokenizer {
    fn encode_with_tool_offset(
        &self,
        prompt: &Prompt,
        tool_offset: usize,
    ) -> Result<EncodedPrompt, PromptError> {
        assert!(
            IS_OTHER_THREAD.get() || !self.requires_other_thread,
            "a prompt blocks the node's thread"
        );
        self.tokenizer.encode_with_tool_offset(prompt, tool_offset)
    }

    fn encode_template(&self, text: &str) -> Result<Vec<Token>, PromptError> {
        self.call_count.fetch_add(1, Ordering::Relaxed);
        self.tokenizer.encode_template(text)
    }
}
