//! Pulls the text of a marked template from a box that has it. Datagram calls need no handshake,
//! which for 5 KB would double the traffic.
//!
//! An advertised text spreads along the tree that brought its advertisement: a box that lacks it pulls
//! it from its own upstream peer, so it crosses each link once. See journal/airtime-budget.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use derive_new::new;
use kvmesh_core::budget::{Budget, BudgetLimit};
use kvmesh_core::codec::{decode, decode_versioned, encode, encode_versioned};
use kvmesh_core::compression::{compress, decompress};
use kvmesh_core::fetch::MAX_CONTACT_COUNT;
use kvmesh_core::identity::NodeId;
use kvmesh_core::memo::{memoize_bytes, try_memoize_bytes};
use kvmesh_core::path::Position;
use kvmesh_core::template::{
    Advertisement, MAX_TEMPLATE_TEXT_BYTES, TemplateId, TemplateText, TemplateVersion,
};
use kvmesh_net::transport::{Datagram, Priority, SAFE_DATAGRAM_BYTES, Service};
use kvmesh_platform::LockMap;
use kvmesh_platform::lookup_scope::run_in_lookup;
use parking_lot::Mutex;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};

use super::advertisements::Advertisements;
use super::pacing::{MAX_SHARING_MEMBER_COUNT, Pacer};
use super::text_recipients::TextRecipients;
use super::text_sources::TextSources;
use crate::background::task_set::TaskSet;
use crate::environment::Environment;
use crate::templates::{Template, TemplateRegistry};

const FORMAT_VERSION: u8 = 3;
/// Leaves room for the other fields of a [`Message::Chunk`].
const CHUNK_BYTES: usize = SAFE_DATAGRAM_BYTES - 40;
/// The chunks that one request brings: most texts whole, and a small part of a link's queue.
const WINDOW_CHUNK_COUNT: u8 = 6;
/// Leaves room for the fields beside the suffix.
const MAX_ENCODED_TEXT_BYTES: usize = MAX_TEMPLATE_TEXT_BYTES + CHUNK_BYTES;
const CHUNK_ATTEMPT_COUNT: u32 = 4;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a box waits for the text that its upstream peer is pulling, and how often.
const RELAY_TIMEOUT: Duration = Duration::from_secs(8);
const RELAY_WAIT_COUNT: u32 = 3;
/// Between the first and the last pushed chunk of a window.
const WINDOW_TIMEOUT: Duration = Duration::from_millis(300);
/// In bytes of text. Bounds the traffic and the memory that other boxes' requests can cause.
const RELAY_LIMIT: BudgetLimit = BudgetLimit {
    burst: 4e6,
    refill_per_s: 500.0,
};
/// Above the number of a box's children in the tree.
const MAX_WAITING_PEER_COUNT: usize = 32;

/// Chunks are those of the encoded text after DEFLATE. The last is short; an unknown text is empty.
#[derive(Serialize, Deserialize)]
enum Message {
    /// The rest of the chunk's window precedes the [`Response`], unacknowledged.
    Request {
        template_id: TemplateId,
        chunk_index: u8,
        mode: PullMode,
    },
    Chunk {
        template_id: TemplateId,
        chunk_index: u8,
        bytes: Bytes,
    },
}

/// What the source may do other than sending its own copy.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum PullMode {
    Direct,
    /// It may pull the text first.
    Relayed,
    /// It may name a box that is nearer to the requester's position.
    Redirectable(Position),
}

#[derive(Serialize, Deserialize)]
enum Response {
    Chunk(Bytes),
    /// The source is pulling the text, and will push its first window. Most arrive before a
    /// retransmission, so the first attempt gets no response.
    Pending,
    Redirection(NodeId),
}

/// The chunks that arrived ahead of their request, by index.
type PushedChunks = watch::Sender<BTreeMap<u8, Bytes>>;

enum PullError {
    Unavailable,
    /// The peer was still pulling the text itself.
    Pending,
    Redirected(NodeId),
}

