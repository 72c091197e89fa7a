//! Each test injects one violation into the evidence of a correct run, or a fault that excuses one.

use kvmesh_core::digest::Fingerprint;
use kvmesh_core::filter::{BloomFilter, CountingFilter};
use kvmesh_core::key::{BlockId, BlockKey, PrivateSalt, derive_shared_chain};
use kvmesh_core::trace::Event;
use kvmesh_engine::EngineProfile;
use kvmesh_engine::stand_in::{StandInConfig, load_model};
use kvmesh_node::TokenSources;
use kvmesh_store::format::FileName;

use super::check_promises;
use crate::cluster::{ChatRequest, ClusterSettings, ModelVariant, StatedTemplate};
use crate::evidence::ViolationKind::*;
use crate::evidence::{
    BlockFile, CorruptedFile, DiskListing, Evidence, PromptEvidence, PromptOutcome, Timed,
    ViolationKind,
};
use crate::links::TrafficCounters;
use crate::policy::LabPolicy;
use crate::workload::{Fault, FaultAction, LinkFault, Scenario, Topology};

mod templates;

const MARKED_TEXT: &str = "one two three four ";
const PRIVATE_TEXT: &str = "one two three four my secret ";
const NODE_COUNT: usize = 10;
const HOLDER: usize = 0;
const REQUESTER: usize = 9;

fn get_fingerprint() -> Fingerprint {
    load_model(StandInConfig::default()).info.fingerprint
}

fn derive_block(text: &str) -> BlockId {
    let tokenizer = load_model(StandInConfig::default()).tokenizer;
    derive_shared_chain(
        &get_fingerprint(),
        &tokenizer.encode_template(text).unwrap(),
    )[0]
}

fn derive_private_block() -> BlockId {
    BlockId::derive(BlockKey::default(), 0, &[9], Some(&PrivateSalt([1; 32])))
}

fn create_file(id: BlockId) -> BlockFile {
    BlockFile {
        name: FileName::new(&get_fingerprint(), id).to_string(),
        verified_id: Some(id),
    }
}

/// In one row of a building, `HOLDER` saves a marked and a private block at 10 s, and `REQUESTER`
/// asks for the marked one at 100 s.
struct Fixture {
    settings: ClusterSettings,
    evidence: Evidence,
}

impl Fixture {
    /// `REQUESTER` receives the summary with the marked block at `summary_s`.
    fn with_summary_at(summary_s: f64) -> Self {
        let settings = ClusterSettings::new(
            Scenario {
                name: "test".into(),
                node_count: NODE_COUNT,
                topology: Topology::Building,
                zone_size: None,
                link_mbps: [2.0, 8.0],
                loss: 0.0,
                flash_mb: 48.0,
                duration_s: 300.0,
                seed: 1,
            },
            LabPolicy::Textbook,
        );
        let blocks = [derive_block(MARKED_TEXT), derive_private_block()];
        let evidence = Evidence {
            node_ids: (0..NODE_COUNT)
                .map(|node| settings.derive_node_key(node).public_key())
                .collect(),
            prompts: vec![create_prompt()],
            traces: vec![Vec::new(); NODE_COUNT],
            disk_listings: vec![DiskListing {
                node: HOLDER,
                time_s: 300.0,
                files: blocks.map(create_file).into(),
            }],
            end_s: 300.0,
            ..Evidence::default()
        };
        let mut fixture = Self { settings, evidence };
        fixture.add_neighbor(0.0, HOLDER, REQUESTER);
        fixture.add_neighbor(0.0, REQUESTER, HOLDER);
        for id in blocks {
            fixture.add_event(10.0, HOLDER, Event::BlockSaved { id });
        }
        fixture.add_summary(summary_s, &blocks[..1]);
        fixture.add_lookup(REQUESTER, HOLDER, blocks[0]);
        fixture
    }

    fn new() -> Self {
        Self::with_summary_at(39.0)
    }

    fn add_event(&mut self, time_s: f64, node: usize, value: Event) {
        let trace = &mut self.evidence.traces[node];
        trace.push(Timed { time_s, value });
        trace.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    }

    fn evict_block(&mut self, time_s: f64, key: BlockKey) {
        self.settings.scenario.flash_mb = 0.01;
        self.add_event(time_s, HOLDER, Event::BlockRemoved { key });
    }

    fn save_unadvertised_block(&mut self, time_s: f64) {
        let id = derive_block("one two ");
        self.add_event(time_s, HOLDER, Event::BlockSaved { id });
        self.evidence.disk_listings[0].files.push(create_file(id));
    }

    fn add_neighbor(&mut self, time_s: f64, node: usize, neighbor: usize) {
        let neighbors = vec![self.evidence.node_ids[neighbor]];
        self.add_event(time_s, node, Event::NeighborsChanged { neighbors });
    }

