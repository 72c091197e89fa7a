//! Selects the records of the next batch, and starts its broadcast when the budget allows.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::protocol::{BatchId, MAX_ANNOUNCEMENT_COUNT};
use kvmesh_records::{Record, Urgency};
use rand::RngExt;
use tokio::time::{Instant, timeout};

use super::batch::{Batch, CHUNK_BYTES, FULL_BATCH_CHUNK_COUNT};
use super::relay::REPETITION_DELAY;
use super::withheld::{Entry, is_new_template};
use crate::mesh::handle::Mesh;
use crate::mesh::state::State;

/// Of a batch without its records.
const BATCH_OVERHEAD_BYTES: usize = 128;
const FULL_BATCH_BYTES: usize = FULL_BATCH_CHUNK_COUNT * CHUNK_BYTES;
/// From this backlog of new templates on, a batch takes several of them. They share the
/// acknowledgements, the last chunk and the announcements on the other links.
const MIN_BULK_BACKLOG_BYTES: usize = 32 * FULL_BATCH_BYTES;
const BULK_BATCH_BYTES: usize = 6 * FULL_BATCH_BYTES;
/// A backlog that would take an hour also gets the larger budget.
const MIN_LARGE_BUDGET_BACKLOG_BYTES: usize = 3 * MIN_BULK_BACKLOG_BYTES;
/// A leaf may have missed an unacknowledged batch, which has few records.
const ANNOUNCED_RECORD_COUNT: usize = 8;
const LAZY_BATCH_DELAY: Duration = Duration::from_secs(3600);
/// Within this time of a batch with a publication, the next batch gives publications no precedence.
const PUBLICATION_BACKOFF: Duration = Duration::from_secs(60);
/// The pacing delay changes with the budget.
const POLL_INTERVAL: Duration = Duration::from_secs(10);

/// Takes the first of `records`, and the next ones that fit. One that is paired with `true` only
/// fills a chunk that others have begun.
fn fill_batch<'a>(
    records: impl Iterator<Item = (&'a Arc<Record>, bool)>,
    capacity_bytes: usize,
) -> Vec<Arc<Record>> {
    let (mut batch, mut size_bytes) = (Vec::new(), BATCH_OVERHEAD_BYTES);
    for (record, is_filler) in records {
        let max_bytes = if is_filler {
            size_bytes.next_multiple_of(CHUNK_BYTES)
        } else {
            capacity_bytes
        };
        if !batch.is_empty() && size_bytes + record.encoded.len() > max_bytes {
            break;
        }
        size_bytes += record.encoded.len();
        batch.push(record.clone());
    }
    batch
}

impl State {
    fn iter_withheld_records(&self) -> impl Iterator<Item = (&Entry, &Arc<Record>)> {
        (self.broadcast.withheld_records.entries.iter())
            .filter_map(|(id, entry)| Some((entry, self.records.get_by_id(id)?)))
    }

    /// The records that were submitted to this box.
    fn iter_queued_records(&self) -> impl Iterator<Item = (&Entry, &Arc<Record>)> {
        (self.iter_withheld_records()).filter(|(entry, _)| entry.submitter.is_some())
    }

    fn compute_publication_backlog_bytes(&self) -> usize {
        (self.iter_queued_records())
            .filter(|(_, record)| is_new_template(record))
            .map(|(_, record)| record.encoded.len())
            .sum()
    }

    /// Returns the time until the next paced batch, or `None` if no record waits for one.
    fn compute_batch_delay(&self) -> Option<Duration> {
        let (mut record_delay, mut size_bytes) = (None::<Duration>, 0);
        for (entry, record) in self.iter_queued_records() {
            let delay = if entry.urgency == Urgency::Lazy {
                LAZY_BATCH_DELAY.saturating_sub(entry.start_time.elapsed())
            } else {
                size_bytes += record.encoded.len();
                Duration::ZERO
            };
            record_delay = Some(record_delay.unwrap_or(delay).min(delay));
        }
        let backlog_bytes = self.compute_publication_backlog_bytes();
        // Batches of templates in a row would fill the queues, and their fallback pushes overtake them.
        let may_burst = size_bytes >= FULL_BATCH_BYTES && backlog_bytes == 0;
        let is_bulk = backlog_bytes >= MIN_LARGE_BUDGET_BACKLOG_BYTES;
        Some(
            record_delay?.max(
                self.broadcast
                    .budget
                    .compute_pacing_delay(may_burst, is_bulk),
            ),
        )
    }

