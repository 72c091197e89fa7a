//! Tells the operator which boxes a change is waiting for.

use crate::admin_messages::BUILDING_PATH;
use crate::status::ProblemKind;
use crate::status::building::BuildingStatus;
use crate::terminal::{run_with_progress_details, sanitize_text};
use crate::viewer::ViewerOptions;

/// A larger mesh misses a quorum because of the network, which a poll of every box would load.
const MAX_POLLED_BOX_COUNT: usize = 32;

/// Runs `operation`. While it blocks, prints `message` and the boxes that cannot count as a copy.
pub fn wait_for_quorum<T>(
    options: &ViewerOptions,
    message: &str,
    operation: impl FnOnce() -> T,
) -> T {
    let mut viewer = None;
    let describe_boxes = move || {
        if viewer.is_none() {
            let client = options.client_options.connect().ok()?;
            let status = client.fetch_status().ok()?;
            (status.membership)
                .filter(|membership| membership.member_count <= MAX_POLLED_BOX_COUNT)?;
            viewer = Some(options.connect().ok()?.0);
        }
        let status: BuildingStatus = viewer.as_ref()?.get_json(BUILDING_PATH).ok()?;
        let groups = (status.problem_groups.iter()).filter(|group| {
            matches!(
                group.code,
                ProblemKind::Unreachable | ProblemKind::FailedSaves
            )
        });
        let sentences =
            groups.map(|group| format!(". {}: {}", group.title, group.labels.join(", ")));
        Some(sanitize_text(&sentences.collect::<String>()))
    };
    run_with_progress_details(message, describe_boxes, operation)
}
