//! One request to one holder, and the verification of what it sends.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::attestation::{Certificate, MAX_CERTIFICATE_BYTES};
use kvmesh_core::block::{
    BlockError, MAX_HEADER_BYTES, VerifiedBlock, VerifiedHeader, VerifiedSlice, count_slices,
    get_slice_range,
};
use kvmesh_core::codec::{DecodeError, decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, Scope};
use kvmesh_core::trace::LookupId;
use kvmesh_net::neighbors::LinkState;
use kvmesh_net::transport::{Service, Stream, TransportError};
use kvmesh_platform::Deferral;
use rand::RngExt;

use super::messages::{Request, Response, STALL_TIMEOUT, SliceRange};
use crate::environment::{Environment, Peers};

#[derive(Debug, thiserror::Error)]
pub enum DownloadError {
    #[error("the holder is busy")]
    Busy { other_holder: Option<NodeId> },
    #[error("the holder lacks the block")]
    Missing,
    #[error("the stream ended early")]
    Truncated,
    #[error("the path is too slow")]
    Slow,
    #[error("the link check found it {0:?}")]
    Unusable(LinkState),
    #[error("cannot connect: {0}")]
    Unreachable(TransportError),
    #[error("the block lacks two valid signatures, or is implausibly large")]
    Untrusted,

    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Block(#[from] BlockError),
}

/// For each requested block, call `read_header` and then `read_slice` from its last slice down.
/// Dropping a download cancels it.
pub struct Download<'a> {
    env: &'a Environment,
    stream: Stream,
    /// The last one that the holder sent.
    pub certificate: Option<Arc<Certificate>>,
    /// Of all slices so far.
    pub received_bytes: usize,
    _deferral: Deferral,
}

impl<'a> Download<'a> {
    pub async fn start(
        env: &'a Environment,
        peers: &Peers,
        holder: NodeId,
        lookup_id: LookupId,
        max_upload_count: u8,
        blocks: &[(BlockId, Range<usize>)],
    ) -> Result<Self, DownloadError> {
        let create_range = |(id, slices): &(BlockId, Range<usize>)| {
            assert_eq!(
                id.scope,
                Scope::Shared,
                "a private key must not leave the box"
            );
            SliceRange {
                key: id.key,
                start: slices.start as u8,
                end: slices.end as u8,
            }
        };
        let has_slices = blocks.iter().any(|(_, slices)| !slices.is_empty());
        let request = Request {
            needs_certificate: env.policy.attests && has_slices,
            lookup_id,
            max_upload_count,
            ranges: blocks.iter().map(create_range).collect(),
        };
        let mut stream = peers
            .mesh
            .transport()
            .open_stream(holder, Service::Blocks, STALL_TIMEOUT)
            .await
            .map_err(DownloadError::Unreachable)?;
        stream.write_frame(encode(&request).into()).await?;
        Ok(Self {
            env,
            stream,
            certificate: None,
            received_bytes: 0,
            _deferral: Deferral::new(&env.block_transfer_count),
        })
    }

    pub async fn read_header(&mut self, id: &BlockId) -> Result<VerifiedHeader, DownloadError> {
        let mut response = decode(&self.read_frame(MAX_CERTIFICATE_BYTES).await?)?;
        if let Response::Certificate(certificate) = response {
            self.certificate = Some(Arc::new(certificate));
            response = decode(&self.read_frame(MAX_HEADER_BYTES).await?)?;
        }
        match response {
            Response::Certificate(_) => Err(DownloadError::Untrusted),
            Response::Header(header) => {
                let header = header.verify(&self.env.key_space.fingerprint, id)?;
                // A producer could otherwise sign a huge block to exhaust the requester's memory.
                let max_slice_bytes = 2
                    * kvmesh_core::block::SLICE_TOKENS
                    * self.env.model_info.uncoded_state_bytes_per_token;
                let is_plausible = header
                    .slices
                    .iter()
                    .all(|slice| slice.length_bytes as usize <= max_slice_bytes);
                if is_plausible {
                    Ok(header)
                } else {
                    Err(DownloadError::Untrusted)
                }
            }
            Response::Missing => Err(DownloadError::Missing),
            Response::Busy { other_holder } => Err(DownloadError::Busy { other_holder }),
        }
    }

    pub async fn read_slice(
        &mut self,
        header: &VerifiedHeader,
        slice_index: usize,
    ) -> Result<VerifiedSlice, DownloadError> {
        let bytes = self
            .read_frame(header.slices[slice_index].length_bytes as usize)
            .await?;
        let padding_bytes = get_slice_range(&header.id, slice_index).len()
            * self.env.model_info.padding_bytes_per_token;
        if padding_bytes > 0 {
            self.read_frame(padding_bytes).await?;
        }
        self.received_bytes += bytes.len() + padding_bytes;
        self.env.lock_status().fetched_bytes += (bytes.len() + padding_bytes) as u64;
        Ok(header.verify_slice(slice_index, bytes)?)
    }

    async fn read_frame(&mut self, max_bytes: usize) -> Result<Bytes, DownloadError> {
        self.stream
            .read_frame(max_bytes, STALL_TIMEOUT)
            .await?
            .ok_or(DownloadError::Truncated)
    }
}

/// Downloads the headers of `ids` in order, as far as `holder` serves them.
pub async fn download_headers(
    env: &Environment,
    holder: NodeId,
    ids: &[BlockId],
) -> Vec<VerifiedHeader> {
    let mut headers = Vec::new();
    let ranges: Vec<_> = ids.iter().map(|id| (*id, 0..0)).collect();
    let lookup_id = env.lock_rng().random();
    if let Some(peers) = &env.peers
        && let Ok(mut download) =
            Download::start(env, peers, holder, lookup_id, u8::MAX, &ranges).await
    {
        for id in ids {
            let Ok(header) = download.read_header(id).await else {
                break;
            };
            headers.push(header);
        }
    }
    headers
}

/// Downloads `ids` in order, as far as `holder` serves them.
pub async fn download_whole_blocks(
    env: &Environment,
    holder: NodeId,
    ids: &[BlockId],
) -> Vec<VerifiedBlock> {
    let mut blocks = Vec::new();
    let Some(peers) = &env.peers else {
        return blocks;
    };
    let ranges: Vec<_> = ids.iter().map(|id| (*id, 0..count_slices(id))).collect();
    let lookup_id = env.lock_rng().random();
    let result: Result<(), DownloadError> = async {
        let mut download = Download::start(env, peers, holder, lookup_id, u8::MAX, &ranges).await?;
        for id in ids {
            let header = download.read_header(id).await?;
            let mut slices = Vec::new();
            for slice_index in (0..count_slices(id)).rev() {
                slices.insert(
                    0,
                    download
                        .read_slice(&header, slice_index)
                        .await?
                        .bytes()
                        .clone(),
                );
            }
            blocks.push(header.verify_payload(slices.concat().into())?);
        }
        Ok(())
    }
    .await;
    if let Err(error) = result {
        tracing::debug!("download from {holder:?} failed: {error}");
    }
    blocks
}
