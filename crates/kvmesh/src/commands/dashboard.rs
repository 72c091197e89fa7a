//! `kvmesh dashboard`: prints a link that signs the browser in.

use anyhow::Context;
use clap::Args;
use serde_json::json;

use crate::api::GRANT_PATH;
use crate::client::{Client, ClientOptions};
use crate::operator::{KeyOptions, check_operator};
use crate::status::grant::{GRANT_LIFETIME, Grant};
use crate::status::local::LocalStatus;
use crate::terminal::Output;

#[derive(Args)]
pub struct ViewerOptions {
    #[command(flatten)]
    pub key_options: KeyOptions,
    #[command(flatten)]
    pub client_options: ClientOptions,
}

impl ViewerOptions {
    /// Returns a client for the building view, and whether it has the operator's grant.
    pub fn connect(&self) -> anyhow::Result<(Client, bool)> {
        let client = self.client_options.connect()?;
        let status: LocalStatus = client.get_json("/status")?;
        let is_enrolled = status.membership.is_some();
        let create_token = || {
            let operator = self.key_options.load_operator()?;
            let membership = status
                .membership
                .context("the box is not enrolled; run `kvmesh join` on it")?;
            check_operator(membership.operator, &operator)?;
            let serial_number = jiff::Timestamp::now().as_microsecond();
            anyhow::Ok(Grant::create_token(
                operator.key_pair(),
                &membership.id,
                serial_number,
            ))
        };
        let token = match create_token() {
            // Residents have no key at the default path.
            Err(error) if self.key_options.operator_key.is_none() => {
                if self.key_options.get_path().is_ok_and(|path| path.exists()) {
                    // On the operator's computer, the resident's view is never what was meant.
                    if self.client_options.url.is_some() && is_enrolled {
                        return Err(error);
                    }
                    eprintln!("warning: continuing without the operator's key: {error:#}");
                }
                return Ok((client, false));
            }
            result => result?,
        };
        let client = Client::new(&client.url, Some(token));
        // The grant's lifetime starts now, even if nobody opens the link.
        client.post_json(GRANT_PATH, &json!({})).with_context(|| {
            format!(
                "the box, which runs kvmesh {}, refused the operator's grant (upgrade it if it is older than {})",
                status.report.version,
                env!("CARGO_PKG_VERSION")
            )
        })?;
        Ok((client, true))
    }
}

pub fn print_link(options: &ViewerOptions, output: Output) -> anyhow::Result<()> {
    let (client, has_grant) = options.connect()?;
    let view = if has_grant { "building" } else { "box" };
    let token = client
        .token
        .map(|token| format!("&token={token}"))
        .unwrap_or_default();
    let link = format!("{}/#{view}{token}", client.url);
    output.print_result(json!({"url": link}), &link)?;
    if has_grant && !output.is_json {
        eprintln!(
            "Open this link in a browser, and keep it to yourself. It works for {} hours, or until that box restarts.",
            GRANT_LIFETIME.as_secs() / 3600
        );
    }
    Ok(())
}