    fn add_summary(&mut self, time_s: f64, blocks: &[BlockId]) {
        let mut filter = CountingFilter::new(64);
        blocks
            .iter()
            .for_each(|id| filter.insert(id.key.to_key_hash()));
        let event = Event::SummaryUpdated {
            neighbor: self.evidence.node_ids[HOLDER],
            summary: filter.bits().clone(),
        };
        self.add_event(time_s, REQUESTER, event);
    }

    fn add_lookup(&mut self, requester: usize, receiver: usize, id: BlockId) {
        let event = Event::LookupReceived {
            requester: self.evidence.node_ids[requester],
            lookup_id: 7,
            keys: vec![id.key],
        };
        self.add_event(100.0, receiver, event);
    }

    fn add_fault(&mut self, time_s: f64, action: FaultAction, nodes: &[usize]) {
        let value = Fault {
            action,
            nodes: nodes.to_vec(),
        };
        self.evidence.faults.push(Timed { time_s, value });
    }

    fn restart_node(&mut self, node: usize, neighbor: usize) {
        self.add_fault(150.0, FaultAction::Kill, &[node]);
        self.add_fault(200.0, FaultAction::Start, &[node]);
        self.add_neighbor(200.0, node, neighbor);
    }

    fn corrupt_marked_block(&mut self) {
        let file = &mut self.evidence.disk_listings[0].files[0];
        let value = CorruptedFile {
            node: HOLDER,
            file: file.clone(),
        };
        file.verified_id = None;
        self.evidence.corrupted_files.push(Timed {
            time_s: 160.0,
            value,
        });
    }

    fn abandon_fetch(&mut self, compute_start_s: f64) {
        let (lookup_id, holder) = (7, self.evidence.node_ids[HOLDER]);
        self.add_event(
            101.0,
            REQUESTER,
            Event::FetchAbandoned { lookup_id, holder },
        );
        self.add_event(
            compute_start_s,
            REQUESTER,
            Event::ComputeStarted { lookup_id },
        );
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[ViolationKind]) {
        let violations = check_promises(&self.settings, &self.evidence).violations;
        let kinds: Vec<_> = violations.iter().map(|violation| violation.kind).collect();
        assert_eq!(kinds, expected, "{violations:#?}");
    }
}

fn create_answer(ttft_s: f64, is_identical: bool) -> PromptOutcome {
    PromptOutcome::Answered {
        text: "answer".into(),
        ttft_s,
        sources: TokenSources {
            computed_tokens: 10,
            ..TokenSources::default()
        },
        is_identical,
    }
}

fn create_prompt() -> PromptEvidence {
    PromptEvidence {
        line: 2,
        node: REQUESTER,
        tag: None,
        is_measured: true,
        at_s: 100.0,
        sent_s: 100.0,
        finished_s: 110.0,
        variant: ModelVariant::default(),
        request: ChatRequest {
            template_name: None,
            system_text: PRIVATE_TEXT.into(),
            shared_prefix_bytes: MARKED_TEXT.len(),
            client: None,
            turns: vec!["hello".into()],
            max_tokens: 1,
        },
        template: StatedTemplate::default(),
        outcome: create_answer(3.0, true),
    }
}

#[test]
fn a_correct_run_has_no_violations() {
    Fixture::new().assert_violations(&[]);
}

#[test]
fn a_wrong_answer_is_reported() {
    let mut fixture = Fixture::new();
    fixture.evidence.prompts[0].outcome = create_answer(3.0, false);
    fixture.assert_violations(&[WrongAnswer]);
}

#[test]
fn an_exemption_covers_only_the_text_of_its_own_answer() {
    let mut fixture = Fixture::new();
    let line = fixture.evidence.prompts[0].line;
    fixture.evidence.prompts[0].outcome = create_answer(3.0, false);
    fixture.evidence.exempt_answer_lines.insert(line + 1);
    fixture.assert_violations(&[WrongAnswer]);
    fixture.evidence.exempt_answer_lines.insert(line);
    fixture.assert_violations(&[]);
    fixture.evidence.prompts[0].outcome = PromptOutcome::NodeDown;
    fixture.assert_violations(&[Unanswered]);
}

#[test]
fn only_an_injected_fault_excuses_a_missing_answer() {
    let mut fixture = Fixture::new();
    fixture.evidence.prompts[0].outcome = PromptOutcome::Failed {
        cause: "reset".into(),
    };
    fixture.assert_violations(&[Unanswered]);
    fixture.evidence.prompts[0].outcome = PromptOutcome::NodeDown;
    fixture.assert_violations(&[Unanswered]);
    fixture.add_fault(90.0, FaultAction::Pause, &[REQUESTER]);
    fixture.add_fault(99.0, FaultAction::Resume, &[REQUESTER]);
    fixture.assert_violations(&[Unanswered]);
    fixture.add_fault(105.0, FaultAction::Pause, &[REQUESTER]);
    fixture.assert_violations(&[]);
}

