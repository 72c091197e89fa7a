//! Makes a publication wait until the mesh can carry it, and tells the operator why.

use std::future::ready;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::executor::block_on;
use kvmesh_log::publications::{ZoneCapacity, is_paced_key};
use kvmesh_log::sync::EncodedBlob;
use kvmesh_log::templates::{MAX_PUBLISHED_BYTES, count_published_bytes};
use kvmesh_log::zones::list_zones;
use kvmesh_log::{Change, Entry, Key};
use kvmesh_net::operator::{SlotWait, wait_for_slot};

use super::OperatorSession;
use crate::clock::get_unix_time_ms;
use crate::operator::journal::warn_if_unsaved;
use crate::operator::requests::fetch_snapshot;

const WAIT_MESSAGE: &str = "Waiting until the mesh can carry this change beside the recent ones, \
    so that it stays responsive. Nothing is submitted yet";
/// A shorter wait needs no explanation.
const MIN_REPORTED_WAIT: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(30);
/// Of the age of a loop's last entry but one, to the cost of a publication. It covers texts of unequal sizes.
const MAX_LOOP_AGE_FACTOR: u32 = 8;

impl OperatorSession {
    /// Returns at once unless `change` has a new entry of a template or a client profile.
    pub(super) fn pace_change(&self, change: &Change, has_base: bool) -> anyhow::Result<()> {
        let is_new = |entry: &Entry| !self.register.contains(&entry.id());
        let mut entries = change.entries.iter();
        let Some(entry) = entries.find(|entry| is_paced_key(&entry.body().key) && is_new(entry))
        else {
            return Ok(());
        };
        let (key, blobs, start_time) = (entry.body().key, change.blobs.clone(), Instant::now());
        // A later command that asserts the present value must sign it, or this one would undo that.
        warn_if_unsaved(self.journal.remove_signed_id(&match key {
            Key::StagedTemplate(name) => Key::Template(name),
            key => key,
        }));
        let wait = || {
            let Ok(ticket) = block_on(self.operator.request_ticket(&self.client, key, blobs))
            else {
                return self.wait_without_schedule(change);
            };
            let mut report_time = start_time;
            let report_and_sleep = |wait: SlotWait| {
                if start_time.elapsed() + wait.delay >= MIN_REPORTED_WAIT
                    && report_time <= Instant::now()
                {
                    report_time = Instant::now() + REPORT_INTERVAL;
                    report_wait(wait.earlier_count, wait.delay);
                }
                sleep(wait.poll_interval);
                ready(())
            };
            Ok(block_on(wait_for_slot(
                &self.client,
                ticket,
                report_and_sleep,
            ))?)
        };
        let check_register = || {
            if start_time.elapsed() < MIN_REPORTED_WAIT {
                return Ok(());
            }
            let mut register = fetch_snapshot(&self.client)?.register;
            // The box checks a base itself.
            ensure!(
                has_base || !register.list_heads(&key).iter().any(|head| is_new(head)),
                "another command has changed it during the wait; repeat this command if it still applies"
            );
            let max_bytes = MAX_PUBLISHED_BYTES.max(count_published_bytes(&register));
            register.extend(change.entries.iter().cloned());
            ensure!(
                count_published_bytes(&register) <= max_bytes,
                "all published and staged texts may take {MAX_PUBLISHED_BYTES} bytes of each box's memory, \
                 and other commands have used them during the wait; remove a template"
            );
            Ok(())
        };
        (wait().and_then(|()| check_register()))
            .map_err(|error| self.options.create_refusal(format!("{error:#}")).into())
    }

    /// For a box of 0.8.0. The times in its log space the commands of a loop, but not concurrent ones.
    fn wait_without_schedule(&self, change: &Change) -> anyhow::Result<()> {
        let snapshot = fetch_snapshot(&self.client)?;
        let capacity = ZoneCapacity {
            member_count: snapshot.members_view.get_members().len(),
            zone_count: list_zones(&snapshot.register).len().max(1),
            flooding_share: 1.0,
            advertisement_load: 0.0,
            channel: None,
        };
        let blobs = change.blobs.iter();
        let chunk_count: usize =
            (blobs.map(|blob| EncodedBlob::encode(blob, &[]).count_chunks())).sum();
        let cost = capacity.compute_cost(chunk_count.try_into().unwrap_or(u8::MAX), false);
        let bodies = snapshot.register.iter().map(|entry| entry.body());
        let mut issue_times: Vec<_> = (bodies.filter(|body| is_paced_key(&body.key)))
            .map(|body| body.issued_unix_ms)
            .collect();
        issue_times.sort_unstable();
        issue_times.dedup();
        // A command signs before its wait, so the log shows only that a loop is running.
        let get_age = |time: u64| Duration::from_millis(get_unix_time_ms().saturating_sub(time));
        let delay = match issue_times[..] {
            [.., previous, _] if get_age(previous) < MAX_LOOP_AGE_FACTOR * cost => cost,
            _ => Duration::ZERO,
        };
        if delay >= MIN_REPORTED_WAIT {
            report_wait(0, delay);
        }
        sleep(delay);
        Ok(())
    }
}

fn report_wait(earlier_count: usize, delay: Duration) {
    match earlier_count {
        0 => eprintln!("{WAIT_MESSAGE} (about {:.0} s)", delay.as_secs_f64().ceil()),
        count => eprintln!("{WAIT_MESSAGE} (commands ahead at this box: {count})"),
    }
}
