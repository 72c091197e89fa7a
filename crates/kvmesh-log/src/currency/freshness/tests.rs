use kvmesh_core::codec::{decode, encode};

use super::*;

const HISTORY_LENGTH: u32 = 6;
const BOX_COUNT: usize = 3;

fn create_freshness(is_first_zone: bool, is_zone_upgraded: bool, now: Instant) -> Freshness {
    let mut freshness = Freshness::new(now);
    let role = ZoneRole {
        is_first_zone,
        is_renewing: true,
        jitter: 0,
        is_zone_upgraded,
    };
    freshness.set_role(role, now);
    freshness
}

/// The box 0 is in the first zone, the box 1 is the gateway of another, and the box 2 a member of that.
#[derive(Clone, Copy, Debug)]
enum Event {
    Read(usize),
    /// The first box merges with the second.
    Merge(usize, usize),
    /// The clock of the box stands still.
    Suspend(usize),
    Delay,
}

const EVENTS: [Event; 8] = [
    Event::Read(0),
    Event::Read(1),
    Event::Merge(1, 0),
    Event::Merge(1, 2),
    Event::Merge(2, 1),
    Event::Suspend(0),
    Event::Suspend(1),
    Event::Delay,
];

/// Compares each age with the true one. Returns whether the box 2 ends with both ages.
fn check_history(events: &[Event]) -> bool {
    const STEP: Duration = Duration::from_millis(1500);
    let start_time = Instant::now();
    let mut clocks = [start_time; BOX_COUNT];
    let mut boxes = [0, 1, 2].map(|index| create_freshness(index == 0, true, start_time));
    // The true time, and those of the latest reads of a box's zone and of the first that it includes.
    let mut true_time = Duration::ZERO;
    let mut read_times = [[None; 2]; BOX_COUNT];
    for event in events {
        let (duration, mut response) = (MAX_LOG_AGE / 2, None);
        match *event {
            Event::Read(index) => {
                boxes[index].record_read(clocks[index]);
                read_times[index][..if index == 0 { 2 } else { 1 }].fill(Some(true_time));
            }
            Event::Merge(index, peer) => {
                response = Some((index, peer, boxes[peer].get_ages(clocks[peer])));
                let peer_times = read_times[peer];
                let times = read_times[index].iter_mut().zip(peer_times);
                for (time, peer_time) in times.skip(usize::from(peer == 0)) {
                    *time = peer_time.max(*time);
                }
            }
            Event::Suspend(index) => {
                clocks[index] -= duration;
                true_time += duration;
                clocks = clocks.map(|time| time + duration);
                boxes[index].record_pause(clocks[index]);
            }
            Event::Delay => {
                true_time += duration;
                clocks = clocks.map(|time| time + duration);
            }
        }
        match response {
            Some((index, 0, ages)) => boxes[index].record_gateway_ages(Some(ages), clocks[index]),
            Some((index, _, ages)) => boxes[index].record_ages(ages, clocks[index]),
            None => {}
        }
        true_time += STEP;
        clocks = clocks.map(|time| time + STEP);
    }
    for ((freshness, now), read_times) in boxes.iter().zip(clocks).zip(read_times) {
        let ages = freshness.get_ages(now);
        for (age_s, read_time) in [ages.zone_age_s, ages.site_age_s].iter().zip(read_times) {
            let true_age = read_time.map_or(Duration::MAX, |time| true_time - time);
            // A saturated age has no upper bound, like an unknown one.
            let age_s = age_s.filter(|age_s| *age_s < u16::MAX);
            let age = age_s.map_or(Duration::MAX, |age_s| Duration::from_secs(age_s.into()));
            assert!(age >= true_age, "{events:?}");
            if true_age.min(now - freshness.reset_time) > MAX_LOG_AGE {
                assert!(freshness.has_expired(now), "{events:?}");
            }
        }
    }
    let ages = boxes[2].get_ages(clocks[2]);
    ages.zone_age_s.and(ages.site_age_s).is_some()
}

#[test]
fn no_history_makes_an_age_lower_than_the_true_one() {
    let mut relay_count = 0;
    for number in 0..EVENTS.len().pow(HISTORY_LENGTH) {
        let get_event = |index| EVENTS[number / EVENTS.len().pow(index) % EVENTS.len()];
        let events = Vec::from_iter((0..HISTORY_LENGTH).map(get_event));
        relay_count += usize::from(check_history(&events));
    }
    assert!(relay_count > 0);
}

#[test]
fn expiry_and_renewals_begin_with_the_upgrade_of_the_last_member() {
    let start_time = Instant::now();
    let mut freshness = create_freshness(true, false, start_time);
    freshness.record_read(start_time);
    let upgrade_time = start_time + 4 * MAX_LOG_AGE;
    assert!(!freshness.has_expired(upgrade_time));
    assert_eq!(freshness.get_renewal_time(), None);
    let role = ZoneRole {
        is_zone_upgraded: true,
        ..freshness.role
    };
    freshness.set_role(role, upgrade_time);
    assert!(freshness.get_renewal_time().unwrap() <= upgrade_time);
    assert!(!freshness.has_expired(upgrade_time + MAX_LOG_AGE));
    freshness.set_role(role, upgrade_time + MAX_LOG_AGE);
    assert!(freshness.has_expired(upgrade_time + MAX_LOG_AGE + Duration::from_secs(1)));
}

#[test]
fn gateway_of_a_zone_with_an_old_box_counts_as_up_to_date() {
    let start_time = Instant::now();
    let mut freshness = create_freshness(false, true, start_time);
    let now = start_time + 2 * MAX_LOG_AGE;
    freshness.record_read(now);
    freshness.record_gateway_ages(Some(LogAges::default()), now);
    assert!(freshness.has_expired(now));
    freshness.record_gateway_ages(None, now);
    assert!(!freshness.has_expired(now));
}

#[test]
fn response_without_ages_has_the_encoding_of_the_previous_release() {
    for ages in [None, Some(LogAges::default())] {
        let bytes = encode(&WithAges {
            response: 7_u8,
            ages,
        });
        assert_eq!(bytes == encode(&7_u8), ages.is_none());
        assert_eq!(decode::<WithAges<u8>>(&bytes).unwrap().ages, ages);
    }
}

/// Bug W1060.
#[test]
fn started_box_adopts_an_expired_site_age_of_any_length() {
    for outage_duration in [2 * MAX_LOG_AGE, 100 * MAX_LOG_AGE] {
        let start_time = Instant::now();
        let mut peer = create_freshness(false, true, start_time);
        peer.record_gateway_ages(None, start_time);
        let now = start_time + outage_duration;
        let mut freshness = create_freshness(false, true, now);
        freshness.record_read(now);
        assert!(!freshness.has_expired(now));
        freshness.record_ages(peer.get_ages(now), now);
        assert!(freshness.has_expired(now), "{outage_duration:?}");
    }
}

/// Bug W1060.
#[test]
fn started_box_adopts_the_expiry_of_a_peer_without_a_site_age() {
    let start_time = Instant::now();
    let peer = create_freshness(false, true, start_time);
    for (outage_duration, is_expired) in [(MAX_LOG_AGE / 2, false), (2 * MAX_LOG_AGE, true)] {
        let now = start_time + outage_duration;
        let mut freshness = create_freshness(false, true, now);
        freshness.record_read(now);
        freshness.record_ages(peer.get_ages(now), now);
        assert_eq!(freshness.has_expired(now), is_expired);
    }
}