#[test]
fn a_pause_of_a_stopped_node_excuses_nothing_after_its_start() {
    let mut fixture = Fixture::new();
    fixture.evidence.prompts[0].outcome = PromptOutcome::NodeDown;
    fixture.add_fault(2.0, FaultAction::Kill, &[REQUESTER]);
    fixture.add_fault(3.0, FaultAction::Pause, &[REQUESTER]);
    fixture.add_fault(4.0, FaultAction::Start, &[REQUESTER]);
    fixture.add_neighbor(4.0, REQUESTER, HOLDER);
    fixture.assert_violations(&[Unanswered]);
}

#[test]
fn a_late_fallback_is_reported_unless_the_node_was_down() {
    let mut fixture = Fixture::new();
    fixture.abandon_fetch(103.1);
    fixture.assert_violations(&[SlowFallback]);
    fixture.add_fault(102.0, FaultAction::Pause, &[REQUESTER]);
    fixture.assert_violations(&[]);
}

#[test]
fn the_clients_wait_exposes_a_falsely_reported_fallback() {
    let mut fixture = Fixture::new();
    fixture.abandon_fetch(101.0);
    fixture.assert_violations(&[]);
    fixture.evidence.prompts[0].outcome = create_answer(4.0, true);
    fixture.assert_violations(&[SlowFallback]);
}

#[test]
fn a_reported_suspension_excuses_a_wait_only_while_another_prompt_ran() {
    let mut fixture = Fixture::new();
    fixture.abandon_fetch(101.0);
    fixture.evidence.prompts[0].outcome = create_answer(8.0, true);
    fixture.evidence.prompts[0].finished_s = 110.0;
    fixture.add_event(107.0, REQUESTER, Event::PromptSuspended { lookup_id: 7 });
    fixture.assert_violations(&[SlowFallback]);
    fixture.evidence.prompts.push(PromptEvidence {
        line: 99,
        at_s: 107.0,
        sent_s: 107.0,
        finished_s: 107.9,
        outcome: create_answer(0.1, true),
        ..create_prompt()
    });
    fixture.assert_violations(&[SlowFallback]);
    let other = &mut fixture.evidence.prompts[1];
    (other.at_s, other.sent_s) = (102.0, 102.0);
    fixture.assert_violations(&[SlowFallback]);
    fixture.add_event(102.1, REQUESTER, Event::PromptSuspended { lookup_id: 7 });
    fixture.assert_violations(&[]);
}

#[test]
fn only_a_prompts_own_suspension_shows_that_it_held_the_engine() {
    for (lookup_id, expected) in [(7, &[SlowFallback][..]), (8, &[])] {
        let mut fixture = Fixture::new();
        fixture.abandon_fetch(101.0);
        fixture.evidence.prompts[0].outcome = create_answer(8.0, true);
        fixture.evidence.prompts[0].finished_s = 110.0;
        fixture.add_event(110.0, REQUESTER, Event::PromptFinished { lookup_id: 7 });
        for (line, sent_s, finished_s) in [(98, 101.02, 107.9), (99, 107.0, 107.5)] {
            fixture.evidence.prompts.push(PromptEvidence {
                line,
                at_s: sent_s,
                sent_s,
                finished_s,
                outcome: create_answer(0.1, true),
                ..create_prompt()
            });
        }
        fixture.add_event(107.0, REQUESTER, Event::PromptSuspended { lookup_id });
        fixture.assert_violations(expected);
    }
}

#[test]
fn a_fourth_peer_is_reported_and_a_retry_is_not() {
    let mut fixture = Fixture::new();
    for receiver in [HOLDER, 1, 2] {
        fixture.add_lookup(REQUESTER, receiver, derive_block(MARKED_TEXT));
    }
    fixture.assert_violations(&[]);
    fixture.add_lookup(REQUESTER, 3, derive_block(MARKED_TEXT));
    fixture.assert_violations(&[PeerLimit]);
}

#[test]
fn a_broadcast_packet_is_reported() {
    let mut fixture = Fixture::new();
    let value = TrafficCounters {
        broadcast_packets: 1,
        ..TrafficCounters::default()
    };
    fixture
        .evidence
        .traffic_samples
        .push(Timed { time_s: 5.0, value });
    fixture.assert_violations(&[Broadcast]);
}

#[test]
fn a_forwarded_lookup_is_reported() {
    let mut fixture = Fixture::new();
    fixture.add_lookup(HOLDER, 1, derive_block(MARKED_TEXT));
    fixture.assert_violations(&[Broadcast]);
}

#[test]
fn a_missing_file_is_reported_unless_it_was_removed_or_wiped() {
    let create_fixture = || {
        let mut fixture = Fixture::new();
        fixture.evidence.disk_listings[0].files.remove(0);
        fixture
    };
    create_fixture().assert_violations(&[Durability]);

    let mut fixture = create_fixture();
    let key = derive_block(MARKED_TEXT).key;
    fixture.add_event(200.0, HOLDER, Event::BlockRemoved { key });
    fixture.assert_violations(&[Durability]);
    fixture.evidence.removal_cause_periods = vec![(HOLDER, 100.0..190.0), (REQUESTER, 0.0..300.0)];
    fixture.assert_violations(&[Durability]);
    fixture.evidence.removal_cause_periods = vec![(HOLDER, 100.0..210.0)];
    fixture.assert_violations(&[]);

    let mut fixture = create_fixture();
    fixture.evict_block(200.0, key);
    fixture.assert_violations(&[]);

    let mut fixture = create_fixture();
    fixture.add_fault(200.0, FaultAction::Kill, &[HOLDER]);
    fixture.add_fault(210.0, FaultAction::Wipe, &[HOLDER]);
    fixture.assert_violations(&[]);
}