#[derive(new)]
pub struct TextExchange {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    advertisements: Arc<Advertisements>,
    pacer: Arc<Pacer>,
    #[new(default)]
    pulls: Mutex<BTreeMap<(NodeId, TemplateId), PushedChunks>>,
    /// The peers that wait for each of `relays`.
    #[new(default)]
    waiting_peers: Mutex<BTreeMap<TemplateId, BTreeSet<NodeId>>>,
    #[new(default)]
    relays: TaskSet<TemplateId>,
    #[new(default)]
    relay_budget: Mutex<Budget>,
    #[new(default)]
    pull_locks: LockMap<TemplateId>,
    #[new(default)]
    recipients: Mutex<TextRecipients>,
    #[new(default)]
    sources: Mutex<TextSources>,
    /// A text is requested in consecutive chunks, and often by several peers in a row.
    #[new(default)]
    last_text: Mutex<Option<(Arc<TemplateText>, Bytes)>>,
}

impl TextExchange {
    /// Resolves the template with its text from this box or from `source`, and keeps that text. The
    /// anchors differ while an edit of the base has reached only one of the two boxes.
    pub async fn obtain_template(
        &self,
        source: NodeId,
        version: TemplateVersion,
    ) -> Option<Arc<Template>> {
        let template = match (
            self.templates.resolve_published(version.anchor),
            self.templates.library().get_text(&version.id),
        ) {
            (Some(template), _) => template,
            (None, Some(text)) => self.templates.resolve_in_background(text).await?,
            (None, None) => {
                let pull = self.pull_text(source, version.id, PullMode::Direct);
                let text = Arc::new(pull.await.ok()?);
                self.templates.resolve_in_background(text).await?
            }
        };
        (template.version == version).then_some(())?;
        (self.templates.library()).insert_text(version.id, &template.text, self.env.get_uptime_s());
        Some(template)
    }

    /// Without `uses_upstream`, a text that no neighbor holds comes from its advertiser.
    pub async fn obtain_advertised_template(
        &self,
        advertisement: &Advertisement,
        uses_upstream: bool,
    ) -> Option<Arc<Template>> {
        let version = advertisement.version;
        if self.templates.resolve_published(version.anchor).is_none() {
            self.obtain_advertised_text(version.id, uses_upstream).await;
        }
        self.obtain_template(self.env.local_id(), version).await
    }

    /// Stores the text in the library, and passes it on to the peers that wait for it.
    async fn obtain_advertised_text(&self, template_id: TemplateId, uses_upstream: bool) {
        let _lock = self.pull_locks.lock_key(template_id).await;
        let library = self.templates.library();
        if library.get_text(&template_id).is_none() {
            let lookup_id = self.env.lock_rng().random();
            let pull = self.pull_advertised_text(template_id, uses_upstream);
            if let Some(text) = run_in_lookup(lookup_id, pull).await {
                library.insert_text(template_id, &Arc::new(text), self.env.get_uptime_s());
            }
        }
        let peers = self.waiting_peers.lock().remove(&template_id);
        if let Some(text) = library.get_text(&template_id)
            && library.may_send_text(&template_id)
        {
            for peer in peers.into_iter().flatten() {
                let bytes = self.push_window(peer, template_id, &text, 0);
                self.push_chunk(peer, template_id, 0, bytes);
            }
        }
    }

