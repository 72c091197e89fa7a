//! Checks every interleaving of a write, a later read, reconfigurations and card failures.
//!
//! The register, the active sets and both trackers are the product's. The model adds the order of
//! the steps, as in `kvmesh_net::log`, and treats a request and its response as one step.

use std::sync::Arc;
use std::time::Instant;

use kvmesh_core::identity::{KeyPair, NodeId, PublicKey};
use kvmesh_log::currency::{Currency, CurrencyTracker, is_read_conclusive};
use kvmesh_log::quorum::{ActiveSets, Goal, Membership, QuorumTracker};
use kvmesh_log::sync::PeerState;
use kvmesh_log::{Entry, EntryBody, EntryId, Key, Register, SetPhase, Value, ZoneId};
use rand::SeedableRng;
use rand::rngs::StdRng;
use stateright::{Checker, Model, Property};

const BOX_COUNT: usize = 6;
const SAFETY: &str = "a read sees the confirmed write";
const COVERAGE: &str = "all operations and failures of the scenario occur";

/// One bit for each entry. The entries of sets come first.
type LogBits = u16;
const FIRST_SET_INDEX: usize = 0;
/// Each proposal is followed by its completion. The second computer's supersedes the head it knows.
const FIRST_PROPOSAL_INDEX: usize = 1;
const SECOND_PROPOSAL_INDEXES: [usize; 3] = [3, 5, 7];
const SET_ENTRY_COUNT: usize = 9;
const PARENT_INDEXES: [usize; SET_ENTRY_COUNT] = [0, 0, 1, 0, 3, 1, 5, 2, 7];
const WRITE_BIT: LogBits = 1 << SET_ENTRY_COUNT;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    MajorityConfirms,
    BlankCardVotes,
    DiscoveredSetsAreIgnored,
    ResponsesOutliveTheirSets,
    OnlyOneHeadCounts,
    OldSetIsSkipped,
    NewSetIsSkipped,
    ReadWithoutSetCounts,
    RestoredLogIsVerified,
}

#[derive(Clone, Copy, Default)]
struct Scenario {
    /// The box indexes of the first set, and of the one that each computer proposes.
    sets: &'static [&'static [u8]],
    has_restored_card: bool,
    has_blank_card: bool,
    delivery: Delivery,
    /// Whether the reader and the boxes outside the first set have missed its entry.
    has_boxes_without_set: bool,
    /// As for `is_template_current`. A command's read ends with any read quorum.
    needs_conclusive_read: bool,
}

/// What the background sync delivers at any time. Each variant multiplies the number of states.
#[derive(Clone, Copy, Default, PartialEq)]
enum Delivery {
    /// A completion and its ancestors, to the reader and the writer.
    #[default]
    Completions,
    /// Any entry of a set and its ancestors, to any client.
    InOrder,
    /// The same, but an entry arrives without its ancestors.
    InAnyOrder,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Step {
    #[default]
    Idle,
    Write,
    Read,
    /// The read by which the blank box of this index becomes a voter.
    CatchUp(u8),
    /// Has the index of the proposal.
    Handover(u8),
    Transfer(u8),
    Done,
}

/// A box outside the sets that runs one operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Client {
    step: Step,
    log: LogBits,
    /// By box index: whether it responded as a voter.
    responses: [Option<bool>; BOX_COUNT],
}

const WRITER: usize = 0;
const READER: usize = 1;
const BLANK_BOX: usize = 2;
const COMPUTERS: [usize; 2] = [3, 4];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    logs: [LogBits; BOX_COUNT],
    clients: [Client; 5],
    signed_set_entries: LogBits,
    has_restored_card: bool,
    /// Of the restored card, if the scenario needs it. All other logs count as verified.
    unverified_index: Option<usize>,
    has_missed_write: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Request {
        client: usize,
        box_index: usize,
    },
    /// The background sync delivers one entry, ahead of any other.
    Deliver {
        client: usize,
        entry_index: usize,
    },
    Propose {
        client: usize,
        entry_index: usize,
    },
    RestoreCard(usize),
    EraseCard(usize),
}

struct QuorumModel {
    scenario: Scenario,
    weakening: Option<Weakening>,
    entry_ids: Vec<EntryId>,
    /// By the bits of a log's set entries.
    active_sets: Vec<ActiveSets>,
    /// Whether a read of each of `active_sets` makes a box current.
    makes_current: Vec<bool>,
}