#[test]
fn a_suspended_block_fills_the_cache_until_its_last_retry() {
    for (removal_s, has_read_errors, expected_violations) in [
        (200.0, true, &[][..]),
        (290.0, true, &[Durability]),
        (200.0, false, &[Durability]),
    ] {
        let mut fixture = Fixture::new();
        // The marked block fits, but not together with the private one.
        let bytes_per_token = EngineProfile::default().state_bytes_per_token;
        let id = derive_block(MARKED_TEXT);
        fixture.settings.scenario.flash_mb =
            (usize::from(id.token_count) * bytes_per_token + 4096) as f64 / 1e6;
        fixture.evidence.disk_listings[0].files.clear();
        fixture.evidence.removal_cause_periods = vec![(HOLDER, 15.0..25.0)];
        if has_read_errors {
            fixture.evidence.read_error_periods = vec![(HOLDER, 15.0..25.0)];
        }
        let key = derive_private_block().key;
        fixture.add_event(20.0, HOLDER, Event::BlockRemoved { key });
        fixture.add_event(removal_s, HOLDER, Event::BlockRemoved { key: id.key });
        fixture.assert_violations(expected_violations);
    }
}

#[test]
fn a_staged_block_fills_the_cache_until_its_removal() {
    for (unstaging_s, expected_violations) in [(250.0, &[][..]), (150.0, &[Durability])] {
        let mut fixture = Fixture::new();
        let (id, staged_id) = (derive_block(MARKED_TEXT), derive_block("five six seven "));
        // The two saved blocks fit, but not together with the staged one.
        let token_count = usize::from(id.token_count + derive_private_block().token_count);
        fixture.settings.scenario.flash_mb =
            (token_count * EngineProfile::default().state_bytes_per_token + 8192) as f64 / 1e6;
        fixture.evidence.disk_listings[0].files.remove(0);
        fixture.add_event(100.0, HOLDER, Event::BlockStaged { id: staged_id });
        let key = staged_id.key;
        fixture.add_event(unstaging_s, HOLDER, Event::StagedBlockRemoved { key });
        fixture.add_event(200.0, HOLDER, Event::BlockRemoved { key: id.key });
        fixture.assert_violations(expected_violations);
    }
}

#[test]
fn a_damaged_file_that_a_power_cut_restores_fills_the_cache_until_its_removal() {
    for (is_listed, eviction_s, expected_violations) in [
        (true, 200.5, &[][..]),
        (true, 210.0, &[Durability]),
        (false, 200.5, &[Durability]),
    ] {
        let mut fixture = Fixture::new();
        let (id, damaged_id) = (derive_private_block(), derive_block("five six seven "));
        // The two saved blocks fit, but not together with the damaged one.
        let token_count = usize::from(id.token_count + derive_block(MARKED_TEXT).token_count);
        fixture.settings.scenario.flash_mb =
            (token_count * EngineProfile::default().state_bytes_per_token + 8192) as f64 / 1e6;
        let mut listing = fixture.evidence.disk_listings[0].clone();
        fixture.evidence.disk_listings[0].files.remove(1);
        let mut file = create_file(damaged_id);
        let (node, time_s) = (HOLDER, 100.0);
        let value = CorruptedFile {
            node,
            file: file.clone(),
        };
        (fixture.evidence.corrupted_files).push(Timed { time_s, value });
        (file.verified_id, listing.time_s) = (None, 150.0);
        listing.files.extend(is_listed.then_some(file));
        fixture.evidence.disk_listings.insert(0, listing);
        fixture.restart_node(HOLDER, REQUESTER);
        fixture.add_event(eviction_s, HOLDER, Event::BlockRemoved { key: id.key });
        let key = damaged_id.key;
        fixture.add_event(201.0, HOLDER, Event::BlockRemoved { key });
        fixture.assert_violations(expected_violations);
    }
}

#[test]
fn a_stop_excuses_an_eviction_only_while_its_group_is_being_written() {
    for (write_s, expected_violations) in [(204.5, &[][..]), (203.5, &[Durability])] {
        let mut fixture = Fixture::new();
        fixture.evidence.disk_listings[0].files.remove(1);
        let (key, id) = (derive_private_block().key, derive_block("five six seven "));
        fixture.add_event(200.0, HOLDER, Event::BlockRemoved { key });
        fixture.add_event(write_s, HOLDER, Event::BlockStaged { id });
        fixture.add_fault(206.0, FaultAction::Kill, &[HOLDER]);
        fixture.assert_violations(expected_violations);
    }
}

