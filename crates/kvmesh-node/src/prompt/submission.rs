//! Turns a request into a queued prompt and its fetch.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use derive_new::new;
use kvmesh_core::fetch::Lookup;
use kvmesh_core::layout::{Boundaries, Layout};
use kvmesh_engine::{Prompt, PromptChange, PromptError};
use rand::RngExt;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit, mpsc};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::cache::{BlockCache, WriteRequest};
use crate::environment::Environment;
use crate::household::Household;
use crate::prompt::fetch::{Fetch, Fetcher};
use crate::prompt::monitor::PromptMonitor;
use crate::prompt::request::{Completion, CompletionRequest, SubmitError};
use crate::scheduling::jobs::{JobState, PromptJob};
use crate::scheduling::work_queue::WorkQueue;
use crate::templates::{Template, TemplateRegistry};
use crate::transfer::reorder_buffer::{BufferedBytes, ReorderBuffer};
use crate::trust::certification::Certifier;

/// Prose of this size has about 8,000 tokens.
const MAX_SMALL_PROMPT_BYTES: usize = 32 << 10;

#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub struct Submitter {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    cache: Arc<BlockCache>,
    work: Arc<WorkQueue>,
    household: Arc<Household>,
    fetcher: Arc<Fetcher>,
    certifier: Arc<Certifier>,
    #[new(default)]
    buffered_bytes: BufferedBytes,
    /// One thread tokenizes the small prompts and one the large ones, in the order of their arrival.
    /// That bounds the memory of tokenizing, and no small prompt waits for a large one.
    #[new(default)]
    tokenizer_locks: [Arc<Mutex<()>>; 2],
    queue_capacity: usize,
    /// For the requests that wait for the mesh.
    #[new(value = "Semaphore::new(queue_capacity.clamp(1, Semaphore::MAX_PERMITS))")]
    wait_permits: Semaphore,
}

struct TokenizedRequest {
    request: CompletionRequest,
    layout: Layout,
    prompt_changes: Vec<PromptChange>,
    template: Option<Arc<Template>>,
    marked_text: String,
}

impl TokenizedRequest {
    fn new(
        templates: &TemplateRegistry,
        request: CompletionRequest,
        selected_text: Option<&str>,
    ) -> Result<Self, SubmitError> {
        // A request that has waited for a text gets it before the log announces it.
        templates.update_published_texts();
        let marked_text =
            templates.find_marked_text(&request.prompt, request.shared_prefix_bytes)?;
        let (layout, prompt_changes) = templates.lay_out_salted_prompt(
            &request.prompt,
            marked_text,
            selected_text,
            request.cache_salt,
        )?;
        Ok(Self {
            template: templates.find_template(&layout, marked_text),
            marked_text: marked_text.to_owned(),
            request,
            layout,
            prompt_changes,
        })
    }
}