fn is_current_after_read(sets: &ActiveSets) -> bool {
    let now = Instant::now();
    let mut tracker = CurrencyTracker::new(now, BOX_COUNT, StdRng::seed_from_u64(1));
    tracker.begin_request(now);
    let read = tracker.poll_read(now).unwrap();
    tracker.handle_read_result(read, sets, now);
    tracker.currency() == Currency::Current
}

fn create_id(box_index: usize) -> NodeId {
    PublicKey([box_index as u8; 32])
}

impl QuorumModel {
    fn new(scenario: Scenario, weakening: Option<Weakening>) -> Self {
        let key_pair = KeyPair::from_seed([1; 32]);
        let mut entries: Vec<Arc<Entry>> = Vec::new();
        for (index, parent_index) in PARENT_INDEXES.into_iter().enumerate() {
            let set_index = index.div_ceil(2).min(scenario.sets.len() - 1);
            let members = scenario.sets[set_index].iter();
            let members = members
                .map(|index| create_id(usize::from(*index)))
                .collect();
            let phase = [SetPhase::Complete, SetPhase::Proposed][index % 2];
            let body = EntryBody {
                key: Key::Quorum(ZoneId::FIRST),
                value: Value::Members { members, phase },
                version: 1,
                supersedes: Vec::from_iter(entries.get(parent_index).map(|parent| parent.id())),
                issued_unix_ms: 0,
                nonce: [index as u8; 16],
            };
            entries.push(Entry::sign(&key_pair.public_key(), &key_pair, body).unwrap());
        }
        let compute_sets = |log: LogBits| {
            let create_register = |log: LogBits| -> Register {
                let indexes = (0..SET_ENTRY_COUNT).filter(|index| log & (1 << index) != 0);
                indexes.map(|index| entries[index].clone()).collect()
            };
            let mut register = create_register(log);
            if weakening == Some(Weakening::OnlyOneHeadCounts)
                && let Some(head) = register.get_effective(&Key::Quorum(ZoneId::FIRST))
            {
                let index = entries.iter().position(|entry| entry == head).unwrap();
                register = create_register(log & collect_ancestors(index));
            }
            ActiveSets::from_register(&register, ZoneId::FIRST)
        };
        let active_sets = Vec::from_iter((0..WRITE_BIT).map(compute_sets));
        Self {
            scenario,
            weakening,
            makes_current: active_sets.iter().map(is_current_after_read).collect(),
            active_sets,
            entry_ids: entries.iter().map(|entry| entry.id()).collect(),
        }
    }

