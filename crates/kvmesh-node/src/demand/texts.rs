//! Pulls the text of a marked template from a box that has it. Datagram calls need no handshake,
//! which for 5 KB would double the traffic.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use derive_new::new;
use kvmesh_core::codec::{decode, decode_versioned, encode, encode_versioned};
use kvmesh_core::compression::{compress, decompress};
use kvmesh_core::fetch::MAX_CONTACT_COUNT;
use kvmesh_core::identity::NodeId;
use kvmesh_core::memo::{memoize_bytes, try_memoize_bytes};
use kvmesh_core::template::{
    Advertisement, MAX_TEMPLATE_TEXT_BYTES, TemplateId, TemplateText, TemplateVersion,
};
use kvmesh_net::transport::{Datagram, Priority, SAFE_DATAGRAM_BYTES, Service};
use kvmesh_platform::lookup_scope::run_in_lookup;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::advertisements::Advertisements;
use super::pacing::Pacer;
use crate::environment::Environment;
use crate::templates::{Template, TemplateRegistry};

const FORMAT_VERSION: u8 = 1;
/// Leaves room for the other fields of a [`Message::Chunk`].
const CHUNK_BYTES: usize = SAFE_DATAGRAM_BYTES - 40;
/// The chunks that one request brings: most texts whole, and a small part of a link's queue.
const WINDOW_CHUNK_COUNT: u8 = 6;
/// Leaves room for the fields beside the suffix.
const MAX_ENCODED_TEXT_BYTES: usize = MAX_TEMPLATE_TEXT_BYTES + CHUNK_BYTES;
const NEIGHBOR_GUESS_COUNT: usize = 2;
const CHUNK_ATTEMPT_COUNT: u32 = 4;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(4);

/// Chunks are those of the encoded text after DEFLATE. The last is short; an unknown text is empty.
#[derive(Serialize, Deserialize)]
enum Message {
    /// The response is that chunk. The rest of its window precedes it, unacknowledged.
    Request {
        template_id: TemplateId,
        chunk_index: u8,
    },
    Chunk {
        template_id: TemplateId,
        chunk_index: u8,
        bytes: Bytes,
    },
}

/// The chunks that arrived ahead of their request, for each pull in progress.
type PushedChunks = BTreeMap<(NodeId, TemplateId), BTreeMap<u8, Bytes>>;