    /// Tries a neighbor with a copy and the upstream peer, and then the advertiser, which is several
    /// hops away.
    async fn pull_advertised_text(
        &self,
        template_id: TemplateId,
        uses_upstream: bool,
    ) -> Option<TemplateText> {
        let (advertiser, advertisement) =
            self.advertisements.get_index().find_by_id(template_id)?;
        let (peers, mut neighbor_rates) =
            (self.env.peers.as_ref()?, self.env.list_neighbor_rates());
        (self.sources.lock()).rank_neighbors(&mut neighbor_rates, self.env.get_uptime_s());
        let holder = {
            let summaries = peers.summaries.rank_summaries(&neighbor_rates);
            (advertisement.key_hashes.last()).and_then(|hash| summaries.find_first_holder(*hash))
        };
        // If few boxes need the text, relays save airtime but add packets, which a small mesh lacks
        // while many templates are new.
        let is_flash_scarce = self.advertisements.is_flash_scarce();
        let needs_relays = !is_flash_scarce
            || self.env.count_members() > MAX_SHARING_MEMBER_COUNT
            || peers.mesh.are_advertisements_rare();
        let upstream_peer =
            (self.select_upstream_peer(advertiser)).filter(|_| uses_upstream && needs_relays);
        let mut sources = Vec::from_iter(holder.map(|(id, _)| id));
        sources.extend(upstream_peer.filter(|id| !sources.contains(id)));
        // With flash for everything, the upstream peer needs the text anyway.
        if !is_flash_scarce {
            sources.sort_by_key(|id| {
                let rank = neighbor_rates.iter().position(|(other, _)| other == id);
                rank.unwrap_or(usize::MAX)
            });
        }
        sources.extend(Some(advertiser).filter(|id| !sources.contains(id)));
        let mut index = 0;
        while let Some(&source) = sources.get(index) {
            index += 1;
            let mode = if Some(source) == upstream_peer {
                PullMode::Relayed
            } else if source == advertiser && sources.len() < MAX_CONTACT_COUNT {
                PullMode::Redirectable(peers.neighbors.get_position())
            } else {
                PullMode::Direct
            };
            let may_redirect = matches!(mode, PullMode::Redirectable(_));
            let started_at = Instant::now();
            let result = self.pull_text(source, template_id, mode).await;
            // Any other source may first have to pull the text itself.
            if holder.is_some_and(|(id, _)| id == source) {
                self.record_pull(source, result.as_ref().ok(), started_at.elapsed());
            }
            match result {
                Ok(text) if text.derive_id(&self.env.key_space.fingerprint) == template_id => {
                    return Some(text);
                }
                // Every box of the subtree would otherwise turn to the advertiser.
                Err(PullError::Pending) => return None,
                Err(PullError::Redirected(peer)) if may_redirect => sources.extend([peer, source]),
                Ok(_) | Err(PullError::Unavailable | PullError::Redirected(_)) => {}
            }
        }
        None
    }

    fn record_pull(&self, source: NodeId, text: Option<&TemplateText>, duration: Duration) {
        let rate = text.map_or(0.0, |text| {
            // A short text still takes the round trip of a chunk.
            let size_bytes = text.suffix.len().max(CHUNK_BYTES) as f64;
            (self.env).convert_to_tokens(size_bytes / duration.as_secs_f64())
        });
        (self.sources.lock()).record_pull(source, rate, self.env.get_uptime_s());
    }

    /// In a mesh without a tree, descending IDs form a forest.
    fn select_upstream_peer(&self, advertiser: NodeId) -> Option<NodeId> {
        let peers = self.env.peers.as_ref()?;
        if !peers.mesh.floods_advertisements() {
            return peers.mesh.get_upstream_peer();
        }
        let neighbor_ids = self.env.list_neighbor_rates().into_iter().map(|(id, _)| id);
        let mut neighbor_ids = neighbor_ids.filter(|_| !peers.neighbors.is_reachable(&advertiser));
        neighbor_ids.find(|id| *id < self.env.local_id())
    }