impl Submitter {
    /// Requests that wait for the mesh have a limit of their own, so that they exclude no others.
    pub fn admit_wait(&self) -> Result<SemaphorePermit<'_>, SubmitError> {
        let queue_capacity = self.queue_capacity;
        (self.wait_permits.try_acquire()).or(Err(SubmitError::QueueFull { queue_capacity }))
    }

    /// Tokenizes on the calling thread.
    pub fn submit_prompt(&self, request: CompletionRequest) -> Result<Completion, SubmitError> {
        self.queue_prompt(TokenizedRequest::new(&self.templates, request, None)?)
    }

    /// Like [`Self::submit_prompt`], but tokenizes on another thread. `selected_text` is the published
    /// text that was inserted into `request`.
    pub async fn submit_without_blocking(
        &self,
        request: CompletionRequest,
        selected_text: Option<Arc<str>>,
    ) -> Result<Completion, SubmitError> {
        let count_withdrawals = || self.templates.withdrawal_count.load(Ordering::Relaxed);
        let (withdrawal_count, templates) = (count_withdrawals(), self.templates.clone());
        let lock = &self.tokenizer_locks[usize::from(is_large_prompt(&request.prompt))];
        let guard = lock.clone().lock_owned().await;
        let result = self.env.run_blocking(move || {
            let _guard = guard;
            TokenizedRequest::new(&templates, request, selected_text.as_deref())
        });
        let mut tokenized = (result.await)
            .ok_or_else(|| PromptError("the tokenizer failed on this prompt".into()))??;
        // The mark is older than a withdrawal, so it must not share the text again.
        let boundaries = tokenized.layout.boundaries();
        if boundaries.is_marked() && count_withdrawals() != withdrawal_count {
            let tokens = tokenized.layout.tokens().to_vec();
            let boundaries = Boundaries {
                marked: 0,
                ..boundaries
            };
            tokenized.layout = Layout::new(&self.env.key_space, tokens, boundaries);
            tokenized.template = None;
        }
        self.queue_prompt(tokenized)
    }

    fn queue_prompt(&self, tokenized: TokenizedRequest) -> Result<Completion, SubmitError> {
        let TokenizedRequest {
            request,
            layout,
            prompt_changes,
            template,
            marked_text,
        } = tokenized;
        let submitted_at = Instant::now();
        let free_tokens = self.env.model_info.context_tokens - layout.tokens().len();
        if let Some(template) = &template {
            (self.templates).record_template(template, &layout, &marked_text);
        }
        let (events, receiver) = mpsc::unbounded_channel();
        let cancellation = CancellationToken::new();
        let lookup_id = self.env.lock_rng().random();
        let buffer_closed = cancellation.child_token();
        let monitor = Arc::new(PromptMonitor::new(
            layout.tokens().len(),
            layout.boundaries().count_shared_tokens(),
            self.env.get_prefill_tokens_per_s(),
        ));
        let model_info = &self.env.model_info;
        // The simulator's slices lack their padding.
        let slice_bytes_per_token =
            model_info.state_bytes_per_token - model_info.padding_bytes_per_token;
        let max_buffered_bytes = model_info.max_fetched_bytes
            / model_info.state_bytes_per_token.max(1)
            * slice_bytes_per_token;
        let fetch = Fetch {
            fetcher: self.fetcher.clone(),
            layout,
            lookup: Lookup::new(lookup_id),
            version: template.as_ref().map(|template| template.version),
            buffer: Arc::new(ReorderBuffer::new(
                buffer_closed.clone(),
                self.buffered_bytes.clone(),
                max_buffered_bytes,
            )),
            submitted_at,
            monitor: monitor.clone(),
        };
        // A report at the first token would tell, by its time, how many of the tools were prepared.
        let has_tools = matches!(&request.prompt, Prompt::Chat { tools, .. } if !tools.is_empty());
        let early_use = (template.as_ref())
            .filter(|template| has_tools && template.chain.iter().all(|id| self.cache.is_held(id)))
            .map(|template| (template.version, fetch.lookup.clone()));
        let job = PromptJob {
            is_use_reported: early_use.is_some(),
            layout: fetch.layout.clone(),
            template: template.clone(),
            lookup_id,
            lookup: fetch.lookup.clone(),
            prompt: request.prompt,
            shared_prefix_bytes: request.shared_prefix_bytes,
            sampling: request.sampling,
            continued_tokens: self.household.count_continued_tokens(&fetch.layout),
            state: JobState::default(),
            max_tokens: request.max_tokens.unwrap_or(usize::MAX).min(free_tokens),
            is_streamed: request.is_streamed,
            submitted_at,
            saved_share: 1.0 - model_info.import_s_per_token * self.env.get_prefill_tokens_per_s(),
            events,
            monitor: monitor.clone(),
            cancellation: cancellation.clone(),
            buffer: fetch.buffer.clone(),
            disk_deferral: (self.work.has_only_background_job())
                .then(|| self.env.platform.disk.defer_queued_operations()),
            _close_buffer_on_drop: buffer_closed.drop_guard(),
        };
        let is_long_prefill = self.work.is_long_prefill(&job);
        self.work.push_prompt(job)?;
        if early_use.is_some() {
            self.cache.request_write(WriteRequest {
                blocks: Vec::new(),
                is_background: false,
                template_use: early_use,
            });
        }
        if let Some(template) = template {
            (self.certifier).prepare_certification(template, fetch.lookup.clone());
        }
        self.env.platform.spawn(fetch.run());
        Ok(Completion {
            is_long_prefill,
            monitor,
            prompt_changes,
            events: receiver,
            _cancel_on_drop: cancellation.drop_guard(),
        })
    }
}

/// Counts no tools or calls, whose size is only known once they are rendered.
fn is_large_prompt(prompt: &Prompt) -> bool {
    let text_bytes = match prompt {
        Prompt::Raw(text) => text.len(),
        Prompt::Chat { messages, .. } => messages.iter().map(|message| message.content.len()).sum(),
    };
    text_bytes > MAX_SMALL_PROMPT_BYTES
}
