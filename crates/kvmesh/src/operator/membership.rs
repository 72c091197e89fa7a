//! `kvmesh members` and `kvmesh revoke`.

use anyhow::{bail, ensure};
use clap::Args;
use kvmesh_net::mesh::{Member, ViewScope};
use serde_json::{Value, json};

use super::KeyOptions;
use super::{check_operator, fetch_view, print_result, submit_interactively};
use crate::client::ClientOptions;
use crate::commands::{require_confirmation, sanitize_text};

/// The length of an ID in `kvmesh members`. A shorter prefix could be meant as a label.
const MIN_ID_PREFIX_LENGTH: usize = 8;

#[derive(Args)]
pub struct MembersOptions {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client_options: ClientOptions,
}

#[derive(Args)]
pub struct RevokeOptions {
    /// The box's label or ID, as `kvmesh members` lists them
    #[arg(value_name = "LABEL_OR_ID")]
    target: String,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    key_options: KeyOptions,
    #[command(flatten)]
    client_options: ClientOptions,
}

pub fn list_members(options: MembersOptions) -> anyhow::Result<()> {
    let view = fetch_view(&options.client_options.connect()?, ViewScope::Members)?;
    let mut members = view.get_members().to_vec();
    members.sort_by(|left, right| left.label.cmp(&right.label));
    let mut text = format!("{:24} {:8} {:21} INVITATION", "LABEL", "ID", "ADDRESS");
    let mut rows = Vec::new();
    for member in &members {
        let Member {
            id,
            label,
            address,
            fingerprint,
            invitation,
        } = &**member;
        let is_closed = view.is_invitation_closed(invitation);
        let invitation_text = if is_closed {
            "closed".to_owned()
        } else {
            format!("open: {invitation}")
        };
        text += &format!(
            "\n{:24} {id:?} {address:21} {invitation_text}",
            sanitize_text(label)
        );
        rows.push(json!({
            "id": id, "label": label, "address": address, "fingerprint": fingerprint,
            "invitation": invitation, "is_invitation_closed": is_closed,
        }));
    }
    print_result(options.json, Value::Array(rows), &text);
    Ok(())
}

pub fn revoke_box(options: RevokeOptions) -> anyhow::Result<()> {
    let operator = options.key_options.load_operator()?;
    let client = options.client_options.connect()?;
    // Catching up could need the very box that is gone, and a revocation rolls nothing back.
    let view = fetch_view(&client, ViewScope::Members)?;
    check_operator(&view, &operator)?;
    let (target, members) = (&options.target, view.get_members());
    let matches_target = |member: &Member| {
        member.label == *target
            || (target.len() >= MIN_ID_PREFIX_LENGTH && member.id.to_string().starts_with(target))
    };
    let matches: Vec<_> = members
        .iter()
        .filter(|member| matches_target(member))
        .collect();
    // A full ID needs no listed member, so that an unconfirmed revocation can be repeated.
    let (id, member) = match (target.parse(), &matches[..]) {
        (Ok(id), _) => (id, members.iter().find(|member| member.id == id)),
        (_, [member]) => (member.id, Some(*member)),
        (_, []) => bail!("no box has the label or ID {target:?}; see `kvmesh members`"),
        _ => {
            let ids: Vec<_> = matches
                .iter()
                .map(|member| format!("{} at {}", member.id, member.address))
                .collect();
            bail!(
                "{} boxes match {target:?}; pass one ID:\n{}",
                ids.len(),
                ids.join("\n")
            );
        }
    };
    ensure!(
        id != view.box_id,
        "a box cannot spread its own revocation; pass the --url of another box"
    );
    let label = member.map(|member| &member.label);
    let description = label.map_or(format!("the box {id:?}"), |label| {
        format!("the box {id:?} of {label:?}")
    });
    require_confirmation(&format!("Revoke {description} permanently?"), options.yes)?;
    submit_interactively(&client, &operator.sign_revocation(id)?)
        .map_err(|error| anyhow::anyhow!("{error:#}; to repeat it, run `kvmesh revoke {id}`"))?;
    if let Some(member) = member.filter(|member| !view.is_invitation_closed(&member.invitation)) {
        eprintln!(
            "warning: a copy of its invitation can enrol it again until you run `kvmesh invite --close {}`",
            member.invitation
        );
    }
    print_result(
        options.json,
        json!({"id": id, "label": label, "is_revoked": true}),
        &format!("Revoked {description}."),
    );
    Ok(())
}
