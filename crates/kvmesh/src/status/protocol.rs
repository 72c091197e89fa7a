//! The messages of [`Service::Status`], and the server that answers them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode_versioned, encode_versioned};
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::transport::Service;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::grant::{GrantLedger, PollGrant};
use super::inventory::{PageQuery, TemplatePage};
use super::report::{BoxReport, Reporter};
use super::waits::WaitReport;

/// A basic request, which `doctor` sends, gets no templates and no waits. A box answers a request of
/// an unknown version as a basic one without a grant.
const BASIC_REQUEST_VERSION: u8 = 2;
const BASIC_REPORT_VERSION: u8 = 1;
const DETAILED_REQUEST_VERSION: u8 = 3;
const DETAILED_REPORT_VERSION: u8 = 2;
const POLL_TIMEOUT: Duration = Duration::from_secs(6);
const POLL_ATTEMPT_COUNT: u32 = 4;
/// Limits the CPU time and airtime that one member's requests can cost.
pub const MIN_RESPONSE_INTERVAL: Duration = Duration::from_secs(1);

/// Follows the [`BoxReport`] in a detailed report.
#[derive(Serialize, Deserialize)]
pub struct ReportDetails {
    /// Released only together with [`BoxReport::usage`].
    pub waits: Option<WaitReport>,
    /// Replaces [`BoxReport::templates`].
    pub page: TemplatePage,
}

/// Returns the encoded report of the box `id`, or `None` after a timeout. A `query` asks for details.
pub async fn request_report(
    mesh: &Mesh,
    id: NodeId,
    grant: Option<PollGrant>,
    query: Option<PageQuery>,
) -> Option<Bytes> {
    let request = match query {
        Some(query) => encode_versioned(DETAILED_REQUEST_VERSION, &(grant, query)),
        None => encode_versioned(BASIC_REQUEST_VERSION, &grant),
    };
    let call = mesh.transport().call(
        id,
        Service::Status,
        &request,
        POLL_ATTEMPT_COUNT,
        POLL_TIMEOUT,
    );
    call.await.ok()
}

/// Returns `None` for an unknown format, or for values that are unfit to be summed and shown.
pub fn decode_report(bytes: &[u8]) -> Option<(BoxReport, ReportDetails)> {
    let (report, details): (BoxReport, ReportDetails) =
        decode_versioned(DETAILED_REPORT_VERSION, bytes).ok()?;
    let waits = details.waits.as_ref();
    (report.is_well_formed() && waits.is_none_or(WaitReport::is_well_formed))
        .then_some((report, details))
}

pub async fn answer_status_requests(mesh: Mesh, reporter: Reporter, ledger: Arc<GrantLedger>) {
    let mut requests = mesh.transport().receive_datagrams(Service::Status);
    let mut response_times = BTreeMap::<NodeId, Instant>::new();
    while let Some(request) = requests.recv().await {
        response_times.retain(|_, time| time.elapsed() < MIN_RESPONSE_INTERVAL);
        let Some(responder) = request
            .responder
            .filter(|_| !response_times.contains_key(&request.peer))
        else {
            continue;
        };
        response_times.insert(request.peer, Instant::now());
        let (grant, query) = decode_request(&request.payload);
        let is_authorized = match grant {
            Some(grant) if grant.is_signed(&mesh.operator_key(), &request.peer) => {
                ledger.admit_grant(&grant).await
            }
            _ => Ok(false),
        };
        let mut report = reporter.create_report(&reporter.node.get_status());
        report.redact_prompt_effects();
        report.failed_save_count += u64::from(is_authorized.is_err());
        report.redact_usage(is_authorized.unwrap_or(false));
        responder.respond(&encode_report(report, reporter.report_waits(), query));
    }
}

fn decode_request(bytes: &[u8]) -> (Option<PollGrant>, Option<PageQuery>) {
    match decode_versioned(DETAILED_REQUEST_VERSION, bytes) {
        Ok((grant, query)) => (grant, Some(query)),
        Err(_) => (
            decode_versioned(BASIC_REQUEST_VERSION, bytes).unwrap_or(None),
            None,
        ),
    }
}

fn encode_report(
    mut report: BoxReport,
    waits: Option<WaitReport>,
    query: Option<PageQuery>,
) -> Vec<u8> {
    let Some(query) = query else {
        report.templates.clear();
        return encode_versioned(BASIC_REPORT_VERSION, &report);
    };
    let details = ReportDetails {
        waits: waits.filter(|_| report.usage.is_some()),
        page: TemplatePage::new(std::mem::take(&mut report.templates), query),
    };
    encode_versioned(DETAILED_REPORT_VERSION, &(report, details))
}

#[cfg(test)]
mod tests {
    use kvmesh_log::rollouts::{FailureCause, RolloutKind};
    use kvmesh_net::transport::{MAX_DATAGRAM_BYTES, SAFE_DATAGRAM_BYTES};
    use kvmesh_node::WaitCause;

    use super::*;
    use crate::rollout::status::{Phase, RolloutReport};
    use crate::status::inventory::TagList;
    use crate::status::inventory::tests::create_templates;
    use crate::status::report::{MAX_NAME_BYTES, Usage};
    use crate::status::waits::{MAX_WAIT_CENTISECONDS, RECENT_WAIT_COUNT};

    fn create_largest_report() -> (BoxReport, WaitReport) {
        let report = BoxReport {
            version: "x".repeat(MAX_NAME_BYTES),
            model_name: "x".repeat(MAX_NAME_BYTES),
            templates: create_templates(0..5000),
            rollouts: Vec::from(RolloutKind::ALL.map(|kind| RolloutReport {
                kind,
                rollout_id: u64::MAX,
                phase: Phase::Failed(FailureCause::Crashed),
                downloaded_percent: 100,
                remaining_time_s: Some(u32::MAX),
            })),
            usage: Some(Usage::default()),
            ..BoxReport::default()
        };
        let waits = WaitReport {
            centiseconds: vec![MAX_WAIT_CENTISECONDS; RECENT_WAIT_COUNT],
            abandoned_count: RECENT_WAIT_COUNT,
            cause: WaitCause::Queue,
        };
        (report, waits)
    }

    #[test]
    fn largest_report_fits_one_datagram() {
        let (report, waits) = create_largest_report();
        for (list, max_bytes) in [
            (None, MAX_DATAGRAM_BYTES),
            (Some(TagList::default()), SAFE_DATAGRAM_BYTES),
            (Some(TagList::new(&report.templates)), SAFE_DATAGRAM_BYTES),
        ] {
            let query = list.map(|list| list.create_query(0));
            // Each of fewer than 20 numbers takes at most 10 bytes.
            assert!(
                encode_report(report.clone(), Some(waits.clone()), query).len() + 200 <= max_bytes
            );
        }
    }

    #[test]
    fn waits_need_sharing_and_a_grant() {
        for (is_sharing, has_grant) in [(true, true), (true, false), (false, true)] {
            let (mut report, waits) = create_largest_report();
            report.is_sharing = is_sharing;
            report.redact_usage(has_grant);
            let bytes = encode_report(
                report,
                Some(waits),
                Some(TagList::default().create_query(0)),
            );
            let details = decode_report(&bytes).unwrap().1;
            assert_eq!(details.waits.is_some(), is_sharing && has_grant);
        }
    }
}
