//! A streaming client of a node's OpenAI API.

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::cluster::{Answer, ChatRequest, StatedTemplate};

pub fn create_client() -> Result<reqwest::Client> {
    // A pooled connection would be stale after a node's restart.
    Ok(reqwest::Client::builder()
        .no_proxy()
        .pool_max_idle_per_host(0)
        .build()?)
}

pub async fn send_chat_request(
    client: &reqwest::Client,
    url: &str,
    request: &ChatRequest,
) -> Result<Answer> {
    let mut builder = client
        .post(format!("{url}/v1/chat/completions"))
        .header("Content-Type", "application/json")
        .body(format_body(request).to_string());
    if request.shared_prefix_bytes > 0 {
        builder = builder.header("Kvmesh-Shared-Prefix-Bytes", request.shared_prefix_bytes);
    }
    let mut response = builder.send().await?;
    let status = response.status();
    ensure!(
        status.is_success(),
        "HTTP status {status}: {}",
        response.text().await?
    );

    let (mut text, mut first_token_time, mut sources) = (String::new(), None, None);
    let mut template = StatedTemplate::default();
    let mut buffer = Vec::new();
    while let Some(bytes) = response.chunk().await? {
        buffer.extend_from_slice(&bytes);
        while let Some(line_end) = buffer.iter().position(|&byte| byte == b'\n') {
            let line: Vec<u8> = buffer.drain(..=line_end).collect();
            let Some(data) = line.strip_prefix(b"data:").map(<[u8]>::trim_ascii) else {
                continue;
            };
            if data == b"[DONE]" {
                return Ok(Answer {
                    text,
                    first_token_time: first_token_time.context("the answer is empty")?,
                    end_time: Instant::now(),
                    sources: sources.context("the stream has no usage chunk")?,
                    template,
                });
            }
            let mut chunk: Value = serde_json::from_slice(data)?;
            ensure!(
                chunk["error"].is_null(),
                "error in the stream: {}",
                chunk["error"]
            );
            text += chunk["choices"][0]["delta"]["content"]
                .as_str()
                .unwrap_or_default();
            if !text.is_empty() {
                first_token_time.get_or_insert_with(Instant::now);
            }
            if let Some(value) = chunk.get_mut("kvmesh") {
                template = serde_json::from_value(value.clone())?;
                sources = serde_json::from_value(value.take())?;
            }
        }
    }
    bail!("the stream ended without [DONE]")
}

pub async fn count_reachable_neighbors(client: &reqwest::Client, url: &str) -> Result<usize> {
    let metrics = client
        .get(format!("{url}/metrics"))
        .send()
        .await?
        .text()
        .await?;
    let value = metrics
        .lines()
        .find_map(|line| line.strip_prefix("kvmesh_reachable_neighbors "));
    Ok(value
        .context("/metrics has no kvmesh_reachable_neighbors")?
        .parse()?)
}

fn format_body(request: &ChatRequest) -> Value {
    let messages = request
        .to_messages()
        .into_iter()
        .map(|message| json!({ "role": message.role.as_str(), "content": message.content }));
    json!({
        "model": request.template_name,
        "messages": messages.collect::<Vec<_>>(),
        "tools": request.get_tools(),
        "max_tokens": request.max_tokens,
        "temperature": 0,
        "stream": true,
        "stream_options": { "include_usage": true },
    })
}