    async fn pull_text(
        &self,
        source: NodeId,
        template_id: TemplateId,
        mut mode: PullMode,
    ) -> Result<TemplateText, PullError> {
        if source == self.env.local_id() {
            return Err(PullError::Unavailable);
        }
        let pull_key = (source, template_id);
        let mut pushed_chunks = self.pulls.lock().entry(pull_key).or_default().subscribe();
        let (mut bytes, mut chunk_index, mut wait_count) = (Vec::new(), 0, 0);
        let result = loop {
            let packet_count = 2 - usize::from(pushed_chunks.borrow().contains_key(&chunk_index));
            let request = Message::Request {
                template_id,
                chunk_index,
                mode: mode.clone(),
            };
            let response = tokio::select! {
                biased;
                Ok(chunks) = pushed_chunks.wait_for(|chunks| chunks.contains_key(&chunk_index)) => {
                    Response::Chunk(chunks[&chunk_index].clone())
                }
                response = self.request_chunk(source, &request) => {
                    response.unwrap_or(Response::Chunk(Bytes::new()))
                }
            };
            let size_bytes = match &response {
                Response::Chunk(chunk) => chunk.len(),
                _ => 0,
            };
            (self.pacer).charge_exchange(&source, packet_count, size_bytes);
            let chunk = match response {
                Response::Chunk(chunk) => chunk,
                Response::Redirection(peer) => break Err(PullError::Redirected(peer)),
                Response::Pending if mode != PullMode::Relayed => {
                    break Err(PullError::Unavailable);
                }
                Response::Pending if wait_count == RELAY_WAIT_COUNT => {
                    break Err(PullError::Pending);
                }
                Response::Pending => {
                    wait_count += 1;
                    let first_push = pushed_chunks.wait_for(|chunks| !chunks.is_empty());
                    drop(timeout(RELAY_TIMEOUT, first_push).await);
                    let last_push = pushed_chunks.wait_for(|chunks| chunks.contains_key(&0));
                    drop(timeout(WINDOW_TIMEOUT, last_push).await);
                    continue;
                }
            };
            mode = PullMode::Direct;
            bytes.extend_from_slice(&chunk);
            chunk_index += 1;
            if chunk.len() < CHUNK_BYTES || bytes.len() > MAX_ENCODED_TEXT_BYTES {
                break decompress_text(&bytes).ok_or(PullError::Unavailable);
            }
        };
        self.pulls.lock().remove(&pull_key);
        result
    }

    async fn request_chunk(&self, source: NodeId, request: &Message) -> Option<Response> {
        let peers = self.env.peers.as_ref()?;
        let priority = if peers.neighbors.is_reachable(&source) {
            Priority::Background
        } else {
            Priority::DistantExpedited
        };
        let response = (peers.mesh.transport())
            .call_with_priority(
                source,
                Service::Texts,
                &encode_versioned(FORMAT_VERSION, request),
                CHUNK_ATTEMPT_COUNT,
                CHUNK_TIMEOUT,
                priority,
            )
            .await?;
        decode(&response).ok()
    }
}

fn compress_text(text: &TemplateText) -> Vec<u8> {
    let bytes = encode(text);
    memoize_bytes("deflate text", &bytes, || compress(&bytes, &[]))
}

fn decompress_text(bytes: &[u8]) -> Option<TemplateText> {
    let decompress = || decompress(bytes, &[], MAX_ENCODED_TEXT_BYTES);
    decode(&try_memoize_bytes("inflate text", bytes, decompress)?).ok()
}

impl TextExchange {
    pub async fn run_text_server(self: Arc<Self>, mut requests: mpsc::Receiver<Datagram>) {
        while let Some(Datagram {
            peer,
            payload,
            responder,
        }) = requests.recv().await
        {
            match (decode_versioned(FORMAT_VERSION, &payload), responder) {
                (
                    Ok(Message::Request {
                        template_id,
                        chunk_index,
                        mode,
                    }),
                    Some(responder),
                ) => {
                    let library = self.templates.library();
                    let response = match library.get_text(&template_id) {
                        // The requester retransmits.
                        Some(_) if !library.may_send_text(&template_id) => continue,
                        Some(text) => match self.find_nearer_recipient(peer, template_id, mode) {
                            Some(recipient) => Response::Redirection(recipient),
                            None => Response::Chunk(self.push_window(
                                peer,
                                template_id,
                                &text,
                                chunk_index,
                            )),
                        },
                        None if mode == PullMode::Relayed && self.start_relay(template_id) => {
                            let mut waiting_peers = self.waiting_peers.lock();
                            let peers = waiting_peers.entry(template_id).or_default();
                            if peers.len() < MAX_WAITING_PEER_COUNT && peers.insert(peer) {
                                continue;
                            }
                            Response::Pending
                        }
                        None => Response::Chunk(Bytes::new()),
                    };
                    responder.respond(&encode(&response));
                }
                (
                    Ok(Message::Chunk {
                        template_id,
                        chunk_index,
                        bytes,
                    }),
                    _,
                ) => {
                    if let Some(chunks) = self.pulls.lock().get(&(peer, template_id)) {
                        chunks.send_modify(|chunks| drop(chunks.insert(chunk_index, bytes)));
                    }
                }
                _ => {}
            }
        }
    }

