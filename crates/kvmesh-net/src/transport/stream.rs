//! Length-prefixed frames on a QUIC stream, with stall detection and prompt cancellation.

use std::fmt::Display;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use kvmesh_core::identity::NodeId;
use quinn::crypto::rustls::HandshakeData;
use quinn::{RecvStream, SendStream};
use tokio::time::Instant;
use tokio_util::codec::{Decoder, LengthDelimitedCodec};

use super::pool::{PooledConnection, close_connection};
use super::service::{Service, TransportError};
use super::version::parse_alpn_protocol;

const LENGTH_PREFIX_BYTES: usize = size_of::<u32>();
/// quinn frees send buffer only in whole chunks, so a chunk of the buffer's size would drain the link.
const CHUNK_BYTES: usize = 8 << 10;
const PROBES_PER_STALL_TIMEOUT: u32 = 8;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(125);
/// A blocked writer closes its connection after a whole period of this length without an ACK.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A bidirectional stream. Dropping it before `finish` returns resets it in both directions, and
/// the peer stops sending at once.
pub struct Stream {
    entry: Arc<PooledConnection>,
    send_stream: SendStream,
    unwritten_chunks: Vec<Bytes>,
    is_finished: bool,
    receive_stream: RecvStream,
    decoder: LengthDelimitedCodec,
    receive_buffer: BytesMut,
    stall: Stall,
}

impl Stream {
    /// The side that opens the stream passes `service`, which precedes the first frame.
    pub(super) fn new(
        entry: Arc<PooledConnection>,
        send_stream: SendStream,
        receive_stream: RecvStream,
        service: Option<Service>,
    ) -> Self {
        // The prefix stays in the buffer, so that an empty buffer means a frame boundary.
        let decoder = LengthDelimitedCodec::builder()
            .little_endian()
            .length_adjustment(LENGTH_PREFIX_BYTES as isize)
            .num_skip(0)
            .new_codec();
        Self {
            entry,
            send_stream,
            unwritten_chunks: Vec::from_iter(service.map(|service| vec![service as u8].into())),
            is_finished: false,
            receive_stream,
            decoder,
            receive_buffer: BytesMut::new(),
            stall: Stall::default(),
        }
    }

    pub(super) async fn read_service_code(&mut self) -> Option<u8> {
        let mut service_code = [0];
        let result = self.receive_stream.read_exact(&mut service_code).await;
        result.ok().map(|()| service_code[0])
    }

    pub fn peer(&self) -> NodeId {
        self.entry.peer
    }

    /// The version that the connection's handshake has selected.
    pub fn get_protocol_version(&self) -> Option<u8> {
        let data = self.entry.connection.handshake_data()?;
        parse_alpn_protocol(&data.downcast::<HandshakeData>().ok()?.protocol?)
    }

    /// Sends one length-prefixed frame. Waits while the send buffer (at most 192 KB) is full, so that
    /// a sender can change what it sends next. If cancelled, the next call completes the frame first.
    pub async fn write_frame(&mut self, frame: Bytes) -> Result<(), TransportError> {
        let length = u32::try_from(frame.len()).map_err(|_| {
            create_failure(
                &self.entry,
                format!("frame of {} bytes is too long", frame.len()),
            )
        })?;
        self.unwritten_chunks
            .push(Bytes::copy_from_slice(&length.to_le_bytes()));
        self.unwritten_chunks.extend(
            frame
                .chunks(CHUNK_BYTES)
                .map(|chunk| frame.slice_ref(chunk)),
        );
        self.flush_chunks().await
    }

    async fn flush_chunks(&mut self) -> Result<(), TransportError> {
        // quinn leaves the unwritten remainder in the chunks, also when the write is cancelled.
        self.unwritten_chunks.retain(|chunk| !chunk.is_empty());
        let write = self
            .send_stream
            .write_all_chunks(&mut self.unwritten_chunks);
        if let Err(error) = wait_while_acknowledged(&self.entry, write).await? {
            let _ = self.send_stream.reset(0u32.into());
            return Err(create_failure(&self.entry, error));
        }
        self.unwritten_chunks.clear();
        Ok(())
    }

    /// Ends the sending direction, and waits until the peer has everything or has stopped the stream.
    pub async fn finish(&mut self) -> Result<(), TransportError> {
        self.flush_chunks().await?;
        // This fails only on a stream that is finished already.
        let _ = self.send_stream.finish();
        let stop_code = wait_while_acknowledged(&self.entry, self.send_stream.stopped())
            .await?
            .map_err(|error| create_failure(&self.entry, error))?;
        if stop_code.is_some() {
            // quinn would otherwise send all buffered data despite the peer's STOP_SENDING.
            let _ = self.send_stream.reset(0u32.into());
        }
        self.is_finished = true;
        self.entry.mark_used();
        Ok(())
    }

