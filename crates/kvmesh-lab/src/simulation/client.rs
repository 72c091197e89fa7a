//! Sends a request to a simulated node, through the function that the HTTP API calls.

use anyhow::{Context, Result, bail};
use kvmesh_engine::Sampling;
use kvmesh_node::{CompletionEvent, CompletionRequest, Node, TokenSources};
use kvmesh_sim::{SimNetwork, Site};

use crate::cluster::{Answer, ChatRequest, StatedTemplate};

/// Runs `future` as a task of `node`.
pub async fn run_task<T: Send + 'static>(
    network: SimNetwork,
    node: usize,
    future: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let result = network.run_on_node(node, future).await;
    result.with_context(|| format!("node {node} stopped or panicked"))?
}

pub async fn send_chat_request(
    site: &Site,
    node: usize,
    running_node: Node,
    request: &ChatRequest,
) -> Result<Answer> {
    let model_name = request.template_name.clone();
    let request = CompletionRequest {
        prompt: request.to_prompt(),
        shared_prefix_bytes: request.shared_prefix_bytes,
        cache_salt: None,
        sampling: Sampling::default(),
        max_tokens: Some(request.max_tokens),
        is_streamed: true,
    };
    let submit = async move {
        Ok(running_node
            .submit_to_model(model_name.as_deref(), request)
            .await?)
    };
    let epoch = site.epoch();
    let read_answer = move |network: SimNetwork| async move {
        let (model, mut completion) = run_task(network.clone(), node, submit).await?;
        let get_caller_time = || epoch + network.get_elapsed_time();
        let (mut text, mut first_token_time, mut sources) =
            (Vec::new(), None, TokenSources::default());
        loop {
            match completion.next_event().await {
                Some(CompletionEvent::Prefilled(prefilled)) => sources = prefilled,
                Some(CompletionEvent::Token(token)) => {
                    first_token_time.get_or_insert_with(get_caller_time);
                    text.extend_from_slice(&token);
                }
                Some(CompletionEvent::ControlToken(_)) => {}
                Some(CompletionEvent::Finished(_)) => break,
                Some(CompletionEvent::Failed(error)) => return Err(error.into()),
                None => bail!("node {node} ended the completion without a result"),
            }
        }
        Ok(Answer {
            text: String::from_utf8(text)?,
            first_token_time: first_token_time.context("the answer has no tokens")?,
            end_time: get_caller_time(),
            sources,
            template: StatedTemplate {
                template_version: model.template_version,
                is_template_current: model.is_template_current,
                client_profile_version: model
                    .client_profile
                    .as_ref()
                    .map(|profile| profile.version),
                client_profile: model.client_profile.map(|profile| profile.name),
            },
        })
    };
    site.run_in_zone(node, read_answer).await
}
