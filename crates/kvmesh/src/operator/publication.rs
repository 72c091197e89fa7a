//! Makes changes without prompts or a replica, for programs such as the lab.

use bytes::Bytes;
use futures::executor::block_on;
use kvmesh_log::{Change, Key};
use kvmesh_net::mesh::Operator;
use kvmesh_net::operator::{NewZone, SlotWait, wait_for_slot};
use tokio::task::spawn_blocking;

use crate::client::Client;

/// Resolves when a change of `key` to `blob` may be submitted through the box at `url`.
pub async fn wait_for_publication_slot(
    url: &str,
    operator: &Operator,
    key: Key,
    blob: Bytes,
) -> anyhow::Result<()> {
    let (client, operator) = (Client::new(url, None), operator.clone());
    let wait = async move {
        let ticket = operator.request_ticket(&client, key, vec![blob]).await?;
        let sleep = |wait: SlotWait| async move { std::thread::sleep(wait.poll_interval) };
        wait_for_slot(&client, ticket, sleep).await
    };
    Ok(spawn_blocking(move || block_on(wait)).await??)
}

/// Publishes `text` unchanged through the box at `url`. Resolves when the change is confirmed.
pub async fn publish_template(
    url: &str,
    operator: &Operator,
    name: &str,
    text: &str,
) -> anyhow::Result<()> {
    let (client, operator) = (Client::new(url, None), operator.clone());
    let (name, text) = (name.to_owned(), text.to_owned());
    Ok(
        spawn_blocking(move || block_on(operator.publish_template(&client, &name, &text)))
            .await??,
    )
}

/// Like [`publish_template`], for the encoded client profile `text`.
pub async fn publish_client_profile(
    url: &str,
    operator: &Operator,
    name: &str,
    text: String,
) -> anyhow::Result<()> {
    let (client, operator, name) = (Client::new(url, None), operator.clone(), name.to_owned());
    let publish = move || block_on(operator.edit_client_profile(&client, &name, Some(&text)));
    Ok(spawn_blocking(publish).await??)
}

/// Submits `change` through the box at `url`. Resolves when it is confirmed, and the quorum set is
/// up to date.
pub async fn apply_change(url: &str, operator: &Operator, change: Change) -> anyhow::Result<()> {
    let (client, operator) = (Client::new(url, None), operator.clone());
    let submit_change = move || block_on(operator.submit_change(&client, &change, None));
    let confirmation = spawn_blocking(submit_change).await??;
    confirmation
        .quorum_error
        .map_or(Ok(()), |error| Err(error.into()))
}

/// Adds `zones` through the box at `url`, and links those whose gateways respond.
pub async fn add_zones(url: &str, operator: &Operator, zones: Vec<NewZone>) -> anyhow::Result<()> {
    let (client, operator) = (Client::new(url, None), operator.clone());
    Ok(spawn_blocking(move || block_on(operator.add_zones(&client, &zones))).await??)
}
