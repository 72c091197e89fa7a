//! Pulls the text of a marked template from a box that has it. Datagram calls need no handshake,
//! which for 5 KB would double the traffic.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_core::template::{MAX_TEMPLATE_TEXT_BYTES, TemplateId, TemplateText, TemplateVersion};
use kvmesh_net::transport::{Datagram, MAX_DATAGRAM_BYTES, Priority, Service};
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::shared::Shared;
use crate::templates::Template;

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

impl Shared {
    pub fn find_text(&self, template_id: &TemplateId) -> Option<Arc<TemplateText>> {
        let find_advertised = || self.demand.rendezvous_table.lock().get_text(template_id);
        (self.library.get_text(template_id).or_else(find_advertised))
            .filter(|_| !self.library.is_withdrawn(template_id))
    }

    /// Resolves the template with its text from this box or from `source`, and keeps that text. The
    /// anchors differ while an edit of the base has reached only one of the two boxes.
    pub async fn obtain_template(
        &self,
        source: NodeId,
        version: TemplateVersion,
    ) -> Option<Arc<Template>> {
        let template = match (
            self.resolve_published(version.anchor),
            self.find_text(&version.id),
        ) {
            (Some(template), _) => template,
            (None, Some(text)) => self.resolve_template(text)?,
            (None, None) => {
                self.resolve_template(Arc::new(self.pull_text(source, version.id).await?))?
            }
        };
        (template.version == version).then_some(())?;
        (self.library).insert_text(version.id, &template.text, false, self.get_uptime_s());
        Some(template)
    }

    async fn pull_text(&self, source: NodeId, template_id: TemplateId) -> Option<TemplateText> {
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