#[test]
fn a_revocation_excuses_no_removal_on_a_node_that_fetched_nothing() {
    let mut fixture = Fixture::new();
    fixture.evidence.disk_listings[0].files.remove(0);
    fixture.evidence.trust_loss_time_s = Some(150.0);
    let key = derive_block(MARKED_TEXT).key;
    fixture.add_event(200.0, HOLDER, Event::BlockRemoved { key });
    fixture.assert_violations(&[Durability]);
}

#[test]
fn a_torn_file_is_reported_unless_the_lab_damaged_it() {
    let mut fixture = Fixture::new();
    fixture.evidence.disk_listings[0].files[0].verified_id = None;
    fixture.assert_violations(&[Durability]);
    fixture.corrupt_marked_block();
    fixture.assert_violations(&[]);
}

#[test]
fn damage_excuses_a_simultaneous_removal_but_no_earlier_one() {
    for (removal_s, expected_violations) in [(160.0, &[][..]), (159.999, &[Durability])] {
        let mut fixture = Fixture::new();
        fixture.corrupt_marked_block();
        let key = derive_block(MARKED_TEXT).key;
        fixture.add_event(removal_s, HOLDER, Event::BlockRemoved { key });
        fixture.assert_violations(expected_violations);
    }
}

#[test]
fn advertising_a_damaged_block_after_a_restart_is_reported() {
    let mut fixture = Fixture::new();
    fixture.corrupt_marked_block();
    fixture.add_summary(205.0, &[derive_block(MARKED_TEXT)]);
    fixture.assert_violations(&[]);
    fixture.restart_node(HOLDER, REQUESTER);
    fixture.assert_violations(&[Durability]);
}

#[test]
fn stale_entry_of_a_damaged_block_is_legal_only_after_a_new_save() {
    for (save_s, expected_violations) in [(202.0, &[][..]), (291.0, &[Durability])] {
        let mut fixture = Fixture::new();
        let id = derive_block(MARKED_TEXT);
        fixture.corrupt_marked_block();
        fixture.restart_node(HOLDER, REQUESTER);
        fixture.add_event(save_s, HOLDER, Event::BlockSaved { id });
        fixture.evict_block(save_s + 1.0, id.key);
        fixture.add_summary(290.0, &[id]);
        fixture.assert_violations(expected_violations);
    }
}

#[test]
fn a_late_summary_is_reported() {
    Fixture::with_summary_at(41.0).assert_violations(&[CatalogDelay]);
}

#[test]
fn a_stale_summary_counts_only_while_the_catalog_holds_it() {
    let mut fixture = Fixture::new();
    let neighbor = fixture.evidence.node_ids[HOLDER];
    let summary = Some(BloomFilter::from_keys(
        64,
        [derive_block(MARKED_TEXT).key.to_key_hash()],
    ));
    fixture.add_event(
        200.0,
        REQUESTER,
        Event::StaleSummaryChanged { neighbor, summary },
    );
    fixture.add_summary(200.0, &[]);
    fixture.assert_violations(&[]);
    let summary = None;
    fixture.add_event(
        250.0,
        REQUESTER,
        Event::StaleSummaryChanged { neighbor, summary },
    );
    fixture.assert_violations(&[CatalogDelay]);
}

#[test]
fn a_summary_is_due_30_s_after_an_outage() {
    let degrade_links = |loss| {
        FaultAction::Link(LinkFault::Degrade {
            mbps: 2.0,
            loss,
            corruption: 0.0,
        })
    };
    let [partition, heal] = [LinkFault::Partition, LinkFault::Heal].map(FaultAction::Link);
    let outages: [(_, _, &[usize]); 4] = [
        (partition, heal, &[HOLDER]),
        (FaultAction::Pause, FaultAction::Resume, &[REQUESTER]),
        (degrade_links(1.0), degrade_links(0.0), &[HOLDER]),
        // No link spans two adjacent relays.
        (FaultAction::PowerOff, FaultAction::Start, &[4, 5]),
    ];
    for (fault, recovery, nodes) in outages {
        for (summary_s, expected) in [(89.0, &[][..]), (91.0, &[CatalogDelay])] {
            let mut fixture = Fixture::with_summary_at(summary_s);
            fixture.add_fault(5.0, fault, nodes);
            fixture.add_fault(60.0, recovery, nodes);
            fixture.assert_violations(expected);
        }
    }
}

#[test]
fn a_fault_that_leaves_the_pair_connected_excuses_no_delay() {
    let faults: [(_, &[usize]); 3] = [
        (
            FaultAction::Link(LinkFault::Partition),
            &[HOLDER, REQUESTER],
        ),
        (FaultAction::Kill, &[4, 5]),
        (FaultAction::PowerOff, &[4]),
    ];
    for (fault, nodes) in faults {
        let mut fixture = Fixture::with_summary_at(41.0);
        fixture.add_fault(5.0, fault, nodes);
        fixture.assert_violations(&[CatalogDelay]);
    }
}

