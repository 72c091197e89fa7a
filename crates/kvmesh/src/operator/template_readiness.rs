//! Waits until the boxes have prepared a staged text. See journal/activation-when-ready.md.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use kvmesh_node::REBUILD_ALLOWANCE;

use crate::admin_messages::{BUILDING_PATH, PREVIEW_PATH, Preview, PreviewRequest};
use crate::client::Client;
use crate::status::building::{BuildingStatus, TemplateAdoption};
use crate::terminal::{PROGRESS_INTERVAL, run_with_progress};
use crate::viewer::ViewerOptions;

/// The remaining boxes are busy or failing, and fetch the state from their neighbors.
const READY_PERCENT: usize = 95;
/// A household's recurring prompts: those of a voice assistant and of a chat client.
const HOUSEHOLD_CONTEXT_COUNT: f64 = 2.0;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns once activating the staged text of `name` delays few prompts.
pub fn wait_until_prepared(
    options: &ViewerOptions,
    name: &str,
    text: &str,
    preview: &Preview,
) -> anyhow::Result<()> {
    eprintln!("Waiting until the boxes have computed it. If you interrupt this, it stays staged.");
    let compute_time = convert_seconds(preview.compute_time_s);
    let mut progress = Progress::new(REBUILD_ALLOWANCE.saturating_add(compute_time));
    let (start_time, mut print_time, mut client) = (Instant::now(), Instant::now(), None);
    loop {
        let result = fetch_counts(options, &mut client, name);
        let counts = result.as_ref().ok().copied();
        let is_finished = progress.record_counts(counts, start_time.elapsed());
        if is_finished || print_time.elapsed() >= PROGRESS_INTERVAL {
            print_time = Instant::now();
            match &result {
                Ok(counts) => eprintln!(
                    "Computed by {} of the {} boxes that report it.",
                    counts.cached_count, counts.reporting_count
                ),
                Err(error) => eprintln!("warning: {error:#}"),
            }
        }
        if is_finished {
            let counts = result?;
            ensure!(
                counts.cached_count > 0 || counts.reporting_count == 0,
                "no box has computed the staged text"
            );
            break;
        }
        if result.as_ref().is_err_and(|error| error.is::<NotStaged>()) && progress.has_seen_text {
            result?;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    // The box has measured its rate by now.
    let request = PreviewRequest {
        name: Some(name.to_owned()),
        old_text: None,
        new_text: text.to_owned(),
        ignores_small_contexts: true,
        other_zone_contexts: Vec::new(),
    };
    let client = options.client_options.connect()?;
    let preview: Preview = client.exchange_json(PREVIEW_PATH, &request)?;
    // No box reports on its household's prompts, so this wait is the same whatever they are.
    let household_time_s = (preview.context_time_s).map(|time_s| HOUSEHOLD_CONTEXT_COUNT * time_s);
    let delay = (convert_seconds(household_time_s).min(REBUILD_ALLOWANCE))
        .saturating_add(convert_seconds(Some(preview.compute_profile_time_s())));
    let message = format!(
        "Waiting {} s for the households' own prompts",
        delay.as_secs()
    );
    run_with_progress(&message, || std::thread::sleep(delay));
    Ok(())
}

/// An unknown time counts as the longest rebuild.
fn convert_seconds(time_s: Option<f64>) -> Duration {
    let duration = time_s.and_then(|time_s| Duration::try_from_secs_f64(time_s).ok());
    duration.unwrap_or(REBUILD_ALLOWANCE)
}

#[derive(Debug, thiserror::Error)]
#[error("the box has no staged text of that name")]
struct NotStaged;

#[derive(Clone, Copy)]
struct Counts {
    cached_count: usize,
    /// Excludes the boxes that are off, and those that do not share.
    reporting_count: usize,
    is_complete: bool,
}

/// Keeps `client` between calls, because a new grant makes the box poll silent members again.
fn fetch_counts(
    options: &ViewerOptions,
    client: &mut Option<Client>,
    name: &str,
) -> anyhow::Result<Counts> {
    let connected = match client.take() {
        Some(client) => client,
        None => options.connect()?.0,
    };
    let building: BuildingStatus = connected.get_json(&format!("{BUILDING_PATH}?limit=0"))?;
    *client = Some(connected);
    let is_staged_text = |text: &&TemplateAdoption| text.name == name && text.is_staged;
    let adoption = (building.templates.iter().find(is_staged_text)).context(NotStaged)?;
    Ok(Counts {
        cached_count: adoption.cached_count,
        reporting_count: (building.totals.box_count).saturating_sub(adoption.unknown_cached_count),
        is_complete: building.pending_count == 0,
    })
}

struct Progress {
    /// Not every box computes a rarely used text, so the wait also ends when no further box does.
    stall_timeout: Duration,
    max_cached_count: usize,
    increase_time: Duration,
    has_seen_text: bool,
}

impl Progress {
    fn new(stall_timeout: Duration) -> Self {
        Self {
            stall_timeout,
            max_cached_count: 0,
            increase_time: Duration::ZERO,
            has_seen_text: false,
        }
    }

    /// Returns whether the wait is over. `counts` is `None` after a failed poll.
    fn record_counts(&mut self, counts: Option<Counts>, time: Duration) -> bool {
        if let Some(counts) = counts {
            self.has_seen_text = true;
            if counts.cached_count > self.max_cached_count {
                (self.max_cached_count, self.increase_time) = (counts.cached_count, time);
            }
            let required_count = (counts.reporting_count * READY_PERCENT).div_ceil(100);
            if counts.is_complete && counts.cached_count >= required_count.max(1) {
                return true;
            }
        }
        time - self.increase_time >= self.stall_timeout
    }
}

#[test]
fn wait_ends_when_most_boxes_are_ready_or_none_is_added() {
    let mut progress = Progress::new(Duration::from_secs(100));
    let mut record_counts = |cached_count, is_complete, time_s| {
        let counts = Counts {
            cached_count,
            reporting_count: 100,
            is_complete,
        };
        progress.record_counts(Some(counts), Duration::from_secs(time_s))
    };
    assert!(!record_counts(0, true, 0));
    assert!(!record_counts(94, true, 90));
    assert!(!record_counts(94, true, 189));
    assert!(record_counts(94, true, 190));
    assert!(!record_counts(95, false, 191));
    assert!(record_counts(95, true, 192));
}
