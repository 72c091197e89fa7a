//! The HTTP requests that fetch a box's records and submit signed changes to it.

use anyhow::Context;
use kvmesh_core::identity::PublicKey;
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

/// Returns the view of all `scopes`, and [`ViewResponse::retains_revisions`].
pub fn fetch_records(
    client: &Client,
    scopes: impl IntoIterator<Item = ViewScope>,
    mut requires_catch_up: bool,
) -> anyhow::Result<(MeshView, bool)> {
    let (mut last_response, mut views) = (None, Vec::new());
    for scope in scopes {
        let request = ViewRequest {
            scope,
            requires_catch_up: std::mem::take(&mut requires_catch_up),
            excluded_ids: Vec::new(),
        };
        let response: ViewResponse = client.exchange_json(VIEW_PATH, &request)?;
        views.push(hex::decode(&response.view_hex)?);
        last_response = Some(response);
    }
    let response = last_response.context("no scope was requested")?;
    let view = MeshView::decode(response.operator, &MeshView::concatenate(views))?;
    Ok((view, response.retains_revisions))
}

/// Returns the member list after a catch-up that does not need the boxes `excluded_ids`.
pub fn fetch_members_without(
    client: &Client,
    excluded_ids: Vec<PublicKey>,
) -> anyhow::Result<MeshView> {
    let request = ViewRequest {
        scope: ViewScope::Members,
        requires_catch_up: true,
        excluded_ids,
    };
    let response: ViewResponse = client.exchange_json(VIEW_PATH, &request)?;
    Ok(MeshView::decode(
        response.operator,
        &hex::decode(response.view_hex)?,
    )?)
}

pub fn submit_change(
    client: &Client,
    change: &SignedChange,
    base: Option<TemplateVersion>,
) -> anyhow::Result<()> {
    let request = ChangeRequest {
        records_hex: hex::encode(&change.encoded),
        base,
    };
    match client.post_json(CHANGE_PATH, &request).map(drop) {
        Err(error) if !error.to_string().starts_with(UNCHANGED_PREFIX) => {
            Err(error.context("the change is not confirmed, but may still take effect"))
        }
        result => result,
    }
}
