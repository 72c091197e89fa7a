//! Turns a node's token events into text and tool calls, independently of any API.

mod repetition;
mod text;
mod tool_calls;
mod validation;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use futures::{Stream, stream};
use kvmesh_engine::{EngineError, PromptChange};
use kvmesh_node::{Completion, CompletionEvent, FinishReason, TokenSources};
use kvmesh_schema::reject_output;
use tokio::sync::OwnedSemaphorePermit;

use crate::status::failures::FailureCause;
use crate::status::waits::{Wait, WaitTimer};
pub use repetition::RepetitionDetector;
pub use text::TextAssembler;
pub use tool_calls::{GeneratedCall, ToolCallParser, create_tool_call, quote_number};
pub use validation::{AnswerRule, OutputRules, OutputValidator, ToolRule};

#[derive(Debug, PartialEq)]
pub enum AnswerEvent {
    /// Never empty.
    Text(String),
    ToolCall(GeneratedCall),
    /// The last event.
    Finished(AnswerSummary),
}

#[derive(Debug, PartialEq)]
pub struct AnswerSummary {
    pub finish_reason: FinishReason,
    pub sources: TokenSources,
    pub completion_tokens: usize,
    /// The time to read the request, to check its schemas and to resolve the model's name.
    pub load_duration: Duration,
    /// Includes the time in the queue.
    pub prefill_duration: Duration,
    pub decode_duration: Duration,
    pub template: TemplateSummary,
    pub prompt_changes: Vec<PromptChange>,
    pub wait: Wait,
}

/// What a response says about the model, and about the template that the box inserted.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TemplateSummary {
    /// A rollout changes it, but not `model.name`.
    pub model_fingerprint: kvmesh_core::digest::Fingerprint,
    /// Of a published template.
    pub version: Option<u64>,
    /// `None` on a box without a mesh.
    pub is_current: Option<bool>,
    pub client_profile: Option<kvmesh_node::ProfileVersion>,
}

impl AnswerSummary {
    /// Returns the `kvmesh` object of a response.
    pub fn describe_sources(&self) -> serde_json::Value {
        let mut object = serde_json::json!(self.sources);
        object["model_fingerprint"] = serde_json::json!(self.template.model_fingerprint);
        if let Some(version) = self.template.version {
            object["template_version"] = version.into();
        }
        if let Some(is_current) = self.template.is_current {
            object["is_template_current"] = is_current.into();
        }
        if let Some(profile) = &self.template.client_profile {
            object["client_profile"] = profile.name.as_str().into();
            object["client_profile_version"] = profile.version.into();
        }
        if !self.prompt_changes.is_empty() {
            object["prompt_changes"] = serde_json::json!(self.prompt_changes);
        }
        object
    }
}

pub struct CompleteAnswer {
    pub text: String,
    pub tool_calls: Vec<GeneratedCall>,
    pub summary: AnswerSummary,
}

/// Dropping an answer cancels its request.
pub struct Answer {
    /// `None` once generation has ended.
    completion: Option<Completion>,
    assembler: TextAssembler,
    parser: ToolCallParser,
    validator: OutputValidator,
    repetition_detector: Option<RepetitionDetector>,
    has_call: bool,
    allows_parallel_calls: bool,
    pending_events: VecDeque<AnswerEvent>,
    sources: TokenSources,
    completion_tokens: usize,
    template: TemplateSummary,
    prompt_changes: Vec<PromptChange>,
    load_duration: Duration,
    start_time: Instant,
    prefill_duration: Duration,
    wait_timer: WaitTimer,
    /// Released when generation ends.
    permits: Vec<OwnedSemaphorePermit>,
}

impl Answer {
    /// Without `allows_parallel_calls`, the answer ends at its first tool call.
    pub fn new(
        completion: Completion,
        stop_sequences: Vec<String>,
        parser: ToolCallParser,
        validator: OutputValidator,
        allows_parallel_calls: bool,
        template: TemplateSummary,
        wait_timer: WaitTimer,
    ) -> Self {
        wait_timer.record_submission(completion.monitor.clone());
        Self {
            prompt_changes: completion.prompt_changes.clone(),
            completion: Some(completion),
            assembler: TextAssembler::new(stop_sequences),
            parser,
            validator,
            repetition_detector: None,
            has_call: false,
            allows_parallel_calls,
            pending_events: VecDeque::new(),
            sources: TokenSources::default(),
            completion_tokens: 0,
            template,
            load_duration: wait_timer.elapsed(),
            start_time: Instant::now(),
            prefill_duration: Duration::ZERO,
            wait_timer,
            permits: Vec::new(),
        }
    }

    pub fn with_repetition_detector(self, repetition_detector: Option<RepetitionDetector>) -> Self {
        Self {
            repetition_detector,
            ..self
        }
    }

    pub fn with_permits(self, permits: Vec<OwnedSemaphorePermit>) -> Self {
        Self { permits, ..self }
    }

    /// The last item is [`AnswerEvent::Finished`] or an error.
    pub fn into_stream(self) -> impl Stream<Item = Result<AnswerEvent, EngineError>> {
        stream::unfold(Some(self), async |answer| {
            let mut answer = answer?;
            let event = answer.read_counted_event().await;
            if event.is_ok() {
                answer.wait_timer.finish_wait();
            }
            let is_last = matches!(event, Ok(AnswerEvent::Finished(_)) | Err(_));
            Some((event, (!is_last).then_some(answer)))
        })
    }

