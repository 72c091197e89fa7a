//! Pulls the text of a marked template from a box that has it. Datagram calls need no handshake,
//! which for 5 KB would double the traffic.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_core::template::{MAX_TEMPLATE_TEXT_BYTES, TemplateId, TemplateText};
use kvmesh_net::transport::{Datagram, MAX_DATAGRAM_BYTES, Priority, Service};
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::shared::Shared;

const RECENT_TEXT_COUNT: usize = 48;
/// Spans the daily cycle of use. A box that lacks a text pulls it from the template's advertiser.
const RECENT_TEXT_LIFETIME: Duration = Duration::from_secs(2 * 86_400);
const COMPRESSION_LEVEL: u8 = 6;
/// Leaves room for the fields beside the suffix.
const MAX_ENCODED_TEXT_BYTES: usize = MAX_TEMPLATE_TEXT_BYTES + MAX_DATAGRAM_BYTES;
const CHUNK_ATTEMPT_COUNT: u32 = 4;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(4);

/// The response is that chunk of the encoded text after DEFLATE. The last chunk is short; an unknown
/// text is empty.
#[derive(Serialize, Deserialize)]
enum Request {
    V1 {
        template_id: TemplateId,
        chunk_index: u8,
    },
}

/// The marked texts that this box used or copied last, with the time of that, oldest first.
#[derive(Default)]
pub struct RecentTexts(VecDeque<(TemplateId, TemplateText, Instant)>);

impl Shared {
    pub fn remember_text(&self, text: TemplateText) -> TemplateId {
        let template_id = text.derive_id(&self.key_space.fingerprint);
        let texts = &mut self.demand.recent_texts.lock().0;
        texts.retain(|(other_id, ..)| *other_id != template_id);
        if text.suffix.len() <= MAX_TEMPLATE_TEXT_BYTES {
            texts.push_back((template_id, text, Instant::now()));
        }
        if texts.len() > RECENT_TEXT_COUNT {
            texts.pop_front();
        }
        template_id
    }

    pub fn remove_expired_texts(&self) {
        let texts = &mut self.demand.recent_texts.lock().0;
        texts.retain(|(.., use_time)| use_time.elapsed() < RECENT_TEXT_LIFETIME);
    }

    pub fn find_text(&self, template_id: &TemplateId) -> Option<TemplateText> {
        let recent_text = self
            .demand
            .recent_texts
            .lock()
            .0
            .iter()
            .find(|(other_id, ..)| other_id == template_id)
            .map(|(_, text, _)| text.clone());
        recent_text.or_else(|| self.demand.rendezvous_table.lock().get_text(template_id))
    }

    /// Returns the text from memory or from `source`, checked against `template_id`.
    pub async fn obtain_text(
        &self,
        source: NodeId,
        template_id: TemplateId,
    ) -> Option<TemplateText> {
        if let Some(text) = self.find_text(&template_id) {
            return Some(text);
        }
        let peers = self.peers.as_ref().filter(|_| source != self.local_id())?;
        let priority = if peers.neighbors.is_reachable(&source) {
            Priority::Background
        } else {
            Priority::DistantExpedited
        };
        let mut bytes = Vec::new();
        for chunk_index in 0..=(MAX_TEMPLATE_TEXT_BYTES / MAX_DATAGRAM_BYTES + 1) as u8 {
            let request = encode(&Request::V1 {
                template_id,
                chunk_index,
            });
            let chunk = (peers.mesh.transport())
                .call_with_priority(
                    source,
                    Service::Texts,
                    &request,
                    CHUNK_ATTEMPT_COUNT,
                    CHUNK_TIMEOUT,
                    priority,
                )
                .await?;
            bytes.extend_from_slice(&chunk);
            if chunk.len() < MAX_DATAGRAM_BYTES {
                break;
            }
        }
        decompress_text(&bytes)
            .filter(|text| text.derive_id(&self.key_space.fingerprint) == template_id)
    }
}

fn compress_text(text: &TemplateText) -> Vec<u8> {
    compress_to_vec(&encode(text), COMPRESSION_LEVEL)
}

fn decompress_text(bytes: &[u8]) -> Option<TemplateText> {
    decode(&decompress_to_vec_with_limit(bytes, MAX_ENCODED_TEXT_BYTES).ok()?).ok()
}

pub async fn run_text_server(shared: Arc<Shared>, mut requests: mpsc::Receiver<Datagram>) {
    while let Some(Datagram {
        payload, responder, ..
    }) = requests.recv().await
    {
        if let (
            Ok(Request::V1 {
                template_id,
                chunk_index,
            }),
            Some(responder),
        ) = (decode(&payload), responder)
        {
            let bytes = shared
                .find_text(&template_id)
                .map(|text| compress_text(&text))
                .unwrap_or_default();
            responder.respond(
                bytes
                    .chunks(MAX_DATAGRAM_BYTES)
                    .nth(chunk_index.into())
                    .unwrap_or_default(),
            );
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
    assert!(compressed.len() < MAX_DATAGRAM_BYTES);
    assert_eq!(decompress_text(&compressed), Some(longest_text));
    let too_long = compress_text(&create_text(MAX_ENCODED_TEXT_BYTES));
    assert_eq!(decompress_text(&too_long), None);
}
