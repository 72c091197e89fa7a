//! Days of use with a morning peak, template churn and faults. A day begins at 04:00.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::{DAY_S, count_stable_nodes};
use crate::fuzz::{Action, CaseWriter, Edit};

const HOUR_S: f64 = 3600.0;
const PEAK_START_S: f64 = 3.0 * HOUR_S;
/// Of the marked templates, which are replaced by new ones.
const DAILY_CHURN_SHARE: f64 = 0.15;
const FAULT_DURATION_S: f64 = 600.0;

/// The mean is that of the reference workloads: 1,500 prompts an hour on 600 nodes.
fn get_prompts_per_node(hour: u32) -> f64 {
    match hour {
        3..5 => 7.5,
        13..16 => 4.0,
        5..19 => 2.5,
        _ => 0.7,
    }
}

pub fn generate_soak_case(seed: u64, node_count: usize, day_count: u32) -> String {
    let mut generator = Generator {
        rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        writer: CaseWriter::default(),
        node_count,
        text_count: 0,
        house_id: String::new(),
        templates: Vec::new(),
    };
    generator.house_id = generator.add_text(1200);
    generator.add_house_publication(0.0);
    generator.templates = (0..node_count.div_ceil(3))
        .map(|_| generator.add_template())
        .collect();
    for day in 0..day_count {
        generator.add_day(f64::from(day) * DAY_S);
    }
    generator.writer.finish(json!({
        "name": format!("soak-{seed}"),
        "nodes": node_count,
        "topology": "building",
        "link_mbps": [2, 8],
        "loss": 0.02,
        "flash_mb": 48,
        // The last day's sample precedes the end.
        "duration_s": f64::from(day_count) * DAY_S + 1.0,
        "seed": seed,
    }))
}

#[derive(Clone)]
struct Template {
    text_id: String,
    extends_house: bool,
}

struct Generator {
    rng: Xoshiro256PlusPlus,
    writer: CaseWriter,
    node_count: usize,
    text_count: usize,
    /// The text of the published template.
    house_id: String,
    /// In order of popularity.
    templates: Vec<Template>,
}

impl Generator {
    fn add_text(&mut self, tokens: usize) -> String {
        self.text_count += 1;
        let id = format!("t{}", self.text_count);
        self.writer.add_text(json!({"id": id, "tokens": tokens}));
        id
    }

    fn add_template(&mut self) -> Template {
        let tokens = self.rng.random_range(200..1400);
        Template {
            text_id: self.add_text(tokens),
            extends_house: self.rng.random(),
        }
    }

    fn add_house_publication(&mut self, at_s: f64) {
        let record = json!({"node": 0, "name": "house", "instructions": [self.house_id]});
        self.writer.add_event(at_s, "publish", record);
    }

    fn add_day(&mut self, start_s: f64) {
        for index in 0..self.templates.len() {
            if self.rng.random_bool(DAILY_CHURN_SHARE) {
                self.templates[index] = self.add_template();
            }
        }
        for hour in 0..24 {
            let hour_start_s = start_s + f64::from(hour) * HOUR_S;
            if hour == 9 {
                self.house_id = self.add_text(1200);
                let edit = Edit::Stage(self.house_id.clone());
                let action = Action::Edit {
                    node: 0,
                    name: "house".into(),
                    edit,
                };
                self.writer.add_injection(hour_start_s - HOUR_S, action);
                self.add_house_publication(hour_start_s);
            }
            for _ in 0..(get_prompts_per_node(hour) * self.node_count as f64).round() as usize {
                let at_s = hour_start_s + self.rng.random_range(1.0..HOUR_S - 60.0);
                let instructions = self.choose_instructions();
                self.add_prompt(at_s, instructions);
            }
        }
        let stampede_id = self.add_text(1200);
        for _ in 0..self.node_count / 3 {
            let at_s = start_s + 14.0 * HOUR_S + self.rng.random_range(0.0..60.0);
            self.add_prompt(at_s, vec![stampede_id.clone()]);
        }
        self.add_faults(start_s + PEAK_START_S + 0.5 * HOUR_S);
    }

    fn choose_instructions(&mut self) -> Vec<String> {
        match self.rng.random_range(0..100) {
            0..55 => vec![self.house_id.clone()],
            55..95 => {
                // A log-uniform rank approximates Zipf's law.
                let rank = (self.templates.len() as f64 + 1.0).powf(self.rng.random());
                let template = &self.templates[rank as usize - 1];
                let house_id = template.extends_house.then(|| self.house_id.clone());
                house_id
                    .into_iter()
                    .chain([template.text_id.clone()])
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    fn add_prompt(&mut self, at_s: f64, instructions: Vec<String>) {
        let node = self.rng.random_range(0..self.node_count);
        let mut prompt = json!({
            "node": node,
            "instructions": instructions,
            "private_tokens": if node % 4 == 0 { 300 } else { 0 },
            "user_tokens": self.rng.random_range(3..60),
            "max_tokens": self.rng.random_range(4..40),
        });
        if self.rng.random_bool(0.1) {
            prompt["conversation"] = format!("{node}-{at_s}").into();
            self.writer.add_event(at_s + 30.0, "prompt", prompt.clone());
        }
        self.writer.add_event(at_s, "prompt", prompt);
    }

    fn add_fault(&mut self, at_s: f64, action: &str, nodes: &[usize]) {
        let record: Value = json!({"action": action, "nodes": nodes});
        self.writer.add_event(at_s, "fault", record);
    }

    /// A fifth of the nodes stop. The stable nodes have only the faults that keep their process.
    fn add_faults(&mut self, start_s: f64) {
        let end_s = start_s + FAULT_DURATION_S;
        let mut stopped_nodes: Vec<usize> =
            (count_stable_nodes(self.node_count)..self.node_count).collect();
        stopped_nodes.shuffle(&mut self.rng);
        stopped_nodes.truncate(self.node_count.div_ceil(5));
        for &node in &stopped_nodes {
            let action = ["kill", "power_off"]
                .choose(&mut self.rng)
                .expect("not empty");
            let at_s = start_s + self.rng.random_range(0.0..60.0);
            self.add_fault(at_s, action, &[node]);
        }
        self.add_fault(end_s - 60.0, "wipe", &stopped_nodes[..1]);
        self.add_fault(end_s, "start", &stopped_nodes);

        let mut nodes: Vec<usize> = (0..self.node_count).collect();
        nodes.shuffle(&mut self.rng);
        self.add_fault(start_s, "corrupt", &nodes[..1]);
        self.add_fault(start_s, "pause", &nodes[1..2]);
        self.add_fault(end_s, "resume", &nodes[1..2]);
        for (at_s, write_error_share) in [(start_s, 0.3), (start_s + HOUR_S, 0.0)] {
            let faults = Action::DiskFaults {
                node: nodes[2],
                latency_ms: 5,
                read_error_share: 0.0,
                write_error_share,
                capacity_bytes: None,
            };
            self.writer.add_injection(at_s, faults);
        }
        self.add_fault(
            end_s + FAULT_DURATION_S,
            "partition",
            &nodes[..self.node_count.div_ceil(5)],
        );
        (self.writer).add_event(
            end_s + 2.0 * FAULT_DURATION_S,
            "fault",
            json!({"action": "heal"}),
        );
    }
}