#[test]
fn a_restarted_neighbor_needs_the_summary_again() {
    let mut fixture = Fixture::new();
    fixture.restart_node(REQUESTER, HOLDER);
    fixture.assert_violations(&[CatalogDelay]);
    fixture.add_summary(229.0, &[derive_block(MARKED_TEXT)]);
    fixture.assert_violations(&[]);
}

#[test]
fn a_restarted_node_owes_its_summary_once_it_could_reach_a_third() {
    for (partition_s, sends_summary, expected) in [
        (209.0, false, &[][..]),
        (209.0, true, &[CatalogDelay]),
        (211.0, false, &[CatalogDelay]),
    ] {
        let mut fixture = Fixture::new();
        fixture.restart_node(HOLDER, REQUESTER);
        let partition = FaultAction::Link(LinkFault::Partition);
        fixture.add_fault(partition_s, partition, &[HOLDER, REQUESTER]);
        if sends_summary {
            fixture.add_summary(220.0, &[derive_block(MARKED_TEXT)]);
        }
        fixture.save_unadvertised_block(230.0);
        fixture.assert_violations(expected);
    }
}

#[test]
fn a_new_node_is_a_third_member_once_it_could_reach_the_join_address() {
    const NEW_NODE: usize = 1;
    for (kill_s, has_neighbor, expected) in [
        (109.0, false, &[][..]),
        (109.0, true, &[CatalogDelay]),
        (111.0, false, &[CatalogDelay]),
    ] {
        let mut fixture = Fixture::new();
        let other_nodes: Vec<_> = (NEW_NODE..REQUESTER).collect();
        fixture.add_fault(0.0, FaultAction::Kill, &other_nodes);
        fixture.add_fault(100.0, FaultAction::Start, &[NEW_NODE]);
        if has_neighbor {
            fixture.add_neighbor(105.0, NEW_NODE, REQUESTER);
        }
        // `HOLDER` has the join address.
        fixture.add_fault(kill_s, FaultAction::Kill, &[HOLDER]);
        fixture.restart_node(REQUESTER, HOLDER);
        fixture.add_fault(220.0, FaultAction::Kill, &[NEW_NODE]);
        // `HOLDER` reaches node 2, which `REQUESTER` never does.
        fixture.add_fault(221.0, FaultAction::Pause, &[REQUESTER]);
        fixture.add_fault(222.0, FaultAction::Start, &[HOLDER, 2]);
        fixture.add_neighbor(222.0, HOLDER, REQUESTER);
        fixture.add_neighbor(222.0, 2, HOLDER);
        fixture.add_fault(240.0, FaultAction::Kill, &[2]);
        fixture.add_fault(241.0, FaultAction::Resume, &[REQUESTER]);
        fixture.assert_violations(expected);
    }
}

fn create_unlink_event() -> Event {
    let neighbors = Vec::new();
    Event::NeighborsChanged { neighbors }
}

#[test]
fn a_dropped_neighbor_is_owed_the_summary_until_it_learns_of_the_unlink() {
    let mut fixture = Fixture::with_summary_at(299.0);
    fixture.add_event(5.0, HOLDER, create_unlink_event());
    fixture.assert_violations(&[CatalogDelay]);
    fixture.add_event(20.0, REQUESTER, create_unlink_event());
    fixture.assert_violations(&[]);
}

#[test]
fn an_unlink_before_the_deadline_excuses_a_delay_only_for_a_replacement() {
    let mut fixture = Fixture::with_summary_at(299.0);
    fixture.add_event(35.0, REQUESTER, create_unlink_event());
    fixture.assert_violations(&[CatalogDelay]);
    fixture.add_neighbor(34.0, HOLDER, 1);
    fixture.assert_violations(&[]);
}

#[test]
fn an_unlink_pauses_a_deadline_and_does_not_restart_it() {
    for (summary_s, expected) in [(44.0, &[][..]), (46.0, &[CatalogDelay])] {
        let mut fixture = Fixture::with_summary_at(summary_s);
        for (node, neighbor) in [(HOLDER, REQUESTER), (REQUESTER, HOLDER)] {
            fixture.add_event(20.0, node, create_unlink_event());
            fixture.add_neighbor(25.0, node, neighbor);
        }
        fixture.assert_violations(expected);
    }
}

#[test]
fn loss_excuses_a_delay_only_from_95_percent() {
    let cases = [
        (0.5, 0.0, &[CatalogDelay][..]),
        (0.94, 0.0, &[CatalogDelay]),
        (0.6, 0.6, &[CatalogDelay]),
        (0.95, 0.0, &[]),
    ];
    for (loss, corruption, expected) in cases {
        let mut fixture = Fixture::with_summary_at(41.0);
        let fault = LinkFault::Degrade {
            mbps: 2.0,
            loss,
            corruption,
        };
        fixture.add_fault(5.0, FaultAction::Link(fault), &[HOLDER]);
        fixture.assert_violations(expected);
    }
}

