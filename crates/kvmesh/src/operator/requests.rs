//! The HTTP requests that fetch a box's records and submit signed changes to it.

use anyhow::Context;
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::{MeshView, SignedChange, ViewScope};

use super::messages::{
    CHANGE_PATH, ChangeRequest, TemplateVersion, UNCHANGED_PREFIX, VIEW_PATH, ViewRequest,
    ViewResponse,
};
use crate::client::Client;

/// Returns the box's records as they are, which works while its peers are down.
pub fn fetch_view(client: &Client, scope: ViewScope) -> anyhow::Result<MeshView> {
    Ok(fetch_records(client, [scope], false)?.0)
}

/// Returns the view of all `scopes`, and its signed records.
pub fn fetch_records(
    client: &Client,
    scopes: impl IntoIterator<Item = ViewScope>,
    mut requires_catch_up: bool,
) -> anyhow::Result<(MeshView, Vec<u8>)> {
    // An encoded view is the box's ID, followed by the records.
    const ID_BYTES: usize = size_of::<NodeId>();
    let (mut operator, mut views) = (None, Vec::new());
    for scope in scopes {
        let request = ViewRequest {
            scope,
            requires_catch_up: std::mem::take(&mut requires_catch_up),
        };
        let response: ViewResponse = client.exchange_json(VIEW_PATH, &request)?;
        views.push(hex::decode(response.view_hex)?);
        operator = Some(response.operator);
    }
    let mut encoded = MeshView::concatenate(views);
    let view = MeshView::decode(operator.context("no scope was requested")?, &encoded)?;
    Ok((view, encoded.split_off(ID_BYTES)))
}

pub fn submit_change(
    client: &Client,
    change: &SignedChange,
    base: Option<TemplateVersion>,
) -> anyhow::Result<()> {
    post_change(client, change, base).map_err(|error| match is_refusal(&error) {
        true => error,
        false => error.context("the change is not confirmed, but may still take effect"),
    })
}

/// Submits the `backup` of a [`SignedEdit`](kvmesh_net::mesh::SignedEdit), which leaves the template unchanged.
pub fn submit_backup(
    client: &Client,
    backup: &SignedChange,
    base: TemplateVersion,
) -> anyhow::Result<()> {
    post_change(client, backup, Some(base)).map_err(|error| match is_refusal(&error) {
        true => error,
        false => error.context(UNCHANGED_PREFIX),
    })
}

fn post_change(
    client: &Client,
    change: &SignedChange,
    base: Option<TemplateVersion>,
) -> anyhow::Result<()> {
    let request = ChangeRequest {
        records_hex: hex::encode(&change.encoded),
        base,
    };
    client.post_json(CHANGE_PATH, &request).map(drop)
}

fn is_refusal(error: &anyhow::Error) -> bool {
    error.to_string().starts_with(UNCHANGED_PREFIX)
}
