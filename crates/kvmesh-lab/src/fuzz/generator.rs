//! Random cases that are dense in faults.

use std::collections::BTreeSet;

use kvmesh_sim::list_gateway_nodes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::case::{Action, CaseWriter, Edit};
use super::client_profiles::CLIENT_TEMPLATE_NAME;

const TEMPLATE_COUNT: usize = 5;
const TEMPLATE_NAMES: [&str; 2] = ["house", "kitchen"];
/// Only a household has the last one.
const TOOL_IDS: [&str; 5] = ["light", "climate", "cover", "fan", "script"];
/// For the publication of the clients' template.
const FAULT_FREE_PERIOD_S: f64 = 20.0;
const FAULT_PERIOD_S: f64 = 400.0;
/// After all faults have ended.
const RECOVERY_PERIOD_S: f64 = 200.0;
/// After the faults of disks have ended too. It covers a search's backoff and a whole transfer.
const ROLLOUT_RECOVERY_PERIOD_S: f64 = 3600.0;
/// Longer than the checker allows for a `wipe` to take effect.
const RESTORE_DELAY_S: f64 = 6.0;
/// Selects the dishonest node's random stream, so that a seed's other events do not depend on it.
const DISHONESTY_STREAM: u64 = 1 << 63;
/// Twice the number of peers that a lookup may contact.
const FAILING_HOLDER_COUNT: usize = 6;

/// Returns a case in which all faults but those of disks and deliveries have ended before the end.
/// One node is dishonest.
pub fn generate_case(seed: u64, node_count: Option<usize>) -> String {
    generate_case_with(seed, node_count, None, Variant::Plain)
}

/// Like [`generate_case`], but a node that is to be revoked colludes with another dishonest node.
pub fn generate_collusion_case(seed: u64, node_count: Option<usize>) -> String {
    generate_case_with(seed, node_count, None, Variant::Collusion)
}

/// Like [`generate_case`], for an estate of two to four zones. Faults also strike whole zones and
/// their gateways. `node_count` is rounded down to equal zones of at least five nodes.
pub fn generate_estate_case(seed: u64, node_count: Option<usize>) -> String {
    generate_estate_case_with(seed, node_count, Variant::Plain)
}

