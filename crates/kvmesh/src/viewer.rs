//! How commands reach the building view: with the operator's grant if they have the key.

use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Args;
use kvmesh_core::identity::NodeId;

use crate::admin_messages::{BUILDING_PATH, GRANT_PATH, GrantRequest};
use crate::client::{Client, ClientOptions};
use crate::operator::{KeyOptions, check_operator};
use crate::status::building::BuildingStatus;
use crate::status::grant::Grant;
use crate::terminal::PROGRESS_INTERVAL;

const REFRESH_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Args, Clone)]
pub struct ViewerOptions {
    #[command(flatten)]
    pub key_options: KeyOptions,
    #[command(flatten)]
    pub client_options: ClientOptions,
}

impl ViewerOptions {
    /// Returns a client for the building view, and whether it has the operator's grant.
    pub fn connect(&self) -> anyhow::Result<(Client, bool)> {
        let mut client = self.client_options.connect()?;
        let status = client.fetch_status()?;
        let is_enrolled = status.membership.is_some();
        let create_token = || {
            let operator = self.key_options.load_operator()?;
            let membership = status
                .membership
                .context("the box is not enrolled; run `kvmesh join` on it")?;
            check_operator(membership.operator, &operator)?;
            #[expect(
                clippy::disallowed_methods,
                reason = "the operator's clock; see PollGrant"
            )]
            let serial_number = jiff::Timestamp::now().as_microsecond();
            let create_token = |id: &NodeId, session_id| {
                Grant::create_token(operator.key_pair(), id, session_id, serial_number)
            };
            let gateway_ids = membership.other_gateway_ids.iter();
            let gateway_tokens = gateway_ids
                .map(|id| (*id, create_token(id, None)))
                .collect();
            anyhow::Ok((
                create_token(&membership.id, status.session_id),
                GrantRequest { gateway_tokens },
            ))
        };
        let (token, request) = match create_token() {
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
        client.token = Some(token);
        // The grant's lifetime starts now, even if nobody opens the link.
        client.post_json(GRANT_PATH, &request).with_context(|| {
            format!(
                "the box, which runs kvmesh {}, refused the operator's grant (upgrade it if it is older than {})",
                status.report.version,
                env!("CARGO_PKG_VERSION")
            )
        })?;
        Ok((client, true))
    }

    /// Returns the building's status once every box has answered or timed out. After `timeout`,
    /// its `pending_count` may exceed 0.
    pub fn poll_building(&self, timeout: Duration) -> anyhow::Result<BuildingStatus> {
        let (client, _) = self.connect()?;
        let start_time = Instant::now();
        let mut progress_time = start_time;
        loop {
            let status: BuildingStatus =
                client.get_json(&format!("{BUILDING_PATH}?limit=0&template_limit=0"))?;
            if status.pending_count == 0 || start_time.elapsed() >= timeout {
                return client.get_json(BUILDING_PATH);
            }
            if progress_time.elapsed() >= PROGRESS_INTERVAL {
                progress_time = Instant::now();
                eprintln!(
                    "Waiting for {} of {} boxes",
                    status.pending_count, status.totals.box_count
                );
            }
            std::thread::sleep(REFRESH_INTERVAL * (1 + status.pending_count as u32 / 100));
        }
    }
}
