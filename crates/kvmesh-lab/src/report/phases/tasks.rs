//! Defines the phases: when a node starts and finishes each, and the least time that it could need.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kvmesh_core::key::{BlockId, BlockKey, Scope};
use kvmesh_core::trace::Event;
use kvmesh_engine::EngineProfile;

use super::activities::Activity;
use crate::checker::Timeline;
use crate::cluster::ClusterSettings;
use crate::evidence::{Evidence, TemplateVersion, Timed};
use crate::workload::Topology;

/// Of the tokens. New templates keep appearing, so a node never has all of them.
const USEFUL_CACHE_SHARE: f64 = 0.9;
/// More than a template's first user and its verifiers, so that only copied blocks count.
const MIN_LIBRARY_HOLDER_COUNT: usize = 5;
/// The downloads that one radio of a building hears. See journal/rollout-distribution.md.
const BUILDING_DOMAIN_SIZE: usize = 26;

pub struct Phase {
    pub name: &'static str,
    pub limit_method: &'static str,
    pub tasks: Vec<Task>,
}

#[derive(Clone)]
pub struct Task {
    pub node: usize,
    pub start_s: f64,
    pub finish_s: Option<f64>,
    /// Ends an unfinished task.
    pub deadline_s: f64,
    pub limit_s: Option<f64>,
    /// What the idle node waits for until each time. After the last, its planner tells.
    pub waits: Vec<(f64, Activity)>,
}

impl Task {
    pub fn new(node: usize, start_s: f64, finish_s: Option<f64>) -> Self {
        Self {
            node,
            start_s,
            finish_s,
            deadline_s: f64::INFINITY,
            limit_s: None,
            waits: Vec::new(),
        }
    }

    pub fn get_duration_s(&self) -> Option<f64> {
        Some(self.finish_s? - self.start_s)
    }
}

struct Run<'a> {
    settings: &'a ClusterSettings,
    evidence: &'a Evidence,
    timeline: &'a Timeline,
    profile: EngineProfile,
}

pub fn list_phases(
    settings: &ClusterSettings,
    evidence: &Evidence,
    timeline: &Timeline,
) -> Vec<Phase> {
    let run = Run {
        settings,
        evidence,
        timeline,
        profile: settings.engine_profile.unwrap_or_default(),
    };
    let (texts, states) = run.list_publication_tasks(|version| version == 1);
    let (edited_texts, edited_states) = run.list_publication_tasks(|version| version > 1);
    let (quorum_reads, caches) = run.list_restart_tasks();
    let text_method =
        "the text at the highest link rate, once for each radio of a collision domain";
    let state_method = "that, and the prefill of the whole text";
    [
        (
            "Joining: knows every member",
            "until the zone's last box is installed",
            run.list_join_tasks(),
        ),
        ("Publication: has the text", text_method, texts),
        ("Publication: its state is on flash", state_method, states),
        (
            "Copying: has 90 % of the zone's library on flash",
            "computing each block as soon as any box of the zone has it",
            (settings.list_join_nodes())
                .flat_map(|node| run.list_copy_tasks(settings.get_zone_nodes(node)))
                .collect(),
        ),
        ("Edit: has the text", text_method, edited_texts),
        ("Edit: its state is on flash", state_method, edited_states),
        (
            "Restart: is current",
            "one round trip to a quorum, which is not measured",
            quorum_reads,
        ),
        (
            "Restart: serves 90 % of its earlier blocks",
            "reading the blocks that survived, and computing the others",
            caches,
        ),
    ]
    .map(|(name, limit_method, tasks)| Phase {
        name,
        limit_method,
        tasks,
    })
    .into()
}

