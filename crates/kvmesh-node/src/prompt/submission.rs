//! Turns a request into a queued prompt and its fetch.

use std::sync::Arc;

use derive_new::new;
use kvmesh_core::fetch::Lookup;
use kvmesh_engine::Prompt;
use rand::RngExt;
use tokio::sync::mpsc;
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
use crate::templates::TemplateRegistry;
use crate::transfer::reorder_buffer::{BufferedBytes, ReorderBuffer};

#[derive(new)]
pub struct Submitter {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    cache: Arc<BlockCache>,
    work: Arc<WorkQueue>,
    household: Arc<Household>,
    fetcher: Arc<Fetcher>,
    #[new(default)]
    buffered_bytes: BufferedBytes,
}

impl Submitter {
    pub fn submit_prompt(&self, request: CompletionRequest) -> Result<Completion, SubmitError> {
        let submitted_at = Instant::now();
        // A request that has waited for a text gets it before the log announces it.
        self.templates.update_published_texts();
        let marked_text = self
            .templates
            .find_marked_text(&request.prompt, request.shared_prefix_bytes)?;
        let (layout, prompt_changes) = self.templates.lay_out_salted_prompt(
            &request.prompt,
            request.shared_prefix_bytes,
            request.cache_salt,
        )?;
        let free_tokens = self.env.model_info.context_tokens - layout.tokens().len();
        let template = self.templates.find_template(&layout, marked_text);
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
            template,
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
