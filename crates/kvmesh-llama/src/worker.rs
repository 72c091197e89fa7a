//! Runs a [`LlamaSession`] on its own thread, so that computing never blocks the async runtime.

use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use std::thread::JoinHandle;

use async_trait::async_trait;
use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::block::VerifiedSlice;
use kvmesh_engine::{Engine, EngineError, GeneratedToken, Sampling, Snapshot, StateCopy};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::session::LlamaSession;
use crate::state_layout::Slice;

type Job = Box<dyn FnOnce(&mut LlamaSession) + Send>;

pub struct LlamaEngine {
    /// Dropping it ends the thread.
    jobs: mpsc::Sender<Job>,
    /// Must be declared, and thus dropped, after `jobs`.
    _thread: JoinOnDrop,
    token_count: usize,
    copied_tokens: usize,
}

/// The process's exit destroys llama.cpp's static objects, which crashes a thread that still computes.
struct JoinOnDrop(Option<JoinHandle<()>>);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        // The panic hook has reported any panic already.
        let _ = self.0.take().map(JoinHandle::join);
    }
}

impl LlamaEngine {
    pub fn spawn(mut session: LlamaSession) -> io::Result<Self> {
        let (jobs, job_receiver) = mpsc::channel::<Job>();
        let thread = std::thread::Builder::new()
            .name("kvmesh-llama".into())
            // A margin for llama.cpp, which recurses on a model's graph.
            .stack_size(16 << 20)
            .spawn(move || job_receiver.into_iter().for_each(|job| job(&mut session)))?;
        Ok(Self {
            jobs,
            _thread: JoinOnDrop(Some(thread)),
            token_count: 0,
            copied_tokens: 0,
        })
    }

    pub(crate) async fn run_job<T: Send + 'static>(
        &mut self,
        operation: impl FnOnce(&mut LlamaSession) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, EngineError> {
        let (sender, receiver) = oneshot::channel();
        // If the thread has exited, `sender` is dropped with the job and `receiver` reports it.
        let _ = self.jobs.send(Box::new(move |session| {
            // A panic must fail only its own request. The node truncates to 0 after an error.
            let result = catch_unwind(AssertUnwindSafe(|| operation(session)))
                .unwrap_or_else(|_| Err(EngineError::Internal("the operation panicked".into())));
            let _ = sender.send((result, session.token_count()));
        }));
        let result;
        (result, self.token_count) = receiver
            .await
            .map_err(|_| EngineError::Internal("the engine thread exited".into()))?;
        result
    }
}

#[async_trait]
impl Engine for LlamaEngine {
    fn token_count(&self) -> usize {
        self.token_count
    }

    async fn truncate(&mut self, token_count: usize) -> Result<(), EngineError> {
        self.run_job(move |session| session.truncate_to_state(token_count))
            .await
    }

    async fn erase_state(&mut self) -> Result<(), EngineError> {
        self.run_job(LlamaSession::erase_state).await
    }

    async fn prefill(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        let (tokens, interrupt) = (tokens.to_vec(), interrupt.child_token());
        // Also stops the thread if this future is dropped, as at shutdown.
        let _guard = interrupt.clone().drop_guard();
        self.run_job(move |session| session.prefill(&tokens, &interrupt))
            .await
    }

    async fn import(
        &mut self,
        tokens: &[Token],
        slices: &[VerifiedSlice],
    ) -> Result<(), EngineError> {
        let slices: Vec<_> = slices
            .iter()
            .map(|slice| Slice {
                range: slice.token_range(),
                bytes: slice.bytes().clone(),
            })
            .collect();
        let tokens = tokens.to_vec();
        self.run_job(move |session| session.import(&tokens, &slices))
            .await
    }

    async fn export(&mut self, token_ranges: Vec<Range<usize>>) -> Result<Vec<Bytes>, EngineError> {
        self.run_job(|session| {
            token_ranges
                .into_iter()
                .map(|range| session.export(range))
                .collect()
        })
        .await
    }

    async fn export_generated(
        &mut self,
        token_ranges: Vec<Range<usize>>,
    ) -> Result<Vec<Bytes>, EngineError> {
        self.run_job(|session| {
            token_ranges
                .into_iter()
                .map(|range| session.export_generated(range))
                .collect()
        })
        .await
    }

    async fn suspend(&mut self, start: usize) -> Result<Snapshot, EngineError> {
        self.run_job(move |session| session.suspend(start)).await
    }

    async fn resume(&mut self, snapshot: Snapshot) -> Result<(), EngineError> {
        self.run_job(|session| session.resume(snapshot)).await
    }

    async fn replay_token(&mut self, token: Token) -> Result<(), EngineError> {
        self.run_job(move |session| session.append_generated_token(token))
            .await
    }

    async fn copy_state(&mut self, token_range: Range<usize>) -> Result<StateCopy, EngineError> {
        self.run_job(move |session| session.copy_state(token_range))
            .await
    }

    async fn append_copy(&mut self, copy: StateCopy) -> Result<(), EngineError> {
        self.run_job(move |session| session.append_copy(&copy))
            .await
    }

    fn set_copied_tokens(&mut self, token_count: usize) {
        self.copied_tokens = token_count;
    }

    async fn set_sampling(&mut self, sampling: &Sampling) -> Result<(), EngineError> {
        let sampling = sampling.clone();
        self.run_job(move |session| session.set_sampling(&sampling))
            .await
    }

    async fn generate_token(&mut self) -> Result<Option<GeneratedToken>, EngineError> {
        let copied_tokens = self.copied_tokens;
        self.run_job(move |session| {
            session.copied_tokens = copied_tokens;
            session.generate_token()
        })
        .await
    }
}
