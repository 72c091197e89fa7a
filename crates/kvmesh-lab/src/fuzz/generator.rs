//! Random workloads that are dense in faults.

use std::collections::BTreeSet;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

const TEMPLATE_COUNT: usize = 5;
const FAULT_PERIOD_S: f64 = 400.0;
/// After all faults have ended.
const RECOVERY_PERIOD_S: f64 = 200.0;

/// Returns the JSON Lines of a valid workload in which every fault has ended before the end.
pub fn generate_workload(seed: u64, node_count: Option<usize>) -> String {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let max_node_count = *[6, 12, 48].choose(&mut rng).expect("not empty");
    let node_count = node_count.unwrap_or(rng.random_range(3..=max_node_count));
    let is_building = node_count >= 20 && rng.random_bool(0.75);
    let scenario = json!({
        "type": "scenario",
        "name": format!("fuzz-{seed}"),
        "nodes": node_count,
        "topology": if is_building { "building" } else { "flat" },
        "link_mbps": [2, 8],
        "loss": ([0.0, 0.02, 0.05].choose(&mut rng)),
        "flash_mb": ([3, 10, 48].choose(&mut rng)),
        "duration_s": FAULT_PERIOD_S + RECOVERY_PERIOD_S,
        "seed": seed,
    });
    let mut generator = Generator {
        rng,
        node_count,
        time_s: 0.0,
        records: vec![scenario],
        stopped_nodes: BTreeSet::new(),
        recent_nodes: vec![0],
    };
    generator.add_texts();
    generator.add_events();
    generator
        .records
        .iter()
        .map(|record| format!("{record}\n"))
        .collect()
}

