//! The HTTP requests by which commands read a box's records and change them.

use bytes::Bytes;
use futures::executor::block_on;
use kvmesh_core::codec::{decode, encode};
use kvmesh_log::BlobRef;
use kvmesh_net::operator::{self, ChangeError, ChangeTarget, Request, Response, Snapshot};

use crate::admin_messages::{COMMAND_PATH, CommandMessage};
use crate::client::Client;
use crate::terminal::sanitize_text;

/// It blocks, so its futures are ready at their first poll.
impl ChangeTarget for Client {
    async fn send_request(&self, request: Request) -> Result<Response, ChangeError> {
        let request = match self.route {
            Some(route) => route.wrap_request(&request),
            None => request,
        };
        let exchange_messages = || -> anyhow::Result<Result<Response, ChangeError>> {
            let message = CommandMessage {
                message_hex: hex::encode(encode(&request)),
            };
            let response: CommandMessage = self.exchange_json(COMMAND_PATH, &message)?;
            Ok(decode(&hex::decode(response.message_hex)?)?)
        };
        let result =
            exchange_messages().map_err(|error| ChangeError::Failed(format!("{error:#}")))?;
        result.map_err(|mut error| {
            let (ChangeError::Refused(text)
            | ChangeError::NoQuorum(text)
            | ChangeError::Unconfirmed(text)
            | ChangeError::Failed(text)) = &mut error;
            *text = sanitize_text(text);
            error
        })
    }
}

/// Returns the box's members and entries as they are, which works while its peers are down.
pub fn fetch_snapshot(client: &Client) -> anyhow::Result<Snapshot> {
    let snapshot = block_on(operator::fetch_snapshot(client))?;
    // Otherwise whoever has learned the API key could pass for the box, with its public records.
    let box_id = snapshot.members_view.box_id;
    anyhow::ensure!(
        (client.route.map(|route| route.gateway_id).or(client.box_id))
            .is_none_or(|id| id == box_id),
        "the machine at {} has the API key, but not the key of the box {box_id}",
        client.url
    );
    Ok(snapshot)
}

/// Returns `None` if the box lacks `blob`.
pub fn fetch_blob(client: &Client, blob: &BlobRef) -> anyhow::Result<Option<Bytes>> {
    Ok(block_on(operator::fetch_blob(client, blob))?)
}
