//! Sends a workload's prompts, and records their outcomes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::time::{Instant, timeout};

use super::{Phase, Task};
use crate::cluster::{ChatRequest, StatedTemplate};
use crate::evidence::{PromptEvidence, PromptOutcome};
use crate::workload::{PromptEvent, WorkloadEvent};

/// Far above the longest queue of any reference workload: only a hung node reaches it.
const PROMPT_TIMEOUT: Duration = Duration::from_secs(1800);

impl<'a> Phase<'a> {
    /// The request for `prompt`, without the earlier turns of its conversation.
    fn create_request(self, prompt: &PromptEvent) -> ChatRequest {
        let template_name = prompt.template_name.clone();
        let mut request = ChatRequest {
            template_name: template_name.filter(|name| self.is_template_confirmed(name)),
            system_text: prompt.system_text.clone(),
            shared_prefix_bytes: 0,
            client: prompt.client.clone(),
            turns: vec![prompt.user_text.clone()],
            max_tokens: prompt.max_tokens,
        };
        if request.template_name.is_some() {
            request.system_text = prompt.system_text[prompt.instruction_bytes..].into();
        } else if prompt.is_marked
            || (prompt.template_name.as_ref())
                .is_none_or(|name| self.cluster.selects_template(name))
        {
            request.shared_prefix_bytes = prompt.instruction_bytes;
        }
        request
    }

    pub(super) fn start_prompt(
        self,
        event: &'a WorkloadEvent,
        prompt: &'a PromptEvent,
    ) -> Task<'a> {
        let state = &self.replay.nodes.borrow()[prompt.node];
        let (variant, outage, fault_lock) = (
            state.variant,
            state.outage.clone(),
            state.fault_lock.clone(),
        );
        let conversation = prompt
            .conversation
            .clone()
            .map_or_else(Arc::default, |name| {
                self.replay
                    .conversations
                    .borrow_mut()
                    .entry(name)
                    .or_default()
                    .clone()
            });
        let mut request = self.create_request(prompt);
        Box::pin(async move {
            let mut earlier_turns = conversation.lock().await;
            request.turns.splice(..0, earlier_turns.iter().cloned());
            let mut template = StatedTemplate::default();
            let mut end_time = None;
            let mut sent_s = event.at_s;
            let response = async {
                drop(fault_lock.lock().await);
                sent_s = self.get_time_s();
                timeout(
                    PROMPT_TIMEOUT,
                    self.cluster.send_prompt(prompt.node, &request),
                )
                .await
                .with_context(|| format!("no complete answer within {PROMPT_TIMEOUT:?}"))?
            };
            let outcome = tokio::select! {
                            biased;
                            () = outage.cancelled() => PromptOutcome::NodeDown,
                            result = response => match result {
                                Ok(answer) => {
                                    earlier_turns.extend([prompt.user_text.clone(), answer.text.clone()]);
                                    template = answer.template.clone();
            end_time = Some(answer.end_time);
                                    PromptOutcome::Answered {
                                        text: answer.text,
                                        ttft_s: self.convert_time(answer.first_token_time) - event.at_s,
                                        sources: answer.sources,
                                        is_identical: false,
                                    }
                                }
                                Err(error) => PromptOutcome::Failed { cause: format!("{error:#}") },
                            },
                        };
            self.replay
                .evidence
                .borrow_mut()
                .prompts
                .push(PromptEvidence {
                    line: event.line,
                    node: prompt.node,
                    tag: prompt.tag.clone(),
                    is_measured: event.at_s >= 0.0,
                    at_s: event.at_s,
                    sent_s,
                    finished_s: self.convert_time(end_time.unwrap_or_else(Instant::now)),
                    variant,
                    request,
                    template,
                    outcome,
                });
            Ok(())
        })
    }
}