    fn has_weakening(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    /// Returns the entries that arrive when the entry `index` is sent.
    fn get_sent_entries(&self, index: usize) -> LogBits {
        match self.scenario.delivery {
            Delivery::InAnyOrder => 1 << index,
            _ => collect_ancestors(index),
        }
    }

    fn get_sets(&self, client: &Client) -> ActiveSets {
        let log = match client.step {
            // The completion alone names just the new set.
            Step::Transfer(proposal_index) => 1 << (proposal_index + 1),
            Step::Read if self.has_weakening(Weakening::DiscoveredSetsAreIgnored) => {
                1 << FIRST_SET_INDEX
            }
            _ => client.log & !WRITE_BIT,
        };
        self.active_sets[usize::from(log)].clone()
    }

    fn create_tracker(&self, client: &Client) -> Option<QuorumTracker> {
        let goal = match client.step {
            Step::Idle | Step::Done => return None,
            Step::Write if self.has_weakening(Weakening::MajorityConfirms) => Goal::Read,
            Step::Write => Goal::Write,
            Step::Read | Step::CatchUp(_) => Goal::Read,
            Step::Handover(index) => Goal::Handover(self.entry_ids[usize::from(index)]),
            Step::Transfer(_) => Goal::Transfer,
        };
        let mut tracker = QuorumTracker::new(goal, self.get_sets(client));
        for (box_index, is_voter) in client.responses.iter().enumerate() {
            if let Some(is_voter) = is_voter {
                tracker.record_response(create_id(box_index), *is_voter);
            }
        }
        Some(tracker)
    }

    /// Adds `log` to that of the client, and ends its step if the tracker has a quorum.
    fn merge_log(&self, state: &mut State, client_index: usize, log: LogBits) -> Option<()> {
        let client = &mut state.clients[client_index];
        let mut tracker = self.create_tracker(client)?;
        client.log |= log;
        tracker.update_sets(self.get_sets(client));
        if self.has_weakening(Weakening::ResponsesOutliveTheirSets) {
            tracker = self.create_tracker(client)?;
        }
        client.responses = std::array::from_fn(|index| tracker.is_voter(&create_id(index)));
        // The third copy of a write is for durability, and may be on the client.
        let has_quorum = tracker.check_quorum(&Membership::default()).is_ok()
            && self.is_conclusive(client, state.unverified_index);
        // A read that has found the write cannot fail, so its further states are omitted.
        if has_quorum || (client.step == Step::Read && client.log & WRITE_BIT != 0) {
            self.finish_step(state, client_index);
        }
        Some(())
    }

    fn is_conclusive(&self, client: &Client, unverified_index: Option<usize>) -> bool {
        let create_response = |index| {
            let state = PeerState {
                has_verified_log: unverified_index != Some(index)
                    || self.has_weakening(Weakening::RestoredLogIsVerified),
                ..PeerState::default()
            };
            client.responses[index].map(|_| (create_id(index), state))
        };
        let responses = || (0..BOX_COUNT).filter_map(create_response).collect();
        !(client.step == Step::Read && self.scenario.needs_conclusive_read)
            || is_read_conclusive(&self.get_sets(client), &responses())
    }

    fn finish_step(&self, state: &mut State, client_index: usize) {
        let Client { step, log, .. } = std::mem::take(&mut state.clients[client_index]);
        state.clients[client_index].step = Step::Done;
        match step {
            Step::Write => {
                state.clients[READER] = start_client(Step::Read, 0);
                if self.scenario.has_boxes_without_set {
                    state.clients[READER].log = 0;
                }
            }
            // The box flags its answers until a later read.
            Step::Read
                if !self.makes_current[usize::from(log & !WRITE_BIT)]
                    && !self.has_weakening(Weakening::ReadWithoutSetCounts) =>
            {
                state.clients[READER].step = Step::Read;
                state.clients[READER].log = log;
            }
            Step::Read => state.has_missed_write = log & WRITE_BIT == 0,
            Step::CatchUp(box_index) => state.logs[usize::from(box_index)] |= log,
            Step::Handover(index) => {
                state.clients[client_index] = start_client(Step::Transfer(index), log);
                if self.has_weakening(Weakening::NewSetIsSkipped) {
                    self.finish_step(state, client_index);
                }
            }
            Step::Transfer(index) => state.signed_set_entries |= 1 << (index + 1),
            Step::Idle | Step::Done => unreachable!("{step:?} has no tracker"),
        }
    }

    fn send_request(&self, state: &mut State, client_index: usize, box_index: usize) -> Option<()> {
        let is_blank = state.clients[BLANK_BOX].step == Step::CatchUp(box_index as u8);
        let client = &mut state.clients[client_index];
        let log = &mut state.logs[box_index];
        let is_transfer = matches!(client.step, Step::Transfer(_));
        *log |= match client.step {
            Step::Write => WRITE_BIT,
            Step::Handover(index) => self.get_sent_entries(usize::from(index)),
            Step::Transfer(_) => client.log,
            _ => 0,
        };
        let is_voter = !is_blank || is_transfer || self.has_weakening(Weakening::BlankCardVotes);
        client.responses[box_index] = Some(is_voter);
        let merged_log = if is_transfer { 0 } else { *log };
        if is_transfer && is_blank {
            state.clients[BLANK_BOX] = Client {
                step: Step::Done,
                ..Client::default()
            };
        }
        self.merge_log(state, client_index, merged_log)
    }
}

/// Includes the entry `index` itself.
fn collect_ancestors(index: usize) -> LogBits {
    match index {
        FIRST_SET_INDEX => 1 << index,
        _ => 1 << index | collect_ancestors(PARENT_INDEXES[index]),
    }
}

fn start_client(step: Step, log: LogBits) -> Client {
    Client {
        step,
        log: log | 1 << FIRST_SET_INDEX,
        ..Client::default()
    }
}

impl Model for QuorumModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut clients = [Client::default(); 5];
        clients[WRITER] = start_client(Step::Write, 0);
        vec![State {
            logs: std::array::from_fn(|index| {
                let is_member = self.scenario.sets[0].contains(&(index as u8));
                LogBits::from(is_member || !self.scenario.has_boxes_without_set) << FIRST_SET_INDEX
            }),
            clients,
            signed_set_entries: 1 << FIRST_SET_INDEX,
            has_restored_card: false,
            unverified_index: None,
            has_missed_write: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.clients[READER].step == Step::Done {
            return;
        }
        let is_signed = |index: &usize| state.signed_set_entries & (1 << index) != 0;
        for (client, fields) in state.clients.iter().enumerate() {
            let Some(tracker) = self.create_tracker(fields) else {
                continue;
            };
            let required_sets: Vec<_> = tracker.list_required_sets().collect();
            for box_index in 0..BOX_COUNT {
                let id = create_id(box_index);
                let is_required = !tracker.active_sets().is_named()
                    || required_sets
                        .iter()
                        .any(|(set, _)| set.members.contains(&id));
                if is_required && tracker.is_voter(&id) != Some(true) {
                    actions.push(Action::Request { client, box_index });
                }
            }
            if !matches!(fields.step, Step::Transfer(_)) {
                let indexes = (0..SET_ENTRY_COUNT).filter(is_signed);
                let is_delivered = |index: &usize| {
                    self.scenario.delivery != Delivery::Completions
                        || (index.is_multiple_of(2) && [WRITER, READER].contains(&client))
                };
                let indexes =
                    indexes.filter(|index| fields.log & (1 << index) == 0 && is_delivered(index));
                actions.extend(indexes.map(|entry_index| Action::Deliver {
                    client,
                    entry_index,
                }));
            }
        }
        let [first, second] = COMPUTERS;
        let is_idle = |client: usize| state.clients[client].step == Step::Idle;
        if self.scenario.sets.len() > 1 && is_idle(first) {
            actions.push(Action::Propose {
                client: first,
                entry_index: FIRST_PROPOSAL_INDEX,
            });
        }
        if self.scenario.sets.len() > 2 && is_idle(second) {
            for parent_index in (0..SECOND_PROPOSAL_INDEXES.len()).filter(is_signed) {
                actions.push(Action::Propose {
                    client: second,
                    entry_index: SECOND_PROPOSAL_INDEXES[parent_index],
                });
            }
        }
        // A card that is erased and catches up within one write counts as a restored one.
        let may_erase =
            !self.scenario.has_restored_card || state.clients[WRITER].step == Step::Done;
        for box_index in (0..BOX_COUNT).filter(|index| state.logs[*index] > 1) {
            if self.scenario.has_restored_card && !state.has_restored_card {
                actions.push(Action::RestoreCard(box_index));
            }
            if self.scenario.has_blank_card && may_erase && is_idle(BLANK_BOX) {
                actions.push(Action::EraseCard(box_index));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Request { client, box_index } => {
                self.send_request(&mut state, client, box_index)?;
            }
            Action::Deliver {
                client,
                entry_index,
            } => {
                self.merge_log(&mut state, client, self.get_sent_entries(entry_index))?;
            }
            Action::Propose {
                client,
                entry_index,
            } => {
                let step = Step::Handover(entry_index as u8);
                state.clients[client] = start_client(step, collect_ancestors(entry_index));
                state.signed_set_entries |= 1 << entry_index;
                if self.has_weakening(Weakening::OldSetIsSkipped) {
                    self.finish_step(&mut state, client);
                }
            }
            Action::RestoreCard(box_index) => {
                state.logs[box_index] = 1 << FIRST_SET_INDEX;
                state.has_restored_card = true;
                state.unverified_index = self.scenario.needs_conclusive_read.then_some(box_index);
            }
            Action::EraseCard(box_index) => {
                state.logs[box_index] = 1 << FIRST_SET_INDEX;
                state.clients[BLANK_BOX] = start_client(Step::CatchUp(box_index as u8), 0);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.has_missed_write),
            Property::sometimes(COVERAGE, |model: &Self, state: &State| {
                let scenario = model.scenario;
                let done_clients = state
                    .clients
                    .iter()
                    .filter(|client| client.step == Step::Done);
                let expected_count = 1 + scenario.sets.len() + usize::from(scenario.has_blank_card);
                done_clients.count() == expected_count
                    && state.has_restored_card == scenario.has_restored_card
            }),
        ]
    }
}

/// Checks that `scenario` is safe, and that it is not with any one of `weakenings`.
fn check_scenario(scenario: Scenario, weakenings: &[Weakening]) {
    let run_checker = |weakening| {
        let checker = QuorumModel::new(scenario, weakening).checker();
        let checker = checker.finish_when(stateright::HasDiscoveries::AnyFailures);
        let checker = checker.spawn_dfs().join();
        println!("{weakening:?}: {} states", checker.unique_state_count());
        checker
    };
    run_checker(None).assert_properties();
    for weakening in weakenings {
        let counterexample = run_checker(Some(*weakening)).discovery(SAFETY);
        assert!(
            counterexample.is_some(),
            "{weakening:?} has no counterexample"
        );
    }
}

#[test]
fn fixed_set_survives_a_restored_and_a_blank_card() {
    let scenario = Scenario {
        sets: &[&[0, 1, 2, 3, 4]],
        has_restored_card: true,
        has_blank_card: true,
        delivery: Delivery::Completions,
        has_boxes_without_set: false,
        needs_conclusive_read: false,
    };
    check_scenario(
        scenario,
        &[Weakening::MajorityConfirms, Weakening::BlankCardVotes],
    );
}

#[test]
fn boxes_that_missed_the_first_set_make_no_reader_current() {
    let scenario = Scenario {
        sets: &[&[0, 1, 2, 3]],
        has_restored_card: true,
        has_boxes_without_set: true,
        ..Scenario::default()
    };
    check_scenario(scenario, &[Weakening::ReadWithoutSetCounts]);
}

#[test]
fn reconfiguration_survives_a_restored_card() {
    let scenario = Scenario {
        sets: &[&[0, 1, 2, 3], &[2, 3, 4, 5]],
        has_restored_card: true,
        has_blank_card: false,
        delivery: Delivery::InAnyOrder,
        has_boxes_without_set: false,
        needs_conclusive_read: false,
    };
    let weakenings = [
        Weakening::DiscoveredSetsAreIgnored,
        Weakening::ResponsesOutliveTheirSets,
        Weakening::OldSetIsSkipped,
        Weakening::NewSetIsSkipped,
    ];
    check_scenario(scenario, &weakenings);
}

#[test]
fn two_computers_may_name_different_sets() {
    let scenario = Scenario {
        sets: &[&[0, 1], &[2], &[3]],
        ..Scenario::default()
    };
    check_scenario(scenario, &[Weakening::OnlyOneHeadCounts]);
}

#[test]
#[ignore = "takes about three minutes"]
fn reconfiguration_survives_a_blank_card_and_a_second_computer_with_background_sync() {
    let scenario = Scenario {
        sets: &[&[0, 1, 2, 3], &[3, 4]],
        has_restored_card: false,
        has_blank_card: true,
        delivery: Delivery::InOrder,
        has_boxes_without_set: false,
        needs_conclusive_read: false,
    };
    check_scenario(scenario, &[]);
    let scenario = Scenario {
        sets: &[&[0, 1, 2], &[3], &[4]],
        has_blank_card: false,
        ..scenario
    };
    check_scenario(scenario, &[]);
}

#[test]
fn set_of_three_survives_a_restored_card() {
    let scenario = Scenario {
        sets: &[&[0, 1, 2]],
        has_restored_card: true,
        ..Scenario::default()
    };
    check_scenario(scenario, &[Weakening::MajorityConfirms]);
}

#[test]
fn two_members_of_three_hand_over_safely_while_no_card_is_restored() {
    let scenario = Scenario {
        sets: &[&[0, 1, 2], &[0, 3, 4]],
        ..Scenario::default()
    };
    check_scenario(scenario, &[Weakening::OldSetIsSkipped]);
}

#[test]
fn conclusive_read_survives_a_handover_by_two_and_a_restored_card() {
    let scenario = Scenario {
        sets: &[&[0, 1, 2], &[0, 1, 3]],
        has_restored_card: true,
        needs_conclusive_read: true,
        ..Scenario::default()
    };
    check_scenario(scenario, &[Weakening::RestoredLogIsVerified]);
}

/// To a command, the restored member and the absent one look like a set whose third has just failed.
#[test]
#[should_panic(expected = "a read sees the confirmed write")]
fn known_limit_handover_by_two_members_of_three_survives_a_restored_card() {
    let scenario = Scenario {
        sets: &[&[0, 1, 2], &[0, 1, 3]],
        has_restored_card: true,
        ..Scenario::default()
    };
    check_scenario(scenario, &[]);
}