#[derive(new)]
pub struct TextExchange {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    advertisements: Arc<Advertisements>,
    pacer: Arc<Pacer>,
    #[new(default)]
    pushed_chunks: Mutex<PushedChunks>,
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
                let text = Arc::new(self.pull_text(source, version.id).await?);
                self.templates.resolve_in_background(text).await?
            }
        };
        (template.version == version).then_some(())?;
        (self.templates.library()).insert_text(version.id, &template.text, self.env.get_uptime_s());
        Some(template)
    }

    /// Tries a neighbor with a copy, then a near one that may be computing it, then the advertiser,
    /// which is several hops away.
    pub async fn obtain_advertised_template(
        &self,
        advertiser: NodeId,
        advertisement: &Advertisement,
    ) -> Option<Arc<Template>> {
        let (peers, neighbor_rates) = (self.env.peers.as_ref()?, self.env.list_neighbor_rates());
        let holder = {
            let summaries = peers.summaries.rank_summaries(&neighbor_rates);
            (advertisement.key_hashes.iter().rev())
                .find_map(|key_hash| summaries.find_first_holder(*key_hash))
        };
        let guess_count = if self.advertisements.is_flash_scarce() {
            0
        } else {
            NEIGHBOR_GUESS_COUNT
        };
        let near_neighbors = &neighbor_rates[..neighbor_rates.len() / 2];
        let guesses: Vec<_> = near_neighbors
            .sample(&mut *self.env.lock_rng(), guess_count)
            .copied()
            .collect();
        let sources: Vec<_> = holder
            .into_iter()
            .chain(guesses)
            .map(|(id, _)| id)
            .take(MAX_CONTACT_COUNT - 1)
            .chain([advertiser])
            .collect();
        let lookup_id = self.env.lock_rng().random();
        for source in sources {
            let request = self.obtain_template(source, advertisement.version);
            if let Some(template) = run_in_lookup(lookup_id, request).await {
                return Some(template);
            }
        }
        None
    }

    async fn pull_text(&self, source: NodeId, template_id: TemplateId) -> Option<TemplateText> {
        let peers = self
            .env
            .peers
            .as_ref()
            .filter(|_| source != self.env.local_id())?;
        let priority = if peers.neighbors.is_reachable(&source) {
            Priority::Background
        } else {
            Priority::DistantExpedited
        };
        let (pushed_chunks, pull_key) = (&self.pushed_chunks, (source, template_id));
        pushed_chunks.lock().entry(pull_key).or_default();
        let mut bytes = Vec::new();
        for chunk_index in 0..=(MAX_ENCODED_TEXT_BYTES / CHUNK_BYTES) as u8 {
            let mut chunk = (pushed_chunks.lock().get_mut(&pull_key))
                .and_then(|chunks| chunks.remove(&chunk_index));
            self.pacer
                .charge_packets(if chunk.is_some() { 1.0 } else { 2.0 });
            if chunk.is_none() {
                let request = encode_versioned(
                    FORMAT_VERSION,
                    &Message::Request {
                        template_id,
                        chunk_index,
                    },
                );
                chunk = (peers.mesh.transport())
                    .call_with_priority(
                        source,
                        Service::Texts,
                        &request,
                        CHUNK_ATTEMPT_COUNT,
                        CHUNK_TIMEOUT,
                        priority,
                    )
                    .await;
            }
            let chunk = chunk.unwrap_or_default();
            bytes.extend_from_slice(&chunk);
            if chunk.len() < CHUNK_BYTES {
                break;
            }
        }
        pushed_chunks.lock().remove(&pull_key);
        decompress_text(&bytes)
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
        // A text is requested in consecutive chunks, and often by several neighbors in a row.
        let mut last_text = (None, Vec::new());
        while let Some(Datagram {
            peer,
            payload,
            responder,
        }) = requests.recv().await
        {
            match (
                decode_versioned(FORMAT_VERSION, &payload),
                responder,
                &self.env.mesh,
            ) {
                (
                    Ok(Message::Request {
                        template_id,
                        chunk_index,
                    }),
                    Some(responder),
                    Some(mesh),
                ) => {
                    let library = self.templates.library();
                    let text = library.get_text(&template_id);
                    if text.is_some() && !library.may_send_text(&template_id) {
                        // The requester retransmits.
                        continue;
                    }
                    if text != last_text.0 {
                        let bytes = text.as_deref().map(compress_text).unwrap_or_default();
                        last_text = (text, bytes);
                    }
                    let mut chunks =
                        (last_text.1.chunks(CHUNK_BYTES).zip(0..u8::MAX)).skip(chunk_index.into());
                    let response = chunks.next().map_or(&[][..], |(bytes, _)| bytes);
                    // A request inside a window repairs a loss, and a congested channel needs the pacing of requests.
                    let pushes = chunk_index.is_multiple_of(WINDOW_CHUNK_COUNT)
                        && !mesh.transport().is_congested();
                    for (bytes, chunk_index) in chunks
                        .take(usize::from(WINDOW_CHUNK_COUNT - 1))
                        .filter(|_| pushes)
                    {
                        let chunk = Message::Chunk {
                            template_id,
                            chunk_index,
                            bytes: Bytes::copy_from_slice(bytes),
                        };
                        mesh.transport().send(
                            peer,
                            Service::Texts,
                            &encode_versioned(FORMAT_VERSION, &chunk),
                        );
                    }
                    responder.respond(response);
                }
                (
                    Ok(Message::Chunk {
                        template_id,
                        chunk_index,
                        bytes,
                    }),
                    ..,
                ) => {
                    if let Some(chunks) = self.pushed_chunks.lock().get_mut(&(peer, template_id)) {
                        chunks.insert(chunk_index, bytes);
                    }
                }
                _ => {}
            }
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