#[test]
fn a_summary_is_due_60_s_after_a_power_cut_of_all_nodes() {
    let all_nodes: Vec<usize> = (0..NODE_COUNT).collect();
    for (summary_s, expected) in [(179.0, &[][..]), (181.0, &[CatalogDelay])] {
        let mut fixture = Fixture::new();
        fixture.add_fault(110.0, FaultAction::PowerOff, &all_nodes);
        fixture.add_fault(120.0, FaultAction::Start, &all_nodes);
        fixture.add_neighbor(120.0, HOLDER, REQUESTER);
        fixture.add_neighbor(120.0, REQUESTER, HOLDER);
        fixture.add_summary(summary_s, &[derive_block(MARKED_TEXT)]);
        fixture.assert_violations(expected);
    }
}

#[test]
fn a_request_beyond_the_marked_prefix_is_reported() {
    let mut fixture = Fixture::new();
    fixture.add_lookup(REQUESTER, HOLDER, derive_block("one two "));
    fixture.assert_violations(&[]);
    fixture.add_lookup(REQUESTER, HOLDER, derive_block(PRIVATE_TEXT));
    fixture.assert_violations(&[Privacy]);
}

#[test]
fn a_shared_file_of_private_text_is_reported() {
    let mut fixture = Fixture::new();
    let file = create_file(derive_block(PRIVATE_TEXT));
    fixture.evidence.disk_listings[0].files.push(file);
    fixture.assert_violations(&[Privacy]);
}

#[test]
fn private_bits_in_a_summary_are_reported() {
    for id in [derive_private_block(), derive_block(PRIVATE_TEXT)] {
        let mut fixture = Fixture::new();
        fixture.add_summary(50.0, &[derive_block(MARKED_TEXT), id]);
        fixture.assert_violations(&[Privacy]);
    }
}

#[test]
fn a_stale_summary_entry_is_allowed() {
    let mut fixture = Fixture::new();
    let id = derive_block(MARKED_TEXT);
    fixture.evict_block(50.0, id.key);
    fixture.add_summary(250.0, &[id]);
    fixture.assert_violations(&[]);
}

#[test]
fn a_repeated_model_change_excuses_no_lost_block() {
    let mut fixture = Fixture::new();
    fixture.evidence.disk_listings[0].files.remove(0);
    fixture.add_fault(1.0, FaultAction::ChangeModel, &[HOLDER]);
    fixture.add_fault(250.0, FaultAction::ChangeModel, &[HOLDER]);
    fixture.assert_violations(&[Durability]);
}

#[test]
fn a_block_that_leaves_a_summary_is_reported_unless_it_was_removed() {
    let mut fixture = Fixture::new();
    fixture.add_summary(200.0, &[]);
    fixture.assert_violations(&[CatalogDelay]);
    let key = derive_block(MARKED_TEXT).key;
    fixture.evict_block(199.0, key);
    fixture.assert_violations(&[]);
}

#[test]
fn a_summary_is_due_30_s_after_a_start_however_late_the_node_lists_its_neighbors() {
    let mut fixture = Fixture::new();
    fixture.add_fault(150.0, FaultAction::Kill, &[REQUESTER]);
    fixture.add_fault(200.0, FaultAction::Start, &[REQUESTER]);
    fixture.add_neighbor(220.0, REQUESTER, HOLDER);
    fixture.add_summary(231.0, &[derive_block(MARKED_TEXT)]);
    fixture.assert_violations(&[CatalogDelay]);
}

#[test]
fn the_worst_catalog_delay_is_measured_within_and_past_the_limit() {
    for (summary_s, expected_s) in [(12.0, 2.0), (39.0, 29.0), (55.0, 45.0)] {
        let fixture = Fixture::with_summary_at(summary_s);
        let delays = check_promises(&fixture.settings, &fixture.evidence).worst_delays;
        assert_eq!(delays.get("catalog_delay").unwrap().delay_s, expected_s);
    }
}

#[test]
fn a_withheld_block_is_due_30_s_after_it_becomes_servable() {
    let key = derive_block(MARKED_TEXT).key;
    for (summary_s, expected) in [(79.0, &[][..]), (81.0, &[CatalogDelay])] {
        let mut fixture = Fixture::with_summary_at(summary_s);
        fixture.add_event(10.0, HOLDER, Event::BlockWithheld { key });
        fixture.add_event(50.0, HOLDER, Event::BlockServable { key });
        fixture.assert_violations(expected);
    }
}

#[test]
fn advertising_a_block_without_its_signatures_is_reported() {
    let id = derive_block(MARKED_TEXT);
    let mut fixture = Fixture::new();
    fixture.add_event(10.0, HOLDER, Event::BlockWithheld { key: id.key });
    fixture.assert_violations(&[Durability]);

    let mut fixture = Fixture::new();
    fixture.add_event(10.0, HOLDER, Event::BlockServable { key: id.key });
    fixture.add_event(50.0, HOLDER, Event::BlockWithheld { key: id.key });
    fixture.add_summary(129.0, &[id]);
    fixture.assert_violations(&[]);
    fixture.add_summary(131.0, &[id]);
    fixture.assert_violations(&[Durability]);
}

