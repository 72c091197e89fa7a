use std::time::{Duration, Instant};

use kvmesh_core::identity::{KeyPair, PublicKey};

use super::PublicationClass::{Addition, Edit, Removal};
use super::*;
use crate::EntryBody;
use crate::sync::Link;
use crate::test_support::{create_body, create_operator, get_operator_key, sign_body};

const CHUNK_COUNT: u8 = 5;
const BUILDING: ZoneCapacity = ZoneCapacity {
    member_count: 600,
    zone_count: 1,
    flooding_share: 0.0,
    advertisement_load: 0.0,
    channel: None,
};

fn create_ticket(id: u64, class: PublicationClass) -> Ticket {
    Ticket {
        id,
        class,
        chunk_count: CHUNK_COUNT,
    }
}

#[test]
fn concurrent_publications_of_each_class_are_spaced_by_their_cost() {
    for class in [Removal, Edit, Addition] {
        let (mut schedule, now) = (Schedule::default(), Instant::now());
        let reserve = |id| schedule.reserve_slot(create_ticket(id, class), &BUILDING, now);
        let delays = Vec::from_iter((0..50).map(reserve));
        assert_eq!(delays[0], Duration::ZERO);
        let min_cost = BUILDING.compute_cost(CHUNK_COUNT, class == Addition);
        assert!(delays.windows(2).all(|pair| pair[1] - pair[0] >= min_cost));
    }
}

#[test]
fn edit_and_removal_overtake_an_import_and_delay_it() {
    let (mut schedule, now) = (Schedule::default(), Instant::now());
    let mut reserve = |id, class| schedule.reserve_slot(create_ticket(id, class), &BUILDING, now);
    let last_delay = (0..20).map(|id| reserve(id, Addition)).last().unwrap();
    assert_eq!(reserve(19, Addition), last_delay);
    assert_eq!(reserve(20, Edit), Duration::ZERO);
    assert_eq!(reserve(21, Removal), Duration::ZERO);
    let costs =
        BUILDING.compute_cost(CHUNK_COUNT, true) + 2 * BUILDING.compute_cost(CHUNK_COUNT, false);
    assert_eq!(reserve(22, Addition), last_delay + costs);
}

#[test]
fn burst_needs_a_quiet_period() {
    let zone = ZoneCapacity {
        member_count: 50,
        ..BUILDING
    };
    let (mut schedule, mut now, mut id) = (Schedule::default(), Instant::now(), 0);
    let mut count_immediate_starts = |pause_s| {
        now += Duration::from_secs(pause_s);
        let reserve = || {
            id += 1;
            Some(schedule.reserve_slot(create_ticket(id, Edit), &zone, now))
        };
        std::iter::from_fn(reserve)
            .take_while(Duration::is_zero)
            .count()
    };
    let burst_count = count_immediate_starts(0);
    assert!(burst_count > 5, "burst_count is {burst_count}");
    assert_eq!(count_immediate_starts(60), 1);
    assert_eq!(count_immediate_starts(400), burst_count);
}

#[test]
fn cost_follows_the_goodput_and_the_radios_on_the_channel() {
    let compute_cost = |near_bytes_per_s: f64, distance_factor: f64| {
        let channel = Some(ChannelEstimate {
            neighbor_count: 24,
            near_bytes_per_s,
            far_bytes_per_s: near_bytes_per_s,
            typical_bytes_per_s: Some(near_bytes_per_s / distance_factor),
        });
        let zone = ZoneCapacity {
            channel,
            ..BUILDING
        };
        zone.compute_cost(CHUNK_COUNT, true).as_secs_f64()
    };
    let packet_cost_s = BUILDING.compute_cost(CHUNK_COUNT, true).as_secs_f64();
    assert_eq!(compute_cost(5e5, 7.0), packet_cost_s);
    assert!((compute_cost(5e4, 7.0) / compute_cost(1e5, 7.0) - 2.0).abs() < 1e-6);
    // On one channel, the texts alone must take under a tenth of it.
    let text_airtime_s = 600.0 * 5.0 * 1170.0 / 5e5;
    assert!(compute_cost(5e5, 1.5) > 10.0 * text_airtime_s);
}

#[test]
fn publications_yield_to_advertisements() {
    let busy_zone = ZoneCapacity {
        advertisement_load: 1.0,
        ..BUILDING
    };
    let [quiet_cost, busy_cost] = [BUILDING, busy_zone].map(|zone| zone.compute_cost(1, false));
    assert!(busy_cost > 3 * quiet_cost);
}

#[test]
fn interrupted_command_loses_its_position() {
    let (mut queue, now) = (TicketQueue::default(), Instant::now());
    let tickets = [Addition, Addition, Edit].map(|class| create_ticket(0, class));
    let second_ticket = Ticket {
        id: 1,
        ..tickets[1]
    };
    assert_eq!(queue.insert_ticket(tickets[0], now).0, 0);
    assert_eq!(queue.insert_ticket(second_ticket, now).0, 1);
    assert_eq!(queue.insert_ticket(tickets[2], now).0, 0);
    let later_time = now + Duration::from_secs(60);
    queue.set_poll_time(tickets[0], later_time);
    assert_eq!(queue.insert_ticket(second_ticket, later_time).0, 1);
    assert_eq!(
        queue
            .insert_ticket(second_ticket, later_time + Duration::from_secs(6))
            .0,
        0
    );
}

#[test]
fn ticket_of_a_member_is_invalid() {
    let ticket = create_ticket(1, Edit);
    let verify = |signer| SignedTicket::sign(&signer, ticket).verify(&get_operator_key());
    assert_eq!(verify(create_operator()), Some(ticket));
    assert_eq!(verify(KeyPair::from_seed([9; 32])), None);
}

#[test]
fn only_new_templates_of_a_series_skip_the_links_without_deliveries() {
    let links = [1, 2, 3].map(|byte| Link {
        peer: PublicKey([byte; 32]),
        is_nearby: true,
    });
    let count_links = |tree: &DeliveryTree, version, member_count, now| {
        let count_entry_links = |byte| {
            let entry = sign_body(EntryBody {
                version,
                nonce: [byte; 16],
                ..create_body(Some("text"))
            });
            let mut links = links.to_vec();
            tree.prune_links(&mut links, &[entry], member_count, now);
            links.len()
        };
        let counts = Vec::from_iter((0..100).map(count_entry_links));
        [1, 2, 3].map(|expected| counts.iter().filter(|count| **count == expected).count())
    };
    let (mut tree, mut now) = (DeliveryTree::default(), Instant::now());
    for _ in 0..2 {
        assert_eq!(count_links(&tree, 1, 600, now), [0, 0, 100]);
        tree.record_arrival(600, now);
        tree.record_delivery(links[0].peer, now);
        now += Duration::from_secs(30);
    }
    let [pruned_count, probed_count, _] = count_links(&tree, 1, 600, now);
    assert!(pruned_count > 75 && probed_count > 0 && pruned_count + probed_count == 100);
    assert_eq!(count_links(&tree, 2, 600, now), [0, 0, 100]);
    assert_eq!(count_links(&tree, 1, 50, now), [0, 0, 100]);
    assert_eq!(
        count_links(&tree, 1, 600, now + Duration::from_secs(600)),
        [0, 0, 100]
    );
}
