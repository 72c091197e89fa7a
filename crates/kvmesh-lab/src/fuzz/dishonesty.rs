//! Dishonest members. They run the unchanged node, with an engine and block files that have wrong
//! state under the right fingerprint.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::block::{VerifiedBlock, VerifiedSlice};
use kvmesh_core::identity::KeyPair;
use kvmesh_core::key::Scope;
use kvmesh_engine::{Engine, EngineError, GeneratedToken, Sampling, Snapshot, StateCopy};
use kvmesh_sim::SimDisk;
use kvmesh_store::format::encode_block_file;
use kvmesh_store::{BLOCK_DIRECTORY, verify_block_file};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::simulation::EngineWrapper;

/// By node index: the first token position whose state is wrong. Honest nodes have no entry.
#[derive(Clone, Default)]
pub struct WrongPositions(Arc<Mutex<BTreeMap<usize, usize>>>);

impl WrongPositions {
    pub fn set_position(&self, node: usize, first_position: usize) {
        self.0.lock().insert(node, first_position);
    }

    pub fn create_engine_wrapper(&self) -> EngineWrapper {
        let positions = self.clone();
        Arc::new(move |node, inner| {
            Box::new(FalsifyingEngine {
                inner,
                node,
                positions: positions.clone(),
            })
        })
    }
}

/// The result depends only on the length, so that wrong digests agree between an engine and a
/// forged file, between repeated computations, and between two dishonest nodes.
fn falsify_state(state: &Bytes) -> Bytes {
    vec![0x5a; state.len()].into()
}

/// Replaces the state of every intact shared block on `disk`, and signs it with `key_pair`.
pub fn forge_block_files(disk: &SimDisk, key_pair: &KeyPair) {
    let prefix = format!("{BLOCK_DIRECTORY}/");
    for (path, content) in disk.copy_files(&prefix) {
        if let Ok(block) = verify_block_file(&path[prefix.len()..], content)
            && block.id().scope == Scope::Shared
        {
            let slices = (block.slices().iter())
                .map(|slice| falsify_state(slice.bytes()))
                .collect();
            let forged =
                VerifiedBlock::sign(block.header().fingerprint, *block.id(), slices, key_pair);
            disk.set_file(&path, encode_block_file(&forged).concat().into());
        }
    }
}

struct FalsifyingEngine {
    inner: Box<dyn Engine>,
    node: usize,
    positions: WrongPositions,
}

#[async_trait]
impl Engine for FalsifyingEngine {
    fn token_count(&self) -> usize {
        self.inner.token_count()
    }

    async fn truncate(&mut self, token_count: usize) -> Result<(), EngineError> {
        self.inner.truncate(token_count).await
    }

    async fn prefill(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        self.inner.prefill(tokens, interrupt).await
    }

    async fn import(
        &mut self,
        tokens: &[Token],
        slices: &[VerifiedSlice],
    ) -> Result<(), EngineError> {
        self.inner.import(tokens, slices).await
    }

    async fn export(&mut self, token_ranges: Vec<Range<usize>>) -> Result<Vec<Bytes>, EngineError> {
        let mut states = self.inner.export(token_ranges.clone()).await?;
        if let Some(&first_position) = self.positions.0.lock().get(&self.node) {
            for (state, token_range) in states.iter_mut().zip(token_ranges) {
                if token_range.end > first_position {
                    *state = falsify_state(state);
                }
            }
        }
        Ok(states)
    }

    async fn suspend(&mut self, start: usize) -> Result<Snapshot, EngineError> {
        self.inner.suspend(start).await
    }

    async fn resume(&mut self, snapshot: Snapshot) -> Result<(), EngineError> {
        self.inner.resume(snapshot).await
    }

    async fn copy_state(&mut self, token_range: Range<usize>) -> Result<StateCopy, EngineError> {
        self.inner.copy_state(token_range).await
    }

    async fn append_copy(&mut self, copy: StateCopy) -> Result<(), EngineError> {
        self.inner.append_copy(copy).await
    }

    async fn set_sampling(&mut self, sampling: &Sampling) -> Result<(), EngineError> {
        self.inner.set_sampling(sampling).await
    }

    async fn generate_token(&mut self) -> Result<Option<GeneratedToken>, EngineError> {
        self.inner.generate_token().await
    }
}