struct Generator {
    rng: Xoshiro256PlusPlus,
    node_count: usize,
    time_s: f64,
    records: Vec<Value>,
    stopped_nodes: BTreeSet<usize>,
    /// The nodes of the latest prompts and publications, which probably save or serve blocks.
    recent_nodes: Vec<usize>,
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
            let mut text = json!({"type": "text", "id": format!("t{index}"), "tokens": tokens});
            if index > 0 && self.rng.random_bool(0.4) {
                text["base"] = format!("t{}", index - 1).into();
                text["base_tokens"] = self
                    .rng
                    .random_range(1..=previous_tokens.min(tokens))
                    .into();
            }
            self.records.push(text);
            previous_tokens = tokens;
        }
    }

    fn add_events(&mut self) {
        let fault_share = self.rng.random_range(0.1..0.5);
        let density = (self.node_count as f64 / 48.0).max(1.0);
        while self.time_s < FAULT_PERIOD_S {
            // Short gaps put faults inside transfers and saves.
            let max_gap_s = if self.rng.random() { 2.0 } else { 12.0 };
            self.time_s += self.rng.random_range(0.0..max_gap_s) / density;
            if self.rng.random_bool(0.04 / density) {
                self.add_publication();
            } else if self.rng.random_bool(fault_share / density) {
                self.add_random_fault();
            } else {
                self.add_prompt();
            }
        }
        let all_nodes: Vec<usize> = (0..self.node_count).collect();
        self.add_event("fault", json!({"action": "heal"}));
        self.add_event(
            "fault",
            json!({"action": "degrade", "nodes": all_nodes, "mbps": 5, "loss": 0.01}),
        );
        self.add_fault("start", all_nodes.clone());
        self.add_fault("resume", all_nodes);
        for _ in 0..8 {
            self.time_s += self.rng.random_range(0.0..15.0);
            self.add_prompt();
        }
    }

    fn add_event(&mut self, kind: &str, mut record: Value) {
        record["type"] = kind.into();
        record["at_s"] = ((self.time_s * 1e3).round() / 1e3).into();
        self.records.push(record);
    }

    fn choose_instructions(&mut self, min_count: usize) -> Vec<String> {
        let count = [min_count, 1, 1, 1, 1, 2]
            .choose(&mut self.rng)
            .expect("not empty")
            .to_owned();
        // The smaller of two draws makes the first templates the most popular.
        let mut draw_index = || self.rng.random_range(0..TEMPLATE_COUNT);
        (0..count)
            .map(|_| format!("t{}", draw_index().min(draw_index())))
            .collect()
    }

    fn choose_active_node(&mut self) -> usize {
        let node = self.rng.random_range(0..self.node_count);
        self.recent_nodes.insert(0, node);
        self.recent_nodes.truncate(4);
        node
    }

    fn add_publication(&mut self) {
        let node = self.choose_active_node();
        if !self.stopped_nodes.contains(&node) {
            let name = ["house", "kitchen"].choose(&mut self.rng);
            let instructions = self.choose_instructions(1);
            self.add_event(
                "publish",
                json!({"node": node, "name": name, "instructions": instructions}),
            );
        }
    }

    fn add_prompt(&mut self) {
        let node = self.choose_active_node();
        let mut prompt = json!({
            "node": node,
            "instructions": self.choose_instructions(0),
            "user_tokens": self.rng.random_range(1..60),
            "max_tokens": self.rng.random_range(1..12),
        });
        if self.rng.random_bool(0.25) {
            prompt["private_tokens"] = [30, 300].choose(&mut self.rng).copied().into();
        }
        if self.rng.random_bool(0.3) {
            prompt["conversation"] = format!("{node}-{}", prompt["instructions"]).into();
        }
        self.add_event("prompt", prompt);
    }

    fn choose_fault_nodes(&mut self) -> Vec<usize> {
        if self.rng.random() {
            return vec![*self.recent_nodes.choose(&mut self.rng).expect("not empty")];
        }
        let mut nodes: Vec<usize> = (0..self.node_count).collect();
        nodes.shuffle(&mut self.rng);
        nodes.truncate(self.rng.random_range(1..=self.node_count.div_ceil(3)));
        nodes
    }

    fn add_random_fault(&mut self) {
        let nodes = self.choose_fault_nodes();
        let all_nodes: Vec<usize> = (0..self.node_count).collect();
        let stopped_nodes: Vec<usize> = self.stopped_nodes.iter().copied().collect();
        let stopped_node = stopped_nodes
            .choose(&mut self.rng)
            .into_iter()
            .copied()
            .collect();
        match self.rng.random_range(0..40) {
            0..4 => self.add_fault("kill", nodes),
            4..9 => self.add_fault("power_off", nodes),
            9..17 => self.add_fault("start", stopped_nodes),
            17..20 => self.add_fault("pause", nodes),
            20..24 => self.add_fault("resume", all_nodes),
            24..26 => self.add_fault("wipe", stopped_node),
            26 => self.add_fault("change_model", stopped_node),
            27 => self.add_fault("change_tokenizer", stopped_node),
            28..31 => self.add_fault("corrupt", nodes),
            31..34 => self.add_fault("partition", nodes),
            34..37 => self.add_event("fault", json!({"action": "heal"})),
            37..39 => {
                let loss = *[0.0, 0.05, 0.2].choose(&mut self.rng).expect("not empty");
                let fault = json!({
                    "action": "degrade",
                    "nodes": nodes,
                    "mbps": ([0.5, 2.0, 8.0].choose(&mut self.rng)),
                    "loss": loss,
                    "corruption": ([0.0, 0.05].choose(&mut self.rng)),
                });
                self.add_event("fault", fault);
            }
            _ => {
                self.add_fault("power_off", all_nodes.clone());
                self.time_s += self.rng.random_range(1.0..20.0);
                self.add_fault("start", all_nodes);
            }
        }
    }

    fn add_fault(&mut self, action: &str, nodes: Vec<usize>) {
        if action == "kill" || action == "power_off" {
            self.stopped_nodes.extend(&nodes);
        }
        if action == "start" {
            self.stopped_nodes.retain(|node| !nodes.contains(node));
        }
        if !nodes.is_empty() {
            self.add_event("fault", json!({"action": action, "nodes": nodes}));
        }
    }
}
