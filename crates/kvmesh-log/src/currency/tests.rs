use rand::SeedableRng;

use super::*;

const MEMBER_COUNT: usize = 600;

/// Returns a function from seconds since the start to a time.
fn start_tracker(seed: u64) -> (CurrencyTracker, impl Fn(f64) -> Instant) {
    let start_time = Instant::now();
    let tracker = CurrencyTracker::new(start_time, MEMBER_COUNT, StdRng::seed_from_u64(seed));
    (tracker, move |time_s| {
        start_time + Duration::from_secs_f64(time_s)
    })
}

fn make_current(tracker: &mut CurrencyTracker, now: Instant) {
    tracker.begin_request(now);
    let read = tracker.poll_read(now).unwrap();
    tracker.finish_read(read, now);
    assert_eq!(tracker.currency(), Currency::Current);
}

#[test]
fn requests_after_a_start_share_one_read_and_later_ones_do_not_wait() {
    let (mut tracker, at) = start_tracker(1);
    let first_wait = tracker.begin_request(at(1.0)).unwrap();
    let read = tracker.poll_read(at(1.0)).unwrap();
    let second_wait = tracker.begin_request(at(30.0)).unwrap();
    assert_eq!([first_wait.deadline, second_wait.deadline], [at(60.0); 2]);
    assert_eq!(tracker.poll_read(at(59.0)), Some(read));
    assert!(!tracker.has_wait_ended(first_wait, at(59.0)));
    tracker.finish_read(read, at(59.0));
    assert!(tracker.has_wait_ended(second_wait, at(59.0)));
    assert_eq!(tracker.begin_request(at(59.0)), None);
    assert_eq!(tracker.poll_timeout(), None);
    let duration = tracker.get_current_duration(at(64.0));
    assert_eq!(duration, Some(Duration::from_secs(5)));
}

#[test]
fn read_that_began_before_a_pause_or_an_outage_ends_only_earlier_waits() {
    for record_event in [
        CurrencyTracker::record_pause,
        CurrencyTracker::record_outage,
    ] {
        let (mut tracker, at) = start_tracker(1);
        let earlier_wait = tracker.begin_request(at(1.0)).unwrap();
        let read = tracker.poll_read(at(1.0)).unwrap();
        record_event(&mut tracker, at(1.0));
        let later_wait = tracker.begin_request(at(1.0)).unwrap();
        tracker.finish_read(read, at(1.0));
        assert!(tracker.has_wait_ended(earlier_wait, at(1.0)));
        assert!(!tracker.has_wait_ended(later_wait, at(1.0)));
        assert_ne!(tracker.currency(), Currency::Current);
        assert_ne!(tracker.poll_read(at(1.0)).unwrap(), read);
    }
}

#[test]
fn limit_counts_from_the_pause_and_later_pauses_do_not_prolong_a_request() {
    let (mut tracker, at) = start_tracker(1);
    make_current(&mut tracker, at(0.0));
    tracker.record_pause(at(1000.0));
    let wait = tracker.begin_request(at(1001.0)).unwrap();
    tracker.record_pause(at(1050.0));
    assert!(!tracker.has_wait_ended(wait, at(1059.0)));
    assert!(tracker.has_wait_ended(wait, at(1060.0)));
}

#[test]
fn outage_shortens_no_wait_after_a_start_and_later_costs_one_read_per_request() {
    let (mut tracker, at) = start_tracker(1);
    tracker.record_outage(at(26.0));
    assert_eq!(tracker.begin_request(at(30.0)).unwrap().deadline, at(60.0));
    for time_s in [100.0, 200.0] {
        assert_eq!(tracker.poll_read(at(time_s)), None);
        let wait = tracker.begin_request(at(time_s)).unwrap();
        assert_eq!(wait.deadline, at(time_s) + READ_WAIT_TIMEOUT);
        assert!(tracker.poll_read(at(time_s)).unwrap().is_urgent);
    }
}

#[test]
fn requests_stop_waiting_a_minute_after_a_start_without_a_quorum() {
    let (mut tracker, at) = start_tracker(1);
    let wait = tracker.begin_request(at(61.0)).unwrap();
    assert_eq!(wait.deadline, at(61.0) + READ_WAIT_TIMEOUT);
    assert_eq!(tracker.begin_request(at(63.0)), None);
    assert_eq!(tracker.poll_read(at(71.0)), None);
    let retry_time = tracker.poll_timeout().unwrap();
    assert!(!tracker.poll_read(retry_time).unwrap().is_urgent);
}