    /// Returns the next frame, or `None` at the end. Fails on a frame above `max_bytes` before
    /// allocating it, and after `stall_timeout` without stream data arriving in any order, with
    /// stall probes meanwhile. `Duration::MAX` disables the timeout and the probes.
    ///
    /// Cancel-safe. The time that cancelled calls waited counts towards `stall_timeout`.
    pub async fn read_frame(
        &mut self,
        max_bytes: usize,
        stall_timeout: Duration,
    ) -> Result<Option<Bytes>, TransportError> {
        self.decoder.set_max_frame_length(max_bytes);
        loop {
            let frame = self.decoder.decode(&mut self.receive_buffer).map_err(|_| {
                create_failure(&self.entry, format!("frame exceeds max_bytes {max_bytes}"))
            })?;
            if let Some(mut frame) = frame {
                self.entry.mark_used();
                frame.advance(LENGTH_PREFIX_BYTES);
                return Ok(Some(frame.freeze()));
            }
            match self.read_chunk(stall_timeout).await? {
                Some(chunk) => self.receive_buffer.extend_from_slice(&chunk),
                None if self.receive_buffer.is_empty() => return Ok(None),
                None => return Err(create_failure(&self.entry, "stream ended within a frame")),
            }
        }
    }

    async fn read_chunk(
        &mut self,
        stall_timeout: Duration,
    ) -> Result<Option<Bytes>, TransportError> {
        let probe_interval = (stall_timeout / PROBES_PER_STALL_TIMEOUT).max(MIN_PROBE_INTERVAL);
        loop {
            let read = self.receive_stream.read_chunk(CHUNK_BYTES, true);
            let result = if stall_timeout == Duration::MAX {
                Ok(read.await)
            } else {
                let connection = &self.entry.connection;
                self.stall
                    .stream_frame_count
                    .get_or_insert_with(|| connection.stats().frame_rx.stream);
                let next_check = probe_interval
                    .saturating_mul(self.stall.probe_count + 1)
                    .min(stall_timeout);
                let remaining_time = next_check.saturating_sub(self.stall.duration);
                let _stopwatch = Stopwatch(&mut self.stall.duration, Instant::now());
                tokio::time::timeout(remaining_time, read).await
            };
            match result {
                Ok(result) => {
                    self.stall = Stall::default();
                    let chunk = result.map_err(|error| create_failure(&self.entry, error))?;
                    return Ok(chunk.map(|chunk| chunk.bytes));
                }
                Err(_) => self.check_stall(stall_timeout)?,
            }
        }
    }

    fn check_stall(&mut self, stall_timeout: Duration) -> Result<(), TransportError> {
        let connection = &self.entry.connection;
        let statistics = connection.stats();
        if self.stall.stream_frame_count != Some(statistics.frame_rx.stream) {
            // Data is arriving behind a lost packet, or on another stream of the connection.
            self.stall = Stall::default();
        } else if self.stall.duration >= stall_timeout {
            // A peer that still acknowledges probes is only slow, and keeps its connection.
            if self.stall.probe_count > 0 && statistics.udp_rx.datagrams == self.stall.packet_count
            {
                close_connection(connection);
            }
            self.stall = Stall::default();
            return Err(TransportError::Timeout {
                peer: self.entry.peer,
                timeout: stall_timeout,
            });
        } else {
            // The probe repeats lost ACKs, which ends the sender's retransmission back-off.
            let _ = connection.send_datagram(Bytes::from_static(&[0]));
            self.stall.probe_count += 1;
            if self.stall.probe_count <= PROBES_PER_STALL_TIMEOUT / 2 {
                self.stall.packet_count = statistics.udp_rx.datagrams;
            }
        }
        Ok(())
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        if !self.is_finished {
            let _ = self.send_stream.reset(0u32.into());
        }
    }
}

fn create_failure(entry: &PooledConnection, cause: impl Display) -> TransportError {
    TransportError::Failed {
        peer: entry.peer,
        cause: cause.to_string(),
    }
}

async fn wait_while_acknowledged<Output>(
    entry: &PooledConnection,
    future: impl Future<Output = Output>,
) -> Result<Output, TransportError> {
    let mut future = pin!(future);
    loop {
        let ack_count = entry.connection.stats().frame_rx.acks;
        if let Ok(output) = tokio::time::timeout(WRITE_STALL_TIMEOUT, &mut future).await {
            return Ok(output);
        }
        if entry.connection.stats().frame_rx.acks == ack_count {
            close_connection(&entry.connection);
            return Err(TransportError::Timeout {
                peer: entry.peer,
                timeout: WRITE_STALL_TIMEOUT,
            });
        }
    }
}

/// The current wait for stream data. It continues across cancelled reads.
#[derive(Default)]
struct Stall {
    duration: Duration,
    probe_count: u32,
    /// The connection's count of received STREAM frames when the wait began.
    stream_frame_count: Option<u64>,
    /// The connection's count of received packets halfway through the stall timeout.
    packet_count: u64,
}

/// Adds its lifetime to a duration.
struct Stopwatch<'a>(&'a mut Duration, Instant);

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        *self.0 += self.1.elapsed();
    }
}