    /// Urgent records go first, and lazy ones last. Within a class, the submitters take turns.
    /// Publications precede all in at least every second batch, so that none is starved.
    fn select_paced_records(&self) -> Vec<Arc<Record>> {
        let mut queue: Vec<_> = self
            .iter_queued_records()
            .map(|(entry, record)| (0, entry, record))
            .collect();
        queue.sort_by_key(|(_, entry, _)| {
            (entry.urgency, Reverse(entry.priority), entry.start_time)
        });
        let mut record_counts = BTreeMap::new();
        for (round_number, entry, _) in &mut queue {
            let record_count = record_counts.entry(entry.submitter).or_insert(0);
            *record_count += 1;
            *round_number = *record_count;
        }
        let is_publication_due = (self.broadcast.publication_batch_time)
            .is_none_or(|time| time.elapsed() > PUBLICATION_BACKOFF);
        queue.sort_by_key(|(round_number, entry, record)| {
            let has_precedence = is_publication_due && is_new_template(record);
            (!has_precedence, entry.urgency, *round_number)
        });
        let capacity_bytes = if self.compute_publication_backlog_bytes() >= MIN_BULK_BACKLOG_BYTES {
            BULK_BATCH_BYTES
        } else {
            FULL_BATCH_BYTES
        };
        let allows_lazy_records = self.broadcast.budget.allows_lazy_records();
        fill_batch(
            (queue.into_iter()).map(|(_, entry, record)| {
                (
                    record,
                    entry.urgency == Urgency::Lazy
                        && !allows_lazy_records
                        && entry.start_time.elapsed() < LAZY_BATCH_DELAY,
                )
            }),
            capacity_bytes,
        )
    }

    fn select_direct_records(&self) -> Vec<Arc<Record>> {
        let records = self
            .iter_withheld_records()
            .filter(|(entry, _)| entry.is_direct);
        fill_batch(records.map(|(_, record)| (record, false)), FULL_BATCH_BYTES)
    }
}

impl Mesh {
    pub(in crate::mesh) async fn run_batcher(self) {
        let wakeup = self.lock_state().broadcast.batcher_wakeup.clone();
        loop {
            let direct_records = self.lock_state().select_direct_records();
            if !direct_records.is_empty() {
                self.start_batch(&direct_records, false).await;
                continue;
            }
            let (batch_delay, needs_repair_batch, tree_delay) = {
                let mut state = self.lock_state();
                state.prune_withheld_records();
                (
                    state.compute_batch_delay(),
                    state.broadcast.needs_repair_batch,
                    state.broadcast.compute_tree_delay(),
                )
            };
            let Some(delay) = needs_repair_batch.then_some(Duration::ZERO).or(batch_delay) else {
                wakeup.notified().await;
                continue;
            };
            let delay = delay.max(tree_delay);
            if !delay.is_zero() {
                let _ = timeout(delay.min(POLL_INTERVAL), wakeup.notified()).await;
            } else if needs_repair_batch {
                self.start_batch(&[], false).await;
            } else {
                let records = self.lock_state().select_paced_records();
                self.start_batch(&records, true).await;
            }
        }
    }

    async fn start_batch(&self, records: &[Arc<Record>], is_paced: bool) {
        if self.lock_state().broadcast.needs_tree() {
            self.build_tree();
        }
        let (id, batch) = {
            let state = &mut *self.lock_state();
            let id: BatchId = state.rng.random();
            let broadcast = &mut state.broadcast;
            broadcast.reassembler.mark_completed(id);
            broadcast.own_batch_time = Some(Instant::now());
            let is_repair = std::mem::take(&mut broadcast.needs_repair_batch);
            // The repetition of an isolated batch would cost more than its acknowledgement.
            let is_isolated = (broadcast.recent_records.front())
                .is_none_or(|(_, time)| time.elapsed() > REPETITION_DELAY);
            let announcements = (broadcast.recent_records.iter())
                .take(if is_repair {
                    MAX_ANNOUNCEMENT_COUNT
                } else {
                    ANNOUNCED_RECORD_COUNT
                })
                .filter_map(|(id, _)| Some(state.records.get_by_id(id)?.as_ref().into()));
            let batch = Batch {
                source: state.local_id,
                is_paced,
                is_reliable: is_repair
                    || is_isolated
                    || (records.iter()).any(|record| record.header.urgency == Urgency::Immediate),
                records: (records.iter())
                    .flat_map(|record| record.encoded.iter().copied())
                    .collect(),
                announcements: announcements.collect(),
            };
            (id, batch)
        };
        (self.accept_batch(self.local_id(), id, &batch, batch.compress())).await;
    }
}