#[test]
fn fallback_ends_waits_until_the_next_event_without_making_the_box_current() {
    let (mut tracker, at) = start_tracker(1);
    let wait = tracker.begin_request(at(0.0)).unwrap();
    let read = tracker.poll_read(at(0.0)).unwrap();
    tracker.record_fallback(read, at(2.0));
    assert!(tracker.has_wait_ended(wait, at(2.0)));
    assert_eq!(tracker.begin_request(at(3.0)), None);
    assert_eq!(tracker.currency(), Currency::Starting);
    tracker.record_pause(at(4.0));
    assert!(tracker.begin_request(at(4.0)).is_some());
}

#[test]
fn boxes_without_requests_spread_their_reads_over_minutes() {
    let mut read_counts = [0; 10];
    for seed in 0..MEMBER_COUNT as u64 {
        let (tracker, at) = start_tracker(seed);
        let delay = tracker.poll_timeout().unwrap() - at(0.0);
        read_counts[delay.as_secs() as usize / 60] += 1;
    }
    assert_eq!(read_counts[0], 0, "the first minute is for the boots");
    // The mean is 600 / 9.
    let is_even = read_counts[1..]
        .iter()
        .all(|count| (47..87).contains(count));
    assert!(is_even, "read_counts is {read_counts:?}");
}

#[test]
fn requests_do_not_change_the_reads_of_a_box_with_sharing_off() {
    let list_reads = |has_requests: bool| {
        let (mut tracker, at) = start_tracker(1);
        tracker.enable_eager_reads(at(0.0));
        Vec::from_iter((0..300).map(|time_s| {
            let now = at(time_s.into());
            match time_s {
                100 => tracker.record_outage(now),
                155 => tracker.record_reconnection(now),
                200 => tracker.record_pause(now),
                _ => {}
            }
            if has_requests {
                tracker.begin_request(now);
                tracker.begin_lookup(true, now);
                tracker.begin_check(true, now);
            }
            let read = tracker.poll_read(now);
            if time_s == 205 {
                tracker.finish_read(read.unwrap(), now);
            }
            read
        }))
    };
    let reads = list_reads(false);
    assert!([0, 59, 100, 155, 200].map(|time_s| reads[time_s].is_some()) == [true; 5]);
    assert_eq!(reads, list_reads(true));
}

#[test]
fn unknown_names_start_reads_at_a_limited_rate_and_leave_the_box_current() {
    let (mut tracker, at) = start_tracker(1);
    make_current(&mut tracker, at(0.0));
    let first_wait = tracker.begin_lookup(true, at(10.0));
    let read = tracker.poll_read(at(10.0)).unwrap();
    let second_wait = tracker.begin_lookup(true, at(10.1));
    assert_eq!(tracker.poll_read(at(10.1)), Some(read));
    tracker.finish_read(read, at(10.2));
    assert!(tracker.has_wait_ended(first_wait, at(10.2)));
    assert!(!tracker.has_wait_ended(second_wait, at(10.2)));
    assert_eq!(tracker.poll_timeout(), Some(at(11.0)));
    assert_ne!(tracker.poll_read(at(11.0)).unwrap(), read);
    assert_eq!(tracker.poll_read(at(30.0)), None);
    let duration = tracker.get_current_duration(at(30.0));
    assert_eq!(duration, Some(Duration::from_secs(30)));
}

#[test]
fn only_the_first_status_request_after_an_event_starts_a_read_unless_it_is_forced() {
    let (mut tracker, at) = start_tracker(1);
    assert!(tracker.begin_check(false, at(0.0)).is_some());
    let read = tracker.poll_read(at(0.0)).unwrap();
    assert_eq!(tracker.begin_check(false, at(2.0)), None);
    tracker.record_fallback(read, at(2.0));
    let wait = tracker.begin_check(true, at(3.0)).unwrap();
    assert!(!tracker.has_wait_ended(wait, at(3.0)));
    assert_ne!(tracker.poll_read(at(3.0)).unwrap(), read);
}