#[test]
fn a_fourth_destination_is_reported_although_no_packet_arrived() {
    let mut fixture = Fixture::new();
    for (node, expected) in [(1, &[][..]), (2, &[]), (3, &[PeerLimit])] {
        let event = Event::LookupPacketSent {
            lookup_id: 7,
            destination: kvmesh_sim::get_node_ip(node).into(),
        };
        fixture.add_event(100.0, REQUESTER, event);
        fixture.assert_violations(expected);
    }
}

#[test]
fn a_slow_fallback_is_reported_without_any_event_of_the_requester() {
    for (ttft_s, expected) in [(2.3, &[][..]), (2.4, &[SlowFallback])] {
        let mut fixture = Fixture::new();
        fixture.settings.node_policy = kvmesh_node::Policy::DEFAULT;
        fixture.evidence.prompts[0].outcome = create_answer(ttft_s, true);
        fixture.assert_violations(expected);
    }
}

#[test]
fn only_a_justified_restart_excuses_a_slow_fallback() {
    let mut fixture = Fixture::new();
    fixture.abandon_fetch(101.0);
    fixture.evidence.prompts[0].outcome = create_answer(5.0, true);
    // A disk fault justifies no restart.
    fixture.evidence.removal_cause_periods = vec![(REQUESTER, 0.0..300.0)];
    let event = Event::PromptRestarted {
        lookup_id: 7,
        discarded_time_s: 4.0,
        lost_signers: vec![fixture.evidence.node_ids[HOLDER]],
    };
    fixture.add_event(104.0, REQUESTER, event);
    fixture.add_event(110.0, REQUESTER, Event::PromptFinished { lookup_id: 7 });
    fixture.assert_violations(&[SlowFallback]);
    let is_restart_justified = |delay: &super::PromptDelay| delay.lost_signer_nodes == [HOLDER];
    let result = super::check_promises_with_restarts(
        &fixture.settings,
        &fixture.evidence,
        &is_restart_justified,
    );
    assert!(result.violations.is_empty(), "{:#?}", result.violations);
}

#[test]
fn a_prompt_that_later_ones_overtake_for_minutes_is_reported() {
    for (other_count, expected) in [(20_u32, &[][..]), (150, &[Unanswered])] {
        let mut fixture = Fixture::new();
        let prompts = &mut fixture.evidence.prompts;
        let ttft_s = f64::from(other_count) + 0.4;
        (prompts[0].outcome, prompts[0].finished_s) = (create_answer(ttft_s, true), 100.0 + ttft_s);
        prompts.extend((100..100 + other_count).map(|sent_s| PromptEvidence {
            line: sent_s as usize,
            at_s: sent_s.into(),
            sent_s: sent_s.into(),
            finished_s: (sent_s + 1).into(),
            outcome: create_answer(1.0, true),
            ..create_prompt()
        }));
        fixture.assert_violations(expected);
    }
}

#[test]
fn restarted_node_owes_or_is_owed_a_summary_only_with_a_third_node() {
    for (node, neighbor) in [(HOLDER, REQUESTER), (REQUESTER, HOLDER)] {
        for (side, is_owed) in [
            (&[HOLDER, REQUESTER][..], false),
            (&[HOLDER, REQUESTER, 5], true),
        ] {
            let mut fixture = Fixture::with_summary_at(250.0);
            fixture.add_fault(11.0, FaultAction::Kill, &[node]);
            fixture.add_fault(12.0, FaultAction::Link(LinkFault::Partition), side);
            fixture.add_fault(20.0, FaultAction::Start, &[node]);
            fixture.add_neighbor(20.0, node, neighbor);
            let expected_kinds = Vec::from_iter(is_owed.then_some(CatalogDelay));
            fixture.assert_violations(&expected_kinds);
        }
    }
}

#[test]
fn a_justified_restart_excuses_its_runs_on_both_sides_of_a_suspension() {
    for (discarded_time_s, expected_count) in [(4.0, 0), (1.0, 1)] {
        let mut fixture = Fixture::new();
        fixture.abandon_fetch(101.0);
        fixture.evidence.prompts[0].outcome = create_answer(9.0, true);
        fixture.evidence.prompts.push(PromptEvidence {
            line: 99,
            at_s: 102.0,
            sent_s: 102.0,
            finished_s: 106.0,
            outcome: create_answer(0.1, true),
            ..create_prompt()
        });
        let restart = Event::PromptRestarted {
            lookup_id: 7,
            discarded_time_s,
            lost_signers: Vec::new(),
        };
        fixture.add_event(102.0, REQUESTER, Event::PromptSuspended { lookup_id: 7 });
        fixture.add_event(108.0, REQUESTER, restart);
        fixture.add_event(110.0, REQUESTER, Event::PromptFinished { lookup_id: 7 });
        let result =
            super::check_promises_with_restarts(&fixture.settings, &fixture.evidence, &|_| true);
        assert_eq!(result.violations.len(), expected_count);
    }
}
