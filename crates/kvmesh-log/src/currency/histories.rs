//! Checks the tracker's claims after every short sequence of events.

use rand::SeedableRng;

use super::*;
use crate::quorum::QuorumSet;
use crate::{EntryId, SetPhase};

const HISTORY_LENGTH: u32 = 6;

#[derive(Clone, Copy, Debug)]
enum Event {
    Request,
    Lookup,
    Pause,
    Outage,
    LearnSet,
    FinishRead,
    Fallback,
    Timeout,
}

const EVENTS: [Event; 8] = [
    Event::Request,
    Event::Lookup,
    Event::Pause,
    Event::Outage,
    Event::LearnSet,
    Event::FinishRead,
    Event::Fallback,
    Event::Timeout,
];

/// Returns whether the history ends with a proof of absence. Times are indexes of `events`, from 1.
fn check_history(events: &[Event]) -> bool {
    let mut now = Instant::now();
    let mut tracker = CurrencyTracker::new(now, 10, StdRng::seed_from_u64(1));
    let mut sets = ActiveSets::default();
    let mut running_read: Option<(Read, usize)> = None;
    let (mut fault_index, mut quorum_read_index) = (0, None);
    let mut lookups = Vec::new();
    for (event, index) in events.iter().zip(1..) {
        match (event, running_read) {
            (Event::Request, _) => _ = tracker.begin_request(now),
            (Event::Lookup, _) => {
                lookups.push((tracker.get_arrival(now), index));
                tracker.begin_lookup(sets.is_named(), now);
            }
            (Event::Pause, _) => tracker.record_pause(now),
            (Event::Outage, _) => tracker.record_outage(now),
            (Event::LearnSet, _) => {
                sets.sets = vec![QuorumSet {
                    entry_id: EntryId([0; 16]),
                    members: Vec::new(),
                    phase: SetPhase::Complete,
                }];
                tracker.update_sets(&sets, now);
            }
            (Event::FinishRead, Some((read, start_index))) => {
                tracker.handle_read_result(read, &sets, now);
                quorum_read_index = sets.is_named().then_some(start_index);
            }
            (Event::Fallback, Some((read, _))) => tracker.record_fallback(read, now),
            (Event::FinishRead | Event::Fallback, None) => {}
            (Event::Timeout, _) => now += 2 * START_TIMEOUT,
        }
        if matches!(event, Event::Pause | Event::Outage) {
            fault_index = index;
        }
        running_read = tracker.poll_read(now).map(|read| {
            let earlier_read = running_read.filter(|(other, _)| *other == read);
            earlier_read.unwrap_or((read, index))
        });
    }
    let is_current = tracker.currency() == Currency::Current;
    assert_eq!(
        is_current,
        quorum_read_index >= Some(fault_index),
        "{events:?}"
    );
    if sets.is_named() && !is_current && !tracker.is_cut_off {
        assert!(
            tracker.poll_timeout().is_some(),
            "no read follows {events:?}"
        );
    }
    lookups.retain(|(arrival, _)| tracker.is_absence_proven(*arrival));
    for (_, index) in &lookups {
        assert!(quorum_read_index >= Some(*index), "{events:?}");
    }
    !lookups.is_empty()
}

#[test]
fn only_a_later_read_of_a_named_set_makes_a_box_current_or_proves_an_absence() {
    let mut proof_count = 0;
    for number in 0..EVENTS.len().pow(HISTORY_LENGTH) {
        let get_event = |index| EVENTS[number / EVENTS.len().pow(index) % EVENTS.len()];
        let events = Vec::from_iter((0..HISTORY_LENGTH).map(get_event));
        proof_count += usize::from(check_history(&events));
    }
    assert!(proof_count > 0);
}