#[test]
fn joining_box_draws_the_time_of_its_read_again_and_failed_reads_back_off() {
    let start_time = Instant::now();
    let mut tracker = CurrencyTracker::new(start_time, 1, StdRng::seed_from_u64(1));
    let mut read_times_s = Vec::new();
    for time_s in 0..3600 {
        tracker.set_membership(if time_s < 100 { 1 } else { 10 }, time_s < 100);
        if let Some(read) = tracker.poll_read(start_time + Duration::from_secs(time_s))
            && read.number > read_times_s.len() as u64
        {
            read_times_s.push(time_s);
        }
    }
    assert!((110..=132).contains(&read_times_s[0]), "{read_times_s:?}");
    assert!((12..=16).contains(&read_times_s.len()), "{read_times_s:?}");
}

#[test]
fn cut_off_box_reads_without_a_request_only_after_its_reconnection() {
    let (mut tracker, at) = start_tracker(1);
    make_current(&mut tracker, at(0.0));
    tracker.record_outage(at(10.0));
    assert_eq!(tracker.poll_read(at(3600.0)), None);
    tracker.record_reconnection(at(3600.0));
    assert!(tracker.poll_read(at(4200.0)).is_some());
}

#[test]
fn only_a_periodic_read_proves_an_absence_with_sharing_off() {
    let list_reads = |has_requests: bool| {
        let (mut tracker, at) = start_tracker(1);
        tracker.set_membership(5, false);
        tracker.enable_eager_reads(at(0.0));
        make_current(&mut tracker, at(0.0));
        let mut lookups = Vec::new();
        Vec::from_iter((1..300).map(|time_s| {
            let now = at(time_s.into());
            if has_requests {
                let wait = tracker.begin_lookup(true, now);
                lookups.push((time_s, tracker.get_arrival(now), wait));
            }
            let read = tracker.poll_read(now);
            // The reads of an unnoticed outage time out.
            if let Some(read) = read.filter(|_| !(100..200).contains(&time_s)) {
                tracker.finish_read(read, now);
            }
            let has_ended = |(_, _, wait): &mut _| tracker.has_wait_ended(*wait, now);
            for (request_time_s, arrival, _) in lookups.extract_if(.., has_ended) {
                let is_proven = tracker.is_absence_proven(arrival);
                match request_time_s {
                    ..85 | 215.. => assert!(is_proven, "request_time_s is {request_time_s}"),
                    100..185 => assert!(!is_proven, "request_time_s is {request_time_s}"),
                    _ => {}
                }
            }
            read
        }))
    };
    assert_eq!(list_reads(true), list_reads(false));
}

#[test]
fn base_requests_wait_only_briefly_and_once_per_event() {
    let (mut tracker, at) = start_tracker(1);
    for time_s in [1.0, 2.0] {
        let wait = tracker.begin_base_request(at(time_s)).unwrap();
        assert_eq!(wait.deadline, at(1.0) + READ_WAIT_TIMEOUT);
    }
    assert_eq!(tracker.begin_base_request(at(3.0)), None);
    make_current(&mut tracker, at(4.0));
    tracker.record_outage(at(100.0));
    assert!(tracker.begin_base_request(at(101.0)).is_some());
    assert_eq!(tracker.begin_base_request(at(103.0)), None);
}

/// Bug P642.
#[test]
fn request_ends_the_backoff_once_another_box_has_read() {
    let (mut tracker, at) = start_tracker(1);
    tracker.begin_request(at(1.0));
    assert_eq!(tracker.poll_read(at(60.0)), None);
    for (age_s, expects_read) in [(80, false), (10, true)] {
        let ages = LogAges {
            zone_age_s: Some(age_s),
            site_age_s: None,
        };
        tracker.freshness.record_ages(ages, at(70.0));
        assert_eq!(tracker.poll_read(at(70.0)), None);
        assert_eq!(tracker.begin_request(at(70.0)).is_some(), expects_read);
        assert_eq!(tracker.poll_read(at(70.0)).is_some(), expects_read);
    }
    assert_eq!(tracker.poll_read(at(80.0)), None);
    assert_eq!(tracker.begin_request(at(81.0)), None);
}
