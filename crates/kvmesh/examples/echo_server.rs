//! A server for client tests: its model answers with the last message, one byte per token, so a
//! test chooses the output. The engine fails at a NUL character. Requests must not overlap.
//!
//! If that message is a [`Script`] as JSON, a scripted model answers under the real grammar.
//!
//! Usage: `echo_server DATA_DIRECTORY`. It prints its URL.

#[path = "../../kvmesh-schema/tests/scripted_model/mod.rs"]
mod scripted_model;

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Context;
use async_trait::async_trait;
use bytes::Bytes;
use kvmesh::config::Config;
use kvmesh_core::Token;
use kvmesh_core::block::VerifiedSlice;
use kvmesh_core::identity::KeyPair;
use kvmesh_engine::stand_in::{self, StandInConfig};
use kvmesh_engine::{
    EncodedPrompt, Engine, EngineError, GeneratedToken, Model, Prompt, PromptError, Sampling,
    Snapshot, StateCopy, Tokenizer,
};
use kvmesh_net::neighbors::NeighborConfig;
use kvmesh_node::{Node, NodeConfig, Policy};
use kvmesh_platform::os::{OsConfig, create_platform};
use kvmesh_schema::Grammar;
use parking_lot::Mutex;
use scripted_model::ScriptedModel;
use tokio_util::sync::CancellationToken;

type PendingBytes = Arc<Mutex<VecDeque<u8>>>;

#[derive(serde::Deserialize)]
struct Script {
    prompt: String,
    /// The model's answers, in the order of its preference.
    scripts: Vec<String>,
    token_bytes: usize,
}

struct EchoTokenizer {
    inner: Arc<dyn Tokenizer>,
    pending_bytes: PendingBytes,
}

impl Tokenizer for EchoTokenizer {
    fn encode_with_tool_offset(
        &self,
        prompt: &Prompt,
        tool_offset: usize,
    ) -> Result<EncodedPrompt, PromptError> {
        let text = match prompt {
            Prompt::Chat { messages, .. } => messages.last().map_or("", |message| &message.content),
            Prompt::Raw(text) => text,
        };
        *self.pending_bytes.lock() = text.bytes().collect();
        self.inner.encode_with_tool_offset(prompt, tool_offset)
    }

    fn encode_template(&self, text: &str) -> Result<Vec<Token>, PromptError> {
        self.inner.encode_template(text)
    }
}

/// Holds only a token count, because the server reuses no state.
struct EchoEngine {
    token_count: usize,
    pending_bytes: PendingBytes,
    scripted_answer: Option<(ScriptedModel, Grammar)>,
}

#[async_trait]
impl Engine for EchoEngine {
    fn token_count(&self) -> usize {
        self.token_count
    }

    async fn truncate(&mut self, token_count: usize) -> Result<(), EngineError> {
        self.token_count = token_count;
        Ok(())
    }

    async fn prefill(
        &mut self,
        tokens: &[Token],
        _: &CancellationToken,
    ) -> Result<(), EngineError> {
        self.token_count += tokens.len();
        Ok(())
    }

    async fn import(&mut self, _: &[Token], _: &[VerifiedSlice]) -> Result<(), EngineError> {
        Err(EngineError::Internal("the echo model has no state".into()))
    }

    async fn export(&mut self, _: Vec<Range<usize>>) -> Result<Vec<Bytes>, EngineError> {
        Err(EngineError::Internal("the echo model has no state".into()))
    }

    async fn suspend(&mut self, _: usize) -> Result<Snapshot, EngineError> {
        Err(EngineError::Internal("the echo model has no state".into()))
    }

    async fn resume(&mut self, _: Snapshot) -> Result<(), EngineError> {
        Err(EngineError::Internal("the echo model has no state".into()))
    }

    async fn copy_state(&mut self, _: Range<usize>) -> Result<StateCopy, EngineError> {
        Err(EngineError::Internal("the echo model has no state".into()))
    }

    async fn append_copy(&mut self, _: StateCopy) -> Result<(), EngineError> {
        Err(EngineError::Internal("the echo model has no state".into()))
    }

    async fn set_sampling(&mut self, sampling: &Sampling) -> Result<(), EngineError> {
        self.scripted_answer = None;
        if let Ok(script) =
            serde_json::from_slice::<Script>(self.pending_bytes.lock().make_contiguous())
        {
            let model = ScriptedModel::new(&script.prompt, script.scripts, script.token_bytes);
            let grammar = Grammar::new(&sampling.format, &sampling.tools, "")?;
            self.scripted_answer = Some((model, grammar));
        }
        Ok(())
    }

    async fn generate_token(&mut self) -> Result<Option<GeneratedToken>, EngineError> {
        let selection = match &mut self.scripted_answer {
            Some((model, grammar)) => model.generate_token(grammar)?,
            None => match self.pending_bytes.lock().pop_front() {
                Some(0) => return Err(EngineError::Internal("requested failure".into())),
                byte => byte.map(|byte| (byte.into(), vec![byte])),
            },
        };
        Ok(selection.map(|(token, text)| GeneratedToken {
            token,
            text: text.into(),
            control_text: None,
        }))
    }
}

fn create_model() -> Model {
    let Model {
        mut info,
        tokenizer,
        ..
    } = stand_in::load_model(StandInConfig::default().without_delay());
    info.name = "echo".into();
    info.max_snapshot_tokens = 0;
    info.state_reuse = kvmesh_engine::StateReuse::Unsupported {
        reason: "the echo model has no state".into(),
    };
    let pending_bytes = PendingBytes::default();
    Model {
        info,
        tokenizer: Arc::new(EchoTokenizer {
            inner: tokenizer,
            pending_bytes: pending_bytes.clone(),
        }),
        engine: Box::new(EchoEngine {
            token_count: 0,
            scripted_answer: None,
            pending_bytes,
        }),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let data_directory = std::env::args_os()
        .nth(1)
        .context("usage: echo_server DATA_DIRECTORY")?
        .into();
    let config = Config {
        data_directory,
        ..Config::default()
    };
    let platform = create_platform(OsConfig {
        data_directory: config.data_directory.clone(),
        listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
        relay_port: None,
        trace_file: None,
    })?;
    let node_config = NodeConfig {
        key_pair: KeyPair::from_seed(rand::random()),
        policy: Policy::LOCAL_ONLY,
        cache_budget_bytes: 0,
        queue_capacity: 1,
        neighbors: NeighborConfig::default(),
        locator: None,
    };
    let node = Node::start(&platform, node_config, create_model(), None).await;
    let router = kvmesh::create_router(
        node,
        platform,
        &config,
        hex::encode(rand::random::<[u8; 32]>()),
    )
    .await;
    let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    println!("http://{}", listener.local_addr()?);
    Ok(axum::serve(listener, router).await?)
}