    async fn read_counted_event(&mut self) -> Result<AnswerEvent, EngineError> {
        self.read_event().await.inspect_err(|error| {
            self.wait_timer.record_failure(match error {
                EngineError::InvalidRequest(_) => FailureCause::InvalidOutput,
                EngineError::Internal(_) => FailureCause::Internal,
            });
        })
    }

    /// The client sees no token before the last, so its wait includes the generation.
    pub async fn collect(mut self) -> Result<CompleteAnswer, EngineError> {
        let mut text = String::new();
        let mut tool_calls = Vec::new();
        loop {
            match self.read_counted_event().await? {
                AnswerEvent::Text(part) => text += &part,
                AnswerEvent::ToolCall(call) => tool_calls.push(call),
                AnswerEvent::Finished(summary) => {
                    return Ok(CompleteAnswer {
                        text,
                        tool_calls,
                        summary,
                    });
                }
            }
        }
    }

    async fn read_event(&mut self) -> Result<AnswerEvent, EngineError> {
        loop {
            if let Some(event) = self.pending_events.pop_front() {
                if !self.allows_parallel_calls && matches!(event, AnswerEvent::ToolCall(_)) {
                    self.pending_events.clear();
                    self.end_answer(FinishReason::Stop);
                }
                return Ok(event);
            }
            let event = match &mut self.completion {
                Some(completion) => completion.next_event().await,
                None => None,
            };
            match event {
                Some(CompletionEvent::Prefilled(sources)) => {
                    self.sources = sources;
                    self.prefill_duration = self.start_time.elapsed();
                }
                Some(CompletionEvent::Token(bytes)) => {
                    let text = self.assembler.push_bytes(&bytes);
                    self.handle_token(&bytes, &text).await?;
                }
                Some(CompletionEvent::ControlToken(spelling)) => {
                    let text = self.assembler.push_control_token(&spelling);
                    self.handle_token(&[], &text).await?;
                }
                Some(CompletionEvent::Finished(reason)) => self.finish_generation(reason).await?,
                Some(CompletionEvent::Failed(error)) => return Err(error),
                None => {
                    return Err(EngineError::Internal(
                        "the node stopped before the answer was complete".into(),
                    ));
                }
            }
        }
    }

    /// `text` is what the assembler released after the token with `bytes`.
    async fn handle_token(&mut self, bytes: &[u8], text: &str) -> Result<(), EngineError> {
        self.completion_tokens += 1;
        let events = self.parser.push_text(text)?;
        self.queue_events(events).await?;
        if self.assembler.is_stopped() {
            self.finish_generation(match self.parser.has_incomplete_call() {
                true => FinishReason::Length,
                false => FinishReason::Stop,
            })
            .await?;
        } else if let Some(detector) = &mut self.repetition_detector {
            detector.push_bytes(bytes);
            if detector.is_runaway(self.sources.count_prompt_tokens(), self.completion_tokens) {
                self.finish_generation(FinishReason::Length).await?;
            }
        }
        Ok(())
    }

    /// Fails at a call that violates its tool's schema.
    async fn queue_events(&mut self, events: Vec<AnswerEvent>) -> Result<(), EngineError> {
        for mut event in events {
            match &mut event {
                AnswerEvent::Text(text) => self.validator.answer_text += text,
                AnswerEvent::ToolCall(call) => {
                    if let Some(violation) = self.validator.find_call_violation(call).await? {
                        return Err(reject_output(
                            &format!("call of {:?}", call.name),
                            &violation,
                        ));
                    }
                    self.has_call = true;
                }
                AnswerEvent::Finished(_) => {}
            }
            self.pending_events.push_back(event);
        }
        Ok(())
    }

    async fn finish_generation(&mut self, finish_reason: FinishReason) -> Result<(), EngineError> {
        self.completion = None;
        let events = self.parser.push_text(&self.assembler.take_remainder())?;
        self.queue_events(events).await?;
        // JSON that only resembles a call is an ordinary answer.
        for mut call in self.parser.parse_bare_calls().unwrap_or_default() {
            if self
                .validator
                .find_call_violation(&mut call)
                .await?
                .is_some()
            {
                self.parser.reject_bare_calls();
                break;
            }
        }
        let events = (self.parser).take_remainder(finish_reason == FinishReason::Length)?;
        self.queue_events(events).await?;
        if finish_reason == FinishReason::Stop && !self.has_call {
            self.validator.check_answer().await?;
        }
        self.end_answer(finish_reason);
        Ok(())
    }

    fn end_answer(&mut self, finish_reason: FinishReason) {
        self.completion = None;
        self.permits.clear();
        self.pending_events
            .push_back(AnswerEvent::Finished(AnswerSummary {
                finish_reason,
                wait: self.wait_timer.finish_wait(),
                sources: self.sources,
                template: self.template.clone(),
                prompt_changes: self.prompt_changes.clone(),
                completion_tokens: self.completion_tokens,
                load_duration: self.load_duration,
                prefill_duration: self.prefill_duration,
                decode_duration: self.start_time.elapsed() - self.prefill_duration,
            }));
    }
}
