//! Promise 3: a lookup contacts few peers, and nothing is broadcast or forwarded.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockKey;
use kvmesh_core::trace::{Event, LookupId};
use kvmesh_sim::get_node_ip;

use super::Run;
use crate::evidence::Evidence;

const MAX_CONTACTS: usize = 3;

/// A request, as recorded by the node that received it.
pub(super) struct ReceivedLookup<'a> {
    pub time_s: f64,
    pub receiver: usize,
    pub requester: NodeId,
    pub lookup_id: LookupId,
    pub keys: &'a [BlockKey],
}

pub(super) fn list_received_lookups(
    evidence: &Evidence,
) -> impl Iterator<Item = ReceivedLookup<'_>> {
    (evidence.traces.iter().enumerate()).flat_map(|(receiver, trace)| {
        trace.iter().filter_map(move |event| match &event.value {
            Event::LookupReceived {
                requester,
                lookup_id,
                keys,
            } => Some(ReceivedLookup {
                time_s: event.time_s,
                receiver,
                requester: *requester,
                lookup_id: *lookup_id,
                keys,
            }),
            _ => None,
        })
    })
}

fn group_lookups(evidence: &Evidence) -> BTreeMap<(LookupId, NodeId), Vec<ReceivedLookup<'_>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for lookup in list_received_lookups(evidence) {
        let group_key = (lookup.lookup_id, lookup.requester);
        groups.entry(group_key).or_default().push(lookup);
    }
    groups
}

/// Reports each lookup once.
pub(super) fn find_excess_contacts(run: &Run) -> Vec<String> {
    let mut descriptions = find_excess_destinations(run);
    descriptions.extend(find_excess_receivers(run));
    descriptions.into_values().collect()
}

fn find_excess_receivers(run: &Run) -> BTreeMap<(NodeId, LookupId), String> {
    let check_group = |requests: Vec<ReceivedLookup>| {
        let mut receivers_by_key = BTreeMap::<_, BTreeSet<_>>::new();
        for request in &requests {
            for key in request.keys {
                let receivers = receivers_by_key.entry(key).or_default();
                receivers.insert(request.receiver);
            }
        }
        let (key, receivers) =
            (receivers_by_key.into_iter()).max_by_key(|(_, receivers)| receivers.len())?;
        (receivers.len() > MAX_CONTACTS).then(|| {
            let description = format!(
                "{} asked {} peers for block {key:?} in one lookup at {:.1} s; the limit is \
                 {MAX_CONTACTS}",
                run.describe_node(&requests[0].requester),
                receivers.len(),
                requests[0].time_s
            );
            ((requests[0].requester, requests[0].lookup_id), description)
        })
    };
    let groups = group_lookups(run.evidence).into_values();
    run.count_cases("peer_limit", groups.len());
    groups.filter_map(check_group).collect()
}

/// Counts the destinations of the packets that the simulator saw, whether they arrived or not.
fn find_excess_destinations(run: &Run) -> BTreeMap<(NodeId, LookupId), String> {
    let mut destinations_by_lookup = BTreeMap::<_, (f64, BTreeSet<IpAddr>)>::new();
    for (trace, id) in run.evidence.traces.iter().zip(&run.evidence.node_ids) {
        for event in trace {
            if let Event::LookupPacketSent {
                lookup_id,
                destination,
            } = event.value
            {
                let entry = destinations_by_lookup.entry((*id, lookup_id));
                entry
                    .or_insert((event.time_s, BTreeSet::new()))
                    .1
                    .insert(destination);
            }
        }
    }
    // The packets of a reused connection belong to the lookup that opened it.
    for request in list_received_lookups(run.evidence) {
        if let Some((_, destinations)) =
            destinations_by_lookup.get_mut(&(request.requester, request.lookup_id))
        {
            destinations.insert(get_node_ip(request.receiver).into());
        }
    }
    run.count_cases("peer_limit_by_packets", destinations_by_lookup.len());
    (destinations_by_lookup.into_iter())
        .filter(|(_, (_, destinations))| destinations.len() > MAX_CONTACTS)
        .map(|((requester, lookup_id), (time_s, destinations))| {
            let description = format!(
                "{} sent packets to {destinations:?} in one lookup at {time_s:.1} s; the limit is \
                 {MAX_CONTACTS} peers",
                run.describe_node(&requester)
            );
            ((requester, lookup_id), description)
        })
        .collect()
}

pub(super) fn find_broadcasts(run: &Run) -> Vec<String> {
    let evidence = run.evidence;
    let mut descriptions = Vec::new();
    // The counts are cumulative, and may or may not restart after the history.
    let samples = evidence.traffic_samples.iter().map(|sample| &sample.value);
    let packet_count = (samples.chain([&evidence.history_traffic]))
        .fold(0, |count, traffic| traffic.broadcast_packets.max(count));
    if packet_count > 0 {
        descriptions.push(format!(
            "the emulator saw {packet_count} packets to broadcast, multicast or foreign addresses"
        ));
    }

    let groups = group_lookups(evidence);
    for request in groups.values().flatten() {
        run.count_cases("broadcast", 1);
        let forwarded_key = (request.lookup_id, evidence.node_ids[request.receiver]);
        let mut forwarded_requests = groups.get(&forwarded_key).into_iter().flatten();
        if forwarded_requests
            .any(|forwarded| forwarded.time_s >= request.time_s && forwarded.keys == request.keys)
        {
            descriptions.push(format!(
                "node {} forwarded a lookup that it received from {} at {:.1} s",
                request.receiver,
                run.describe_node(&request.requester),
                request.time_s
            ));
        }
    }
    descriptions
}