impl Run<'_> {
    fn list_join_tasks(&self) -> Vec<Task> {
        let joins = &self.evidence.joins;
        let create_task = |(node, join): (usize, &Range<f64>)| {
            let zone_nodes = self.settings.get_zone_nodes(node);
            let (start_s, installed_s) = (
                joins[zone_nodes.start].start,
                joins[zone_nodes.end - 1].start,
            );
            Task {
                limit_s: Some(installed_s - start_s),
                waits: vec![
                    (installed_s, Activity::Installation),
                    (f64::INFINITY, Activity::MemberRecords),
                ],
                ..Task::new(node, start_s, Some(join.end))
            }
        };
        joins.iter().enumerate().map(create_task).collect()
    }

    /// Returns the tasks of the texts, and those of their state.
    fn list_publication_tasks(&self, is_selected: fn(u64) -> bool) -> (Vec<Task>, Vec<Task>) {
        let mut publications = Vec::new();
        for (name, versions) in &self.evidence.template_versions {
            for (index, version) in versions.iter().enumerate() {
                let next_s =
                    (versions.get(index + 1)).map_or(f64::INFINITY, |next| next.submitted_s);
                let number = index as u64 + 1;
                if is_selected(number) && version.submitted_s.is_finite() {
                    publications.push((name.as_str(), number, version, next_s));
                }
            }
        }
        let mut tasks = (Vec::new(), Vec::new());
        for (node, trace) in self.evidence.traces.iter().enumerate() {
            if publications.is_empty() {
                break;
            }
            let (mut loads, store_times_s) = (BTreeMap::new(), find_store_times(trace));
            for item in trace.iter().rev() {
                if let Event::PublishedTextLoaded {
                    name,
                    version,
                    token_count,
                    last_key,
                } = &item.value
                {
                    loads.insert(
                        (name.as_str(), *version),
                        (item.time_s, *token_count, last_key),
                    );
                }
            }
            for &(name, number, version, deadline_s) in &publications {
                let load = loads.get(&(name, number));
                let text_task = Task {
                    deadline_s,
                    ..self.create_text_task(node, version, load.map(|load| load.0))
                };
                let state_task = Task {
                    finish_s: load.and_then(|(load_s, _, last_key)| {
                        Some(store_times_s.get(last_key)?.0.max(*load_s))
                    }),
                    limit_s: (text_task.limit_s.zip(load))
                        .map(|(limit_s, load)| limit_s + self.compute_prefill_s(load.1)),
                    ..text_task.clone()
                };
                tasks.0.push(text_task);
                tasks.1.push(state_task);
            }
        }
        tasks
    }

    fn create_text_task(
        &self,
        node: usize,
        version: &TemplateVersion,
        load_s: Option<f64>,
    ) -> Task {
        let (scenario, start_s) = (&self.settings.scenario, version.submitted_s);
        let domain_size = match scenario.topology {
            Topology::Flat => scenario.node_count,
            _ => scenario.node_count.min(BUILDING_DOMAIN_SIZE),
        };
        let bit_count = 8 * version.text.len() * (domain_size - 1);
        let end_s = load_s.unwrap_or(f64::INFINITY);
        let mut waits = Vec::new();
        let mut separated_s = start_s;
        for period in (self.timeline).subtract_outages([node, version.node], vec![start_s..end_s]) {
            waits.extend([
                (period.start, Activity::Separated),
                (period.end, Activity::PublishedText),
            ]);
            separated_s = period.end;
        }
        waits.extend((separated_s < end_s).then_some((end_s, Activity::Separated)));
        waits.push((f64::INFINITY, Activity::PublishedState));
        Task {
            limit_s: Some(bit_count as f64 / (scenario.link_mbps[1] * 1e6)),
            waits,
            ..Task::new(node, start_s, load_s)
        }
    }

    /// The library is the set of the shared blocks that several of `nodes` stored before time 0.
    fn list_copy_tasks(&self, nodes: Range<usize>) -> Vec<Task> {
        let store_times_s: Vec<_> = (self.evidence.traces[nodes.clone()].iter())
            .map(|trace| find_store_times(trace))
            .collect();
        let mut library = BTreeMap::new();
        for (key, &(time_s, token_count)) in store_times_s.iter().flatten() {
            let (first_s, _, holder_count) = library.entry(key).or_insert((time_s, token_count, 0));
            *first_s = first_s.min(time_s);
            *holder_count += usize::from(time_s < 0.0);
        }
        library.retain(|_, (.., holder_count)| *holder_count >= MIN_LIBRARY_HOLDER_COUNT);
        let mut arrivals: Vec<_> = (library.values())
            .map(|&(first_s, token_count, _)| (first_s, token_count))
            .collect();
        arrivals.sort_by(|left, right| left.0.total_cmp(&right.0));
        let Some(&(start_s, _)) = arrivals.first() else {
            return Vec::new();
        };
        let total_count = arrivals.iter().map(|(_, token_count)| token_count).sum();
        let mut busy_until_s = start_s;
        let ideal_times_s = arrivals.iter().map(|&(first_s, token_count)| {
            busy_until_s = busy_until_s.max(first_s) + self.compute_prefill_s(token_count);
            (busy_until_s, token_count)
        });
        let ideal_finish_s = find_useful_time_s(ideal_times_s.collect(), total_count);
        let create_task = |(node, times_s): (usize, &BTreeMap<_, _>)| {
            let copies = library.keys().filter_map(|key| times_s.get(*key).copied());
            Task {
                limit_s: ideal_finish_s.map(|finish_s| finish_s - start_s),
                ..Task::new(
                    node,
                    start_s,
                    find_useful_time_s(copies.collect(), total_count),
                )
            }
        };
        nodes.zip(&store_times_s).map(create_task).collect()
    }

    /// Returns the tasks of the quorum reads, and those of the caches, for the starts after time 0.
    fn list_restart_tasks(&self) -> (Vec<Task>, Vec<Task>) {
        let mut tasks = (Vec::new(), Vec::new());
        for (node, trace) in self.evidence.traces.iter().enumerate() {
            let stops = self.timeline.get_stops(node);
            for (index, stop) in stops.iter().enumerate() {
                if !(0.0..f64::INFINITY).contains(&stop.end) {
                    continue;
                }
                let deadline_s = (stops.get(index + 1)).map_or(f64::INFINITY, |next| next.start);
                let (earlier, later) =
                    trace.split_at(trace.partition_point(|item| item.time_s < stop.end));
                let later = &later[..later.partition_point(|item| item.time_s < deadline_s)];
                let read = later.iter().find(|item| item.value == Event::BecameCurrent);
                let task = Task {
                    deadline_s,
                    waits: vec![(f64::INFINITY, Activity::QuorumRead)],
                    ..Task::new(node, stop.end, read.map(|item| item.time_s))
                };
                tasks
                    .1
                    .extend(self.create_cache_task(&task, earlier, later));
                tasks.0.push(task);
            }
        }
        tasks
    }

    /// Returns `None` if the node served no block before `restart`.
    fn create_cache_task(
        &self,
        restart: &Task,
        earlier_events: &[Timed<Event>],
        later_events: &[Timed<Event>],
    ) -> Option<Task> {
        let store_times_s = find_store_times(earlier_events);
        let mut token_counts = BTreeMap::new();
        for item in earlier_events {
            match item.value {
                Event::BlockServable { key } => {
                    token_counts.extend(store_times_s.get(&key).map(|entry| (key, entry.1)));
                }
                Event::BlockRemoved { key } | Event::BlockWithheld { key } => {
                    token_counts.remove(&key);
                }
                _ => {}
            }
        }
        let total_count = Some(token_counts.values().sum()).filter(|count| *count > 0)?;
        let (mut saved_keys, mut arrivals) = (BTreeSet::new(), Vec::new());
        let (mut verified_s, mut verified_count) = (restart.start_s, 0);
        for item in later_events {
            match item.value {
                Event::BlockSaved { id } => drop(saved_keys.insert(id.key)),
                Event::BlockServable { key } => {
                    if let Some(token_count) = token_counts.remove(&key) {
                        arrivals.push((item.time_s, token_count));
                        if !saved_keys.contains(&key) {
                            (verified_s, verified_count) =
                                (item.time_s, verified_count + token_count);
                        }
                    }
                }
                _ => {}
            }
        }
        let needed_count = count_useful_tokens(total_count);
        let read_count = verified_count.min(needed_count);
        let read_bytes = (read_count * self.profile.state_bytes_per_token) as f64;
        let read_s = (self.profile.flash_read_bytes_per_s).map_or(0.0, |rate| read_bytes / rate);
        Some(Task {
            finish_s: find_useful_time_s(arrivals, total_count),
            limit_s: Some(read_s + self.compute_prefill_s(needed_count - read_count)),
            waits: vec![(verified_s, Activity::Verification)],
            ..restart.clone()
        })
    }

    fn compute_prefill_s(&self, token_count: usize) -> f64 {
        token_count as f64 / self.profile.prefill_tokens_per_s
    }
}

/// The time at which each shared block was first on flash, and its token count.
fn find_store_times(trace: &[Timed<Event>]) -> BTreeMap<BlockKey, (f64, usize)> {
    let mut times_s = BTreeMap::new();
    for item in trace {
        if let Event::BlockSaved { id } | Event::BlockStaged { id } = item.value
            && let BlockId {
                scope: Scope::Shared,
                key,
                token_count,
                ..
            } = id
        {
            (times_s.entry(key)).or_insert((item.time_s, usize::from(token_count)));
        }
    }
    times_s
}

fn count_useful_tokens(total_count: usize) -> usize {
    (USEFUL_CACHE_SHARE * total_count as f64).ceil() as usize
}

/// The time at which the token counts of `arrivals` make a useful cache.
fn find_useful_time_s(mut arrivals: Vec<(f64, usize)>, total_count: usize) -> Option<f64> {
    arrivals.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut token_count = 0;
    let last_arrival = arrivals.into_iter().find(|(_, added_count)| {
        token_count += added_count;
        token_count >= count_useful_tokens(total_count)
    });
    last_arrival.map(|(time_s, _)| time_s)
}