/// Like [`generate_case`], or [`generate_estate_case`] for every third seed, while a file spreads.
pub fn generate_rollout_case(seed: u64, node_count: Option<usize>) -> String {
    match seed % 3 {
        2 => generate_estate_case_with(seed, node_count, Variant::Rollout),
        _ => generate_case_with(seed, node_count, None, Variant::Rollout),
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Plain,
    Collusion,
    Rollout,
    Clients,
}

fn generate_estate_case_with(seed: u64, node_count: Option<usize>, variant: Variant) -> String {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let zone_count = rng.random_range(2..=4);
    let zone_size = node_count.map_or(rng.random_range(5..=10), |count| {
        (count / zone_count).max(5)
    });
    generate_case_with(seed, Some(zone_count * zone_size), Some(zone_size), variant)
}

/// Like [`generate_case`], but a client profile is published and edited, and half of the prompts are its client's.
pub fn generate_client_case(seed: u64, node_count: Option<usize>) -> String {
    generate_case_with(seed, node_count, None, Variant::Clients)
}

fn generate_case_with(
    seed: u64,
    node_count: Option<usize>,
    zone_size: Option<usize>,
    variant: Variant,
) -> String {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let max_node_count = *[6, 12, 48].choose(&mut rng).expect("not empty");
    let node_count = node_count.unwrap_or(rng.random_range(3..=max_node_count));
    let is_building = node_count >= 20 && rng.random_bool(0.75);
    let mut scenario = json!({
        "name": format!("fuzz-{seed}"),
        "nodes": node_count,
        "topology": if is_building { "building" } else { "flat" },
        "link_mbps": [2, 8],
        "loss": ([0.0, 0.02, 0.05].choose(&mut rng)),
        "flash_mb": ([3, 10, 48].choose(&mut rng)),
        "seed": seed,
    });
    if let Some(zone_size) = zone_size {
        (scenario["topology"], scenario["zone_nodes"]) = ("estate".into(), zone_size.into());
    }
    let mut generator = Generator {
        rng,
        has_clients: variant == Variant::Clients,
        zone_size,
        node_count,
        time_s: 0.0,
        writer: CaseWriter::default(),
        stopped_nodes: BTreeSet::new(),
        recent_nodes: vec![0],
        prompt_times_s: Vec::new(),
        roles: Roles::default(),
        flapping: None,
    };
    generator.add_texts();
    generator.add_initial_state();
    generator.add_fault_period();
    let mut end_s = generator.add_recovery_period();
    generator.add_failing_holders(end_s);
    generator.rng = Xoshiro256PlusPlus::seed_from_u64(seed ^ DISHONESTY_STREAM);
    match generator
        .roles
        .revoked_node
        .filter(|_| variant == Variant::Collusion)
    {
        Some(revoked_node) => generator.add_collusion(revoked_node),
        None => generator.add_dishonest_node(),
    }
    if variant == Variant::Rollout {
        end_s = generator.add_rollout(end_s);
    }
    scenario["duration_s"] = end_s.into();
    generator.writer.finish(scenario)
}

/// A change is confirmed by three disks, so at most two nodes lose their records or are revoked.
#[derive(Default)]
struct Roles {
    old_disk_nodes: Vec<usize>,
    revoked_node: Option<usize>,
    late_nodes: Vec<usize>,
    /// The node of each publication, which the operator thereby trusts.
    publishing_nodes: Vec<usize>,
}

/// A partition that begins and ends repeatedly.
struct Flapping {
    nodes: Vec<usize>,
    interval_s: f64,
    next_change_s: f64,
    remaining_change_count: u32,
}

struct Generator {
    rng: Xoshiro256PlusPlus,
    has_clients: bool,
    node_count: usize,
    /// Only for an estate.
    zone_size: Option<usize>,
    time_s: f64,
    writer: CaseWriter,
    stopped_nodes: BTreeSet<usize>,
    /// The nodes of the latest prompts and publications, which probably save or serve blocks.
    recent_nodes: Vec<usize>,
    prompt_times_s: Vec<f64>,
    roles: Roles,
    flapping: Option<Flapping>,
}

impl Generator {
    fn add_texts(&mut self) {
        let mut previous_tokens = 0;
        for index in 0..TEMPLATE_COUNT {
            // Lengths next to a block boundary are the likeliest to be wrong.
            let tokens = match self.rng.random() {
                true => 256 * self.rng.random_range(1..4) + self.rng.random_range(0..6) - 4,
                false => self.rng.random_range(20..900),
            };
            let mut text = json!({"id": format!("t{index}"), "tokens": tokens});
            if index > 0 && self.rng.random_bool(0.4) {
                text["base"] = format!("t{}", index - 1).into();
                text["base_tokens"] = self
                    .rng
                    .random_range(1..=previous_tokens.min(tokens))
                    .into();
            }
            self.writer.add_text(text);
            previous_tokens = tokens;
        }
    }

    fn add_initial_state(&mut self) {
        // Node 0 has the join address, and three nodes stay members throughout.
        let mut spare_nodes: Vec<usize> = (1..self.node_count).collect();
        spare_nodes.shuffle(&mut self.rng);
        spare_nodes.truncate(self.node_count - 3);
        if let Some(zone_size) = self.zone_size {
            // The same holds for each zone. Its second gateway may be revoked, but is not late.
            let gateway_offset = zone_size.div_ceil(2);
            spare_nodes
                .retain(|node| [gateway_offset, zone_size - 1].contains(&(node % zone_size)));
            let revoked_node = spare_nodes.pop();
            spare_nodes.retain(|node| node % zone_size != gateway_offset);
            self.roles.revoked_node = revoked_node.filter(|_| self.rng.random());
        } else if self.rng.random() {
            self.roles.revoked_node = spare_nodes.pop();
        }
        if self.rng.random_bool(0.4) {
            spare_nodes.truncate(self.rng.random_range(1..=self.node_count.div_ceil(10)));
            self.roles.late_nodes = spare_nodes;
        }
        for _ in 0..2 - self.roles.revoked_node.iter().len() {
            let node = self.rng.random_range(0..self.node_count);
            self.roles.old_disk_nodes.push(node);
            self.inject(Action::CopyDisk { node });
        }
        for node in self.roles.late_nodes.clone() {
            self.inject(Action::LateJoin { node });
        }
        self.add_fault("kill", self.roles.late_nodes.clone());
        if self.has_clients {
            self.add_client_texts();
            self.add_profile_publication(0);
            self.advance_time(FAULT_FREE_PERIOD_S);
        }
        (0..self.node_count).for_each(|node| self.add_disk_faults(node));
        if self.rng.random() {
            let faults = Action::DeliveryFaults {
                duplicate_share: self.rng.random_range(0.0..0.1),
                reorder_share: self.rng.random_range(0.0..0.05),
                max_delay_s: self.draw_log_uniform(0.01, 5.0),
            };
            self.inject(faults);
        }
    }

    fn add_fault_period(&mut self) {
        let fault_share = self.rng.random_range(0.1..0.5);
        let density = (self.node_count as f64 / 48.0).max(1.0);
        let mut end_s = FAULT_PERIOD_S;
        while self.time_s < end_s {
            // Short gaps put faults inside transfers and saves.
            let max_gap_s = if self.rng.random() { 2.0 } else { 12.0 };
            let gap_s = self.rng.random_range(0.0..max_gap_s) / density;
            self.advance_time(gap_s);
            if self.rng.random_bool(0.1 / density) {
                self.add_operator_change();
            } else if self.rng.random_bool(fault_share / density) {
                self.add_random_fault();
            } else if self.rng.random_bool(0.02 / density) {
                self.add_stampede();
            } else if self.rng.random_bool(0.002 / density) {
                // For the paused nodes, the monotonic clock jumps. The other faults last as long.
                let nodes = self.choose_fault_nodes();
                self.add_fault("pause", nodes);
                let duration_s = self.draw_log_uniform(300.0, 14_400.0) / density;
                self.advance_time(duration_s);
                end_s += duration_s;
            } else {
                self.add_prompt();
            }
        }
    }

    /// Returns the time of the end.
    fn add_recovery_period(&mut self) -> f64 {
        let end_s = self.time_s + RECOVERY_PERIOD_S;
        self.add_event("fault", json!({"action": "heal"}));
        let nodes = self.list_all_nodes();
        self.add_event(
            "fault",
            json!({"action": "degrade", "nodes": nodes, "mbps": 5, "loss": 0.01}),
        );
        self.add_fault("start", self.list_all_nodes());
        self.add_fault("resume", self.list_all_nodes());
        for _ in 0..8 {
            self.time_s += self.rng.random_range(0.0..15.0);
            self.add_prompt();
        }
        self.writer
            .add_injection(end_s - 70.0, Action::ProbeRevoked);
        end_s
    }

    /// Adds a rollout to the fault period, and damages its copies. Returns the new time of the end.
    fn add_rollout(&mut self, end_s: f64) -> f64 {
        let mut nodes = self.list_all_nodes();
        nodes.retain(|node| Some(*node) != self.roles.revoked_node);
        // The operator can repeat the command only through a node that keeps its records and files.
        let roles = &self.roles;
        let is_intact = |node: &&usize| {
            !roles.old_disk_nodes.contains(node) && !roles.late_nodes.contains(node)
        };
        let origin = *nodes.iter().rfind(is_intact).unwrap_or(&nodes[0]);
        nodes.retain(|node| *node != origin);
        let record = json!({
            "node": origin,
            "size_mb": self.rng.random_range(0.0..2.0),
            "airtime_percent": ([10, 10, 50].choose(&mut self.rng)),
        });
        // No fault but the kill of the late nodes comes this early.
        self.writer.add_event(0.0, "rollout", record);
        let damaged_nodes = Vec::from_iter(nodes.sample(&mut self.rng, 3).copied());
        for &node in &damaged_nodes {
            self.time_s = self.rng.random_range(0.0..end_s);
            let (offset_share, truncates) = self.rng.random();
            self.inject(Action::DamageFiles {
                node,
                offset_share,
                truncates,
            });
        }
        // Without a request, a running node finds the damage only in its daily verification.
        self.time_s = end_s;
        self.add_fault("power_off", damaged_nodes.clone());
        self.time_s += 1.0;
        self.add_fault("start", damaged_nodes);
        self.time_s += 1.0;
        for node in self.list_all_nodes() {
            self.inject(Action::DiskFaults {
                node,
                latency_ms: 1,
                read_error_share: 0.0,
                write_error_share: 0.0,
                capacity_bytes: None,
            });
        }
        end_s + ROLLOUT_RECOVERY_PERIOD_S
    }

    /// Makes a node look up a text that more holders advertise than it may contact, and that none
    /// of them can read. It follows all other events.
    fn add_failing_holders(&mut self, end_s: f64) {
        let mut holders = self.list_all_nodes();
        holders.retain(|node| Some(*node) != self.roles.revoked_node);
        holders.shuffle(&mut self.rng);
        let requester = holders.pop().expect("three nodes stay members");
        holders.truncate(FAILING_HOLDER_COUNT);
        let create_prompt = |node: usize, instructions: &[&str], max_tokens: usize| json!({"node": node, "instructions": instructions, "user_tokens": 5, "max_tokens": max_tokens});
        self.time_s = end_s - 75.0;
        (self.writer).add_text_at(self.time_s, json!({"id": "unreadable", "tokens": 600}));
        // A long answer keeps the requester from computing the text in the background.
        self.add_event("prompt", create_prompt(requester, &[], 450));
        for &node in &holders {
            self.add_event("prompt", create_prompt(node, &["unreadable"], 1));
        }
        self.time_s = end_s - 32.0;
        for node in holders {
            self.inject(Action::DiskFaults {
                node,
                latency_ms: 0,
                read_error_share: 1.0,
                write_error_share: 0.0,
                capacity_bytes: None,
            });
        }
        self.time_s += 1.0;
        self.add_event("prompt", create_prompt(requester, &["unreadable"], 1));
    }

    fn add_dishonest_node(&mut self) {
        let any_node = self.rng.random_range(0..self.node_count);
        let node = match (self.rng.random_range(0..4), self.roles.revoked_node) {
            (0 | 1, Some(revoked_node)) => revoked_node,
            (1 | 2, _) => *(self.roles.publishing_nodes.choose(&mut self.rng)).unwrap_or(&any_node),
            _ => any_node,
        };
        // A node with a correct engine forges blocks that others have already attested.
        if self.rng.random_bool(0.8) {
            let at_s = if self.rng.random() {
                0.0
            } else {
                self.choose_prompt_time_s()
            };
            let first_position = if self.rng.random() {
                0
            } else {
                self.rng.random_range(0..768)
            };
            (self.writer).add_injection(
                at_s,
                Action::FalsifyState {
                    node,
                    first_position,
                },
            );
        }
        for _ in 0..self.rng.random_range(1..6) {
            let at_s = self.choose_prompt_time_s();
            self.writer
                .add_injection(at_s, Action::ForgeBlocks { node });
        }
    }

    fn add_collusion(&mut self, revoked_node: usize) {
        let other_node =
            (revoked_node + self.rng.random_range(1..self.node_count)) % self.node_count;
        for node in [revoked_node, other_node] {
            (self.writer).add_injection(
                0.0,
                Action::FalsifyState {
                    node,
                    first_position: 0,
                },
            );
        }
    }

    /// A uniform time would mostly fall into a case's long pause.
    fn choose_prompt_time_s(&mut self) -> f64 {
        *self
            .prompt_times_s
            .choose(&mut self.rng)
            .expect("not empty")
    }

    fn advance_time(&mut self, duration_s: f64) {
        let end_s = self.time_s + duration_s;
        while let Some(mut flapping) = self.flapping.take_if(|state| state.next_change_s <= end_s) {
            self.time_s = flapping.next_change_s;
            flapping.remaining_change_count -= 1;
            if flapping.remaining_change_count % 2 == 1 {
                self.add_partition(flapping.nodes.clone());
            } else {
                self.add_event("fault", json!({"action": "heal"}));
            }
            flapping.next_change_s += flapping.interval_s * self.rng.random_range(0.5..1.5);
            self.flapping = Some(flapping).filter(|state| state.remaining_change_count > 0);
        }
        self.time_s = end_s;
    }

    fn add_event(&mut self, kind: &str, record: Value) {
        self.writer.add_event(self.time_s, kind, record);
    }

    fn inject(&mut self, action: Action) {
        self.writer.add_injection(self.time_s, action);
    }

    fn draw_log_uniform(&mut self, minimum: f64, maximum: f64) -> f64 {
        minimum * (maximum / minimum).powf(self.rng.random())
    }

    fn list_all_nodes(&self) -> Vec<usize> {
        (0..self.node_count).collect()
    }

    fn choose_text(&mut self) -> String {
        // The smaller of two draws makes the first templates the most popular.
        let mut draw_index = || self.rng.random_range(0..TEMPLATE_COUNT);
        format!("t{}", draw_index().min(draw_index()))
    }

    fn choose_instructions(&mut self, min_count: usize) -> Vec<String> {
        let count = *[min_count, 1, 1, 1, 1, 2]
            .choose(&mut self.rng)
            .expect("not empty");
        (0..count).map(|_| self.choose_text()).collect()
    }

    fn choose_active_node(&mut self) -> usize {
        let node = self.rng.random_range(0..self.node_count);
        self.recent_nodes.insert(0, node);
        self.recent_nodes.truncate(4);
        node
    }

    fn add_operator_change(&mut self) {
        let node = self.choose_active_node();
        if self.stopped_nodes.contains(&node) {
            return;
        }
        if self.has_clients && self.rng.random_bool(0.3) {
            return self.add_profile_publication(node);
        }
        let name = TEMPLATE_NAMES[usize::from(self.rng.random_bool(0.3))].to_owned();
        let create_edit = |edit| Action::Edit {
            node,
            name: name.clone(),
            edit,
        };
        match (self.rng.random_range(0..20), self.roles.revoked_node) {
            (0..4, Some(revoked_node)) => self.inject(Action::Revoke { node, revoked_node }),
            // The last node may be late, and a closed invitation would rightly refuse it.
            (4, _) if self.roles.late_nodes.is_empty() => {
                self.inject(Action::CloseInvitation { node })
            }
            (5..8, _) => {
                let text_id = self.choose_text();
                self.inject(create_edit(Edit::Stage(text_id)));
            }
            (8..10, _) => self.inject(create_edit(Edit::Activate)),
            (10..12, _) => self.inject(create_edit(Edit::Rollback)),
            (12, _) => self.inject(create_edit(Edit::Remove)),
            _ => {
                let instructions = self.choose_instructions(1);
                self.roles.publishing_nodes.push(node);
                self.add_event(
                    "publish",
                    json!({"node": node, "name": name, "instructions": instructions}),
                );
            }
        }
        if self.rng.random_bool(0.03) {
            let delay_s = self.draw_log_uniform(0.05, 3.0);
            self.advance_time(delay_s);
            self.add_power_cut();
        }
    }

    fn add_client_texts(&mut self) {
        let ids = [
            CLIENT_TEMPLATE_NAME,
            "paragraph",
            "edited",
            "home0",
            "home1",
            "home2",
        ];
        for id in ids.into_iter().chain(TOOL_IDS) {
            let tokens = self.rng.random_range(10..300);
            self.writer.add_text(json!({"id": id, "tokens": tokens}));
        }
        let name = CLIENT_TEMPLATE_NAME;
        self.roles.publishing_nodes.push(0);
        self.add_event(
            "publish",
            json!({"node": 0, "name": name, "instructions": [name]}),
        );
    }

    fn draw_tools(&mut self, ids: &[&'static str]) -> Vec<&'static str> {
        let mut ids = ids.to_vec();
        ids.shuffle(&mut self.rng);
        ids.truncate(self.rng.random_range(1..=ids.len()));
        ids
    }

    fn add_profile_publication(&mut self, node: usize) {
        let recordings = ["home0", "home1", "home1"].map(|home| {
            let tools = self.draw_tools(&TOOL_IDS[..TOOL_IDS.len() - 1]);
            json!({"paragraphs": ["paragraph", home], "tools": tools})
        });
        let publication = json!({"node": node, "name": "voice", "template": CLIENT_TEMPLATE_NAME, "recordings": recordings});
        self.add_event("publish_client", publication);
    }

    fn add_client_prompt(&mut self) {
        let node = self.choose_active_node();
        let paragraph = if node % 4 == 3 { "edited" } else { "paragraph" };
        let client = json!({
            "paragraphs": [paragraph, format!("home{}", node % 3)],
            "tools": self.draw_tools(&TOOL_IDS),
        });
        let prompt = json!({
            "node": node,
            "instructions": [CLIENT_TEMPLATE_NAME],
            "client": client,
            "user_tokens": self.rng.random_range(1..20),
            "max_tokens": self.rng.random_range(1..12),
        });
        self.prompt_times_s.push(self.time_s);
        self.add_event("prompt", prompt);
    }

    fn add_prompt(&mut self) {
        if self.has_clients && self.rng.random() {
            return self.add_client_prompt();
        }
        let instructions = self.choose_instructions(0);
        self.add_prompt_with(instructions);
    }

    fn add_prompt_with(&mut self, instructions: Vec<String>) {
        let node = self.choose_active_node();
        let mut prompt = json!({
            "node": node,
            "instructions": instructions,
            "user_tokens": self.rng.random_range(1..60),
            "max_tokens": self.rng.random_range(1..12),
        });
        if self.rng.random_bool(0.25) {
            prompt["private_tokens"] = [30, 300].choose(&mut self.rng).copied().into();
        }
        if self.rng.random_bool(0.3) {
            prompt["conversation"] = format!("{node}-{}", prompt["instructions"]).into();
        }
        self.prompt_times_s.push(self.time_s);
        self.add_event("prompt", prompt);
    }

    /// Makes a template trending, and holders busy.
    fn add_stampede(&mut self) {
        let instructions = self.choose_instructions(1);
        for _ in 0..self.rng.random_range(3..=self.node_count.min(12)) {
            let gap_s = self.rng.random_range(0.0..1.0);
            self.advance_time(gap_s);
            self.add_prompt_with(instructions.clone());
        }
    }

    fn choose_fault_nodes(&mut self) -> Vec<usize> {
        if let Some(zone_size) = self.zone_size.filter(|_| self.rng.random_bool(0.3)) {
            let start = zone_size * self.rng.random_range(0..self.node_count / zone_size);
            return match self.rng.random() {
                true => (start..start + zone_size).collect(),
                false => list_gateway_nodes(start..start + zone_size, zone_size).collect(),
            };
        }
        if self.rng.random() {
            return vec![*self.recent_nodes.choose(&mut self.rng).expect("not empty")];
        }
        let mut nodes = self.list_all_nodes();
        nodes.shuffle(&mut self.rng);
        nodes.truncate(self.rng.random_range(1..=self.node_count.div_ceil(3)));
        nodes
    }

    fn add_random_fault(&mut self) {
        let nodes = self.choose_fault_nodes();
        let stopped_nodes: Vec<usize> = self.stopped_nodes.iter().copied().collect();
        let stopped_node = stopped_nodes
            .choose(&mut self.rng)
            .into_iter()
            .copied()
            .collect();
        match self.rng.random_range(0..47) {
            0..4 => self.add_fault("kill", nodes),
            4..9 => self.add_fault("power_off", nodes),
            9..17 => self.add_fault("start", stopped_nodes),
            17..20 => self.add_fault("pause", nodes),
            20..24 => self.add_fault("resume", self.list_all_nodes()),
            24..26 => self.add_fault("wipe", stopped_node),
            26 => self.add_fault("change_model", stopped_node),
            27 => self.add_fault("change_tokenizer", stopped_node),
            28..31 => self.add_fault("corrupt", nodes),
            31..34 => self.add_partition(nodes),
            34..37 => self.add_event("fault", json!({"action": "heal"})),
            37..39 => {
                let fault = json!({
                    "action": "degrade",
                    "nodes": nodes,
                    "mbps": ([0.5, 2.0, 8.0].choose(&mut self.rng)),
                    "loss": ([0.0, 0.05, 0.2].choose(&mut self.rng)),
                    "corruption": ([0.0, 0.05].choose(&mut self.rng)),
                });
                self.add_event("fault", fault);
            }
            39 => self.add_power_cut(),
            40 => {
                self.flapping = Some(Flapping {
                    nodes,
                    interval_s: self.draw_log_uniform(0.3, 40.0),
                    next_change_s: self.time_s,
                    remaining_change_count: 2 * self.rng.random_range(2..8),
                });
            }
            41 => nodes.iter().for_each(|_| self.skip_clock_draws()),
            42..44 => nodes
                .into_iter()
                .for_each(|node| self.add_disk_faults(node)),
            kind => {
                let node = *self
                    .roles
                    .old_disk_nodes
                    .choose(&mut self.rng)
                    .expect("not empty");
                if kind == 44 {
                    self.inject(Action::CopyDisk { node });
                } else {
                    self.add_disk_restoration(node);
                }
            }
        }
    }

    fn add_partition(&mut self, nodes: Vec<usize>) {
        if self.rng.random() {
            let is_outbound = self.rng.random();
            self.inject(Action::OneWay { is_outbound });
        }
        self.add_fault("partition", nodes);
    }

    fn add_power_cut(&mut self) {
        self.add_fault("power_off", self.list_all_nodes());
        let duration_s = self.rng.random_range(1.0..20.0);
        self.advance_time(duration_s);
        self.add_fault("start", self.list_all_nodes());
    }

    /// Discards the draws of a former wall-clock fault, so that each seed keeps its other events.
    fn skip_clock_draws(&mut self) {
        if !self.rng.random::<bool>() {
            self.rng.random::<u32>();
        }
    }

    fn add_disk_faults(&mut self, node: usize) {
        // Slow flash widens the window in which a power loss finds unsynced writes.
        let max_latency_ms = if self.rng.random_bool(0.25) { 200 } else { 10 };
        let (kind, share) = (
            self.rng.random_range(0..20),
            self.rng.random_range(0.0..0.3),
        );
        let faults = Action::DiskFaults {
            node,
            latency_ms: self.rng.random_range(0..max_latency_ms),
            write_error_share: match kind {
                0 => 1.0,
                1 | 2 => share,
                _ => 0.0,
            },
            read_error_share: if let 3 | 4 = kind { share } else { 0.0 },
            capacity_bytes: (kind == 5).then(|| self.rng.random_range(0..100_000)),
        };
        self.inject(faults);
    }

    fn add_disk_restoration(&mut self, node: usize) {
        self.add_fault("power_off", vec![node]);
        self.add_fault("wipe", vec![node]);
        self.advance_time(RESTORE_DELAY_S);
        let is_empty = self.rng.random_bool(0.25);
        self.inject(Action::RestoreDisk { node, is_empty });
        self.advance_time(0.01);
        // The replay lists the files after each power-off, which shows the checker the old blocks.
        self.add_fault("power_off", vec![node]);
        self.advance_time(0.01);
        self.add_fault("start", vec![node]);
    }

    fn add_fault(&mut self, action: &str, nodes: Vec<usize>) {
        if action == "kill" || action == "power_off" {
            self.stopped_nodes.extend(&nodes);
        }
        if action == "start" {
            for &node in &nodes {
                if self.stopped_nodes.remove(&node) {
                    self.add_disk_faults(node);
                }
            }
        }
        if !nodes.is_empty() {
            self.add_event("fault", json!({"action": action, "nodes": nodes}));
        }
    }
}