    fn find_nearer_recipient(
        &self,
        peer: NodeId,
        template_id: TemplateId,
        mode: PullMode,
    ) -> Option<NodeId> {
        let PullMode::Redirectable(position) = mode else {
            return None;
        };
        let own_position = self.env.peers.as_ref()?.neighbors.get_position();
        let now_s = self.env.get_uptime_s();
        (self.recipients.lock()).redirect_request(
            template_id,
            (peer, position),
            &own_position,
            now_s,
        )
    }

    /// Pulls an advertised text for another box. Returns `false` if that must ask elsewhere.
    fn start_relay(self: &Arc<Self>, template_id: TemplateId) -> bool {
        let advertisement = self.advertisements.get_index().find_by_id(template_id);
        let this = self.clone();
        let relay = async move {
            this.obtain_advertised_text(template_id, true).await;
            let text = this.templates.library().get_text(&template_id);
            let size_bytes = text.map_or(0, |text| text.suffix.len()).max(CHUNK_BYTES);
            (this.relay_budget.lock()).spend(
                RELAY_LIMIT,
                size_bytes as f64,
                this.env.get_uptime_s(),
            );
        };
        self.relays.list_keys().contains(&template_id)
            || (advertisement.is_some()
                && !self.templates.library().is_withdrawn(&template_id)
                && !(self.relay_budget.lock()).is_exhausted(RELAY_LIMIT, self.env.get_uptime_s())
                && self.relays.spawn(&self.env.platform, template_id, relay))
    }

    /// Returns the chunk at `first_index`, and pushes the later ones of its window.
    fn push_window(
        &self,
        peer: NodeId,
        template_id: TemplateId,
        text: &Arc<TemplateText>,
        first_index: u8,
    ) -> Bytes {
        let compressed = {
            let mut last_text = self.last_text.lock();
            last_text.take_if(|(other, _)| other != text);
            let entry = last_text.get_or_insert_with(|| (text.clone(), compress_text(text).into()));
            entry.1.clone()
        };
        let mut chunks = (compressed.chunks(CHUNK_BYTES).zip(0..u8::MAX))
            .skip(first_index.into())
            .map(|(bytes, index)| (compressed.slice_ref(bytes), index));
        let first_chunk = chunks.next().unwrap_or_default().0;
        // A request inside a window repairs a loss, and a congested channel needs the pacing of requests.
        if first_index.is_multiple_of(WINDOW_CHUNK_COUNT)
            && (self.env.mesh.iter()).all(|mesh| !mesh.transport().is_congested())
        {
            for (bytes, index) in chunks.take(usize::from(WINDOW_CHUNK_COUNT - 1)) {
                self.push_chunk(peer, template_id, index, bytes);
            }
        }
        first_chunk
    }

    fn push_chunk(&self, peer: NodeId, template_id: TemplateId, chunk_index: u8, bytes: Bytes) {
        let chunk = Message::Chunk {
            template_id,
            chunk_index,
            bytes,
        };
        if let Some(mesh) = &self.env.mesh {
            let payload = encode_versioned(FORMAT_VERSION, &chunk);
            mesh.transport().send(peer, Service::Texts, &payload);
        }
    }
}

#[test]
fn decompression_accepts_the_longest_text_and_refuses_a_longer_one() {
    let create_text = |length| TemplateText {
        base_name: Some("house".to_owned()),
        suffix: "a".repeat(length),
    };
    let longest_text = create_text(MAX_TEMPLATE_TEXT_BYTES);
    let compressed = compress_text(&longest_text);
    assert!(compressed.len() < CHUNK_BYTES);
    assert_eq!(decompress_text(&compressed), Some(longest_text));
    let too_long = compress_text(&create_text(MAX_ENCODED_TEXT_BYTES));
    assert_eq!(decompress_text(&too_long), None);
}
