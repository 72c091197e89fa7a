//! Parses and validates the JSON Lines of a workload.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use kvmesh_clients::Recording;
use kvmesh_engine::stand_in::CONTEXT_TOKENS;
use serde::Deserialize;

use super::clients::{ClientRecord, ProfileRecord};
use super::text::{TOKEN_BYTES, generate_text};
use super::{
    EventKind, Fault, FaultAction, LinkFault, PromptEvent, Publication, RolloutEvent, Scenario,
    Topology, Workload, WorkloadEvent,
};

const MAX_NODE_COUNT: usize = 10_000;
/// The lab keeps a rollout's file in memory.
const MAX_FILE_MB: f64 = 4000.0;
/// One year, in either direction.
const MAX_TIME_S: f64 = 365.0 * 86_400.0;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Record {
    Scenario(Scenario),
    Text(TextRecord),
    Publish(PublishRecord),
    PublishClient(ProfileRecord),
    Rollout(RolloutEvent),
    Prompt(PromptRecord),
    Fault(FaultRecord),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TextRecord {
    id: String,
    tokens: usize,
    base: Option<String>,
    base_tokens: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PublishRecord {
    at_s: f64,
    node: usize,
    name: String,
    instructions: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PromptRecord {
    at_s: f64,
    node: usize,
    instructions: Vec<String>,
    #[serde(default)]
    private_tokens: usize,
    client: Option<ClientRecord>,
    user_tokens: usize,
    max_tokens: usize,
    conversation: Option<String>,
    tag: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultRecord {
    at_s: f64,
    action: String,
    nodes: Option<Vec<usize>>,
    mbps: Option<f64>,
    loss: Option<f64>,
    corruption: Option<f64>,
}

/// Every error names the 1-based line.
pub fn parse_workload(content: &[u8]) -> Result<Workload> {
    let mut parser: Option<Parser> = None;
    for (text, line) in content.split_inclusive(|&byte| byte == b'\n').zip(1..) {
        let result = parse_record(text).and_then(|record| match (&mut parser, record) {
            (Some(parser), record) => parser.add_record(line, record),
            (None, Record::Scenario(scenario)) => {
                parser = Some(Parser::new(scenario)?);
                Ok(())
            }
            (None, _) => bail!("the first record must have type `scenario`"),
        });
        result.with_context(|| format!("line {line}"))?;
    }
    let parser = parser.context("line 1: expected a `scenario` record, but the file is empty")?;
    Ok(parser.workload)
}

fn parse_record(text: &[u8]) -> Result<Record> {
    // serde_json counts lines within the record, which would contradict the file's line.
    serde_json::from_slice(text.trim_ascii_end())
        .map_err(|error| anyhow!(error.to_string().replace(" at line 1 column", " at column")))
}

struct Parser {
    workload: Workload,
    published_texts: BTreeMap<String, Arc<str>>,
    /// Thousands of prompts share one allocation per distinct system message.
    interned_texts: BTreeSet<Arc<str>>,
    client_requests: BTreeMap<ClientRecord, Arc<Recording>>,
    stopped_nodes: BTreeSet<usize>,
}

impl Parser {
    fn new(scenario: Scenario) -> Result<Self> {
        let [low_mbps, high_mbps] = scenario.link_mbps;
        check_range("nodes", scenario.node_count, 1, MAX_NODE_COUNT)?;
        check_range("link_mbps[0]", low_mbps, 0.001, high_mbps)?;
        if let Some(zone_size) = scenario.zone_size {
            ensure!(
                scenario.topology == Topology::Estate,
                "zone_nodes needs the topology `estate`"
            );
            check_range("zone_nodes", zone_size, 1, MAX_NODE_COUNT)?;
        }
        check_range("loss", scenario.loss, 0.0, 0.5)?;
        check_range("flash_mb", scenario.flash_mb, 0.0, 1e9)?;
        check_range("duration_s", scenario.duration_s, 0.001, MAX_TIME_S)?;
        Ok(Self {
            workload: Workload {
                scenario,
                events: Vec::new(),
                texts: BTreeMap::new(),
            },
            published_texts: BTreeMap::new(),
            interned_texts: BTreeSet::new(),
            client_requests: BTreeMap::new(),
            stopped_nodes: BTreeSet::new(),
        })
    }

    fn add_record(&mut self, line: usize, record: Record) -> Result<()> {
        let (at_s, kind) = match record {
            Record::Scenario(_) => bail!("only the first record may have type `scenario`"),
            Record::Text(record) => return self.add_text(record),
            Record::Publish(record) => (record.at_s, self.resolve_publication(record)?),
            Record::PublishClient(record) => {
                self.check_publisher(record.node)?;
                let at_s = record.at_s;
                (
                    at_s,
                    EventKind::PublishClient(record.resolve_texts(|id| self.get_text(id))?),
                )
            }
            Record::Rollout(record) => {
                self.check_publisher(record.node)?;
                check_range("size_mb", record.size_mb, 0.0, MAX_FILE_MB)?;
                check_range(
                    "airtime_percent",
                    record.airtime_percent.unwrap_or(1),
                    1,
                    100,
                )?;
                if let Some(load_time_s) = record.load_time_s {
                    check_range("load_time_s", load_time_s, 0.0, MAX_TIME_S)?;
                    ensure!(
                        record.at_s >= 0.0,
                        "a rollout with `load_time_s` cannot be in the history"
                    );
                }
                (record.at_s, EventKind::Rollout(record))
            }
            Record::Prompt(record) => (record.at_s, self.resolve_prompt(line, record)?),
            Record::Fault(record) => (record.at_s, self.resolve_fault(record)?),
        };
        let events = &mut self.workload.events;
        let previous_s = events.last().map_or(-MAX_TIME_S, |event| event.at_s);
        check_range("at_s", at_s, previous_s, MAX_TIME_S)?;
        events.push(WorkloadEvent { line, at_s, kind });
        Ok(())
    }

    fn add_text(&mut self, record: TextRecord) -> Result<()> {
        let TextRecord { id, tokens, .. } = &record;
        ensure!(
            !self.workload.texts.contains_key(id),
            "duplicate text id `{id}`"
        );
        check_range("tokens", *tokens, 0, CONTEXT_TOKENS)?;
        let mut text = self.generate_text(&format!("text:{id}"), *tokens);
        match (&record.base, record.base_tokens) {
            (None, None) => {}
            (Some(base_id), Some(base_tokens)) => {
                let base = self.get_text(base_id)?;
                check_range(
                    "base_tokens",
                    base_tokens,
                    0,
                    base.len().min(text.len()) / TOKEN_BYTES,
                )?;
                let base_bytes = base_tokens * TOKEN_BYTES;
                text.replace_range(..base_bytes, &base[..base_bytes]);
            }
            _ => bail!("`base` and `base_tokens` must be given together"),
        }
        self.workload.texts.insert(record.id, text);
        Ok(())
    }

    fn resolve_publication(&mut self, record: PublishRecord) -> Result<EventKind> {
        let PublishRecord { node, name, .. } = record;
        self.check_publisher(node)?;
        let text: Arc<str> = self.concatenate_texts(&record.instructions)?.into();
        ensure!(!text.is_empty(), "the `instructions` of `{name}` are empty");
        self.published_texts.insert(name.clone(), text.clone());
        Ok(EventKind::Publish(Publication { node, name, text }))
    }

    fn resolve_prompt(&mut self, line: usize, record: PromptRecord) -> Result<EventKind> {
        let node = record.node;
        self.check_node(node)?;
        check_range("private_tokens", record.private_tokens, 0, CONTEXT_TOKENS)?;
        check_range("user_tokens", record.user_tokens, 0, CONTEXT_TOKENS)?;
        check_range("max_tokens", record.max_tokens, 1, CONTEXT_TOKENS)?;
        let mut system_text = self.concatenate_texts(&record.instructions)?;
        let instruction_bytes = system_text.len();
        let template_name = self
            .published_texts
            .iter()
            .find(|(_, text)| ***text == system_text)
            .map(|(name, _)| name.clone());
        system_text += &self.generate_text(&format!("private:{node}"), record.private_tokens);
        ensure!(
            record.client.is_none() || (template_name.is_some() && record.private_tokens == 0),
            "`client` needs the `instructions` of a published template, and no `private_tokens`"
        );
        let client = record
            .client
            .map(|client| self.resolve_client(client))
            .transpose()?;
        let token_count = system_text.len() / TOKEN_BYTES + record.user_tokens + record.max_tokens;
        check_range(
            "the token count of prompt and answer",
            token_count,
            1,
            CONTEXT_TOKENS,
        )?;
        Ok(EventKind::Prompt(PromptEvent {
            node,
            system_text: self.intern_text(system_text),
            instruction_bytes,
            is_marked: instruction_bytes > 0 && template_name.is_none(),
            template_name,
            client,
            user_text: self.generate_text(&format!("user:{line}"), record.user_tokens),
            max_tokens: record.max_tokens,
            conversation: record.conversation,
            tag: record.tag,
        }))
    }

    fn resolve_client(&mut self, record: ClientRecord) -> Result<Arc<Recording>> {
        if !self.client_requests.contains_key(&record) {
            let request = record.resolve_texts(|id| self.get_text(id))?;
            self.client_requests
                .insert(record.clone(), Arc::new(request));
        }
        Ok(self.client_requests[&record].clone())
    }

    fn resolve_fault(&mut self, mut record: FaultRecord) -> Result<EventKind> {
        let name = record.action.as_str();
        let action = match name {
            "kill" => FaultAction::Kill,
            "power_off" => FaultAction::PowerOff,
            "start" => FaultAction::Start,
            "pause" => FaultAction::Pause,
            "resume" => FaultAction::Resume,
            "wipe" => FaultAction::Wipe,
            "corrupt" => FaultAction::Corrupt,
            "change_model" => FaultAction::ChangeModel,
            "change_tokenizer" => FaultAction::ChangeTokenizer,
            "partition" => FaultAction::Link(LinkFault::Partition),
            "heal" => FaultAction::Link(LinkFault::Heal),
            "degrade" => {
                let mbps = record.mbps.take().context("missing field `mbps`")?;
                let loss = record.loss.take().context("missing field `loss`")?;
                let corruption = record.corruption.take().unwrap_or(0.0);
                check_range("mbps", mbps, 0.001, 1e6)?;
                check_range("loss", loss, 0.0, 1.0)?;
                check_range("corruption", corruption, 0.0, 1.0)?;
                FaultAction::Link(LinkFault::Degrade {
                    mbps,
                    loss,
                    corruption,
                })
            }
            _ => bail!("unknown action `{name}`"),
        };
        ensure!(
            record.mbps.or(record.loss).or(record.corruption).is_none(),
            "action `{name}` takes no `mbps`, `loss` or `corruption`"
        );
        let nodes = match (action, record.nodes) {
            (FaultAction::Link(LinkFault::Heal), None) => Vec::new(),
            (FaultAction::Link(LinkFault::Heal), Some(_)) => {
                bail!("action `heal` takes no `nodes`")
            }
            (_, nodes) => nodes.context("missing field `nodes`")?,
        };
        for &node in &nodes {
            self.check_node(node)?;
            match action {
                FaultAction::Kill | FaultAction::PowerOff => {
                    self.stopped_nodes.insert(node);
                }
                FaultAction::Start => {
                    self.stopped_nodes.remove(&node);
                }
                FaultAction::Wipe | FaultAction::ChangeModel | FaultAction::ChangeTokenizer => {
                    ensure!(
                        self.stopped_nodes.contains(&node),
                        "action `{name}` needs a stopped node, but node {node} is running"
                    )
                }
                _ => {}
            }
        }
        Ok(EventKind::Fault(Fault { action, nodes }))
    }

    fn check_publisher(&self, node: usize) -> Result<()> {
        self.check_node(node)?;
        ensure!(
            !self.stopped_nodes.contains(&node),
            "cannot publish through stopped node {node}"
        );
        Ok(())
    }

    fn check_node(&self, node: usize) -> Result<()> {
        check_range("node", node, 0, self.workload.scenario.node_count - 1)
    }

    fn generate_text(&self, label: &str, token_count: usize) -> String {
        generate_text(self.workload.scenario.seed, label, token_count)
    }

    fn get_text(&self, id: &str) -> Result<&str> {
        let text = self.workload.texts.get(id).map(String::as_str);
        text.with_context(|| format!("unknown text id `{id}`"))
    }

    fn concatenate_texts(&self, ids: &[String]) -> Result<String> {
        let texts: Vec<_> = ids
            .iter()
            .map(|id| self.get_text(id))
            .collect::<Result<_>>()?;
        let token_count = texts.iter().map(|text| text.len() / TOKEN_BYTES).sum();
        check_range(
            "the token count of `instructions`",
            token_count,
            0,
            CONTEXT_TOKENS,
        )?;
        Ok(texts.concat())
    }

    fn intern_text(&mut self, text: String) -> Arc<str> {
        if let Some(interned) = self.interned_texts.get(text.as_str()) {
            return interned.clone();
        }
        let interned: Arc<str> = text.into();
        self.interned_texts.insert(interned.clone());
        interned
    }
}

fn check_range<T: PartialOrd + std::fmt::Display>(
    name: &str,
    value: T,
    minimum: T,
    maximum: T,
) -> Result<()> {
    ensure!(
        minimum <= value && value <= maximum,
        "{name} is {value}, expected {minimum} to {maximum}"
    );
    Ok(())
}
