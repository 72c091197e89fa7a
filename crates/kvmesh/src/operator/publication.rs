//! Makes changes without prompts or a journal, for programs such as the lab.

use kvmesh_net::mesh::{Operator, SignedChange, TemplateEdit};

use super::requests::submit_change;
use super::template_view::TemplateView;
use crate::client::Client;

/// Publishes `text` unchanged through the box at `url`. Resolves when the change is confirmed.
pub async fn publish_template(
    url: &str,
    operator: &Operator,
    name: &str,
    text: &str,
) -> anyhow::Result<()> {
    let (client, operator) = (Client::new(url, None), operator.clone());
    let (name, edit) = (name.to_owned(), TemplateEdit::Publish(text.into()));
    let publish = move || {
        let view = TemplateView::fetch(&client, &name, true)?;
        let change = operator.sign_template_edit(
            &view.mesh_view,
            &name,
            edit,
            view.history.latest_version,
        )?;
        submit_change(&client, &change, None)
    };
    tokio::task::spawn_blocking(publish).await?
}

/// Submits `change` through the box at `url`. Resolves when it is confirmed.
pub async fn apply_change(url: &str, change: SignedChange) -> anyhow::Result<()> {
    let client = Client::new(url, None);
    tokio::task::spawn_blocking(move || submit_change(&client, &change, None)).await?
}
