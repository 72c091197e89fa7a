//! Length-prefixed frames on a QUIC stream, with stall detection and prompt cancellation.

use std::fmt::Display;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use quinn::{RecvStream, SendStream};
use tokio::time::Instant;

use super::pool::{PooledConnection, close_connection};
use super::{Service, TransportError};

const LENGTH_PREFIX_BYTES: usize = 4;
/// quinn frees send buffer only in whole chunks, so a chunk of the buffer's size would drain the link.
const CHUNK_BYTES: usize = 8 << 10;
const PROBES_PER_STALL_TIMEOUT: u32 = 8;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(125);
/// A blocked writer closes its connection after a whole period of this length without an ACK.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A bidirectional stream. Dropping it before `finish` returns resets it in both directions, and
/// the peer stops sending at once.
pub struct Stream {
    writer: StreamWriter,
    reader: StreamReader,
}

impl Stream {
    /// The side that opens the stream passes `service`, which precedes the first frame.
    pub(super) fn new(
        entry: Arc<PooledConnection>,
        send_stream: SendStream,
        receive_stream: RecvStream,
        service: Option<Service>,
    ) -> Self {
        let service_code = service.map(|service| Bytes::from(vec![service as u8]));
        Self {
            writer: StreamWriter {
                entry: entry.clone(),
                stream: send_stream,
                unwritten_chunks: Vec::from_iter(service_code),
                is_finished: false,
            },
            reader: StreamReader {
                entry,
                stream: receive_stream,
                frame_length: None,
                buffer: Vec::new(),
                stall: Stall::default(),
            },
        }
    }

    pub(super) async fn read_service_code(&mut self) -> Option<u8> {
        let mut service_code = [0];
        self.reader
            .stream
            .read_exact(&mut service_code)
            .await
            .ok()?;
        Some(service_code[0])
    }

    pub fn peer(&self) -> NodeId {
        self.reader.peer()
    }

    /// Separates the directions. Dropping a half resets its direction only.
    pub fn split(self) -> (StreamWriter, StreamReader) {
        (self.writer, self.reader)
    }

    /// See [`StreamWriter::write_frame`].
    pub async fn write_frame(&mut self, frame: Bytes) -> Result<(), TransportError> {
        self.writer.write_frame(frame).await
    }

    /// See [`StreamReader::read_frame`].
    pub async fn read_frame(
        &mut self,
        max_bytes: usize,
        stall_timeout: Duration,
    ) -> Result<Option<Bytes>, TransportError> {
        self.reader.read_frame(max_bytes, stall_timeout).await
    }

    /// See [`StreamWriter::finish`].
    pub async fn finish(&mut self) -> Result<(), TransportError> {
        self.writer.finish().await
    }
}

fn create_failure(entry: &PooledConnection, cause: impl Display) -> TransportError {
    TransportError::Failed {
        peer: entry.peer,
        cause: cause.to_string(),
    }
}

/// The sending half. Dropping it before `finish` returns discards what is unsent.
pub struct StreamWriter {
    entry: Arc<PooledConnection>,
    stream: SendStream,
    unwritten_chunks: Vec<Bytes>,
    is_finished: bool,
}

impl StreamWriter {
    pub fn peer(&self) -> NodeId {
        self.entry.peer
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
        let write = self.stream.write_all_chunks(&mut self.unwritten_chunks);
        if let Err(error) = wait_while_acknowledged(&self.entry, write).await? {
            let _ = self.stream.reset(0u32.into());
            return Err(create_failure(&self.entry, error));
        }
        self.unwritten_chunks.clear();
        Ok(())
    }

    /// Ends the sending direction, and waits until the peer has everything or gave up.
    pub async fn finish(&mut self) -> Result<(), TransportError> {
        self.flush_chunks().await?;
        // This fails only on a stream that is finished already.
        let _ = self.stream.finish();
        let stop_code = wait_while_acknowledged(&self.entry, self.stream.stopped())
            .await?
            .map_err(|error| create_failure(&self.entry, error))?;
        if stop_code.is_some() {
            // quinn would otherwise send all buffered data despite the peer's STOP_SENDING.
            let _ = self.stream.reset(0u32.into());
        }
        self.is_finished = true;
        self.entry.mark_used();
        Ok(())
    }
}

impl Drop for StreamWriter {
    fn drop(&mut self) {
        if !self.is_finished {
            let _ = self.stream.reset(0u32.into());
        }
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

/// The receiving half. Dropping it before the end makes the peer stop sending.
pub struct StreamReader {
    entry: Arc<PooledConnection>,
    stream: RecvStream,
    /// `None` while `buffer` collects the length prefix.
    frame_length: Option<usize>,
    buffer: Vec<u8>,
    stall: Stall,
}

impl StreamReader {
    pub fn peer(&self) -> NodeId {
        self.entry.peer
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
        loop {
            if let Some(length) = self.frame_length.filter(|length| *length > max_bytes) {
                let cause = format!("frame of {length} bytes exceeds max_bytes {max_bytes}");
                return Err(create_failure(&self.entry, cause));
            }
            let missing_bytes =
                self.frame_length.unwrap_or(LENGTH_PREFIX_BYTES) - self.buffer.len();
            if missing_bytes == 0 {
                let buffer = std::mem::take(&mut self.buffer);
                if self.frame_length.take().is_some() {
                    self.entry.mark_used();
                    return Ok(Some(buffer.into()));
                }
                self.frame_length =
                    Some(u32::from_le_bytes(std::array::from_fn(|index| buffer[index])) as usize);
                continue;
            }
            self.buffer.reserve_exact(missing_bytes);
            match self.read_chunk(missing_bytes, stall_timeout).await? {
                Some(chunk) => self.buffer.extend_from_slice(&chunk),
                None if self.frame_length.is_none() && self.buffer.is_empty() => return Ok(None),
                None => {
                    let cause =
                        format!("stream ended {missing_bytes} bytes before the end of a frame");
                    return Err(create_failure(&self.entry, cause));
                }
            }
        }
    }

    async fn read_chunk(
        &mut self,
        max_bytes: usize,
        stall_timeout: Duration,
    ) -> Result<Option<Bytes>, TransportError> {
        let probe_interval = (stall_timeout / PROBES_PER_STALL_TIMEOUT).max(MIN_PROBE_INTERVAL);
        loop {
            let read = self.stream.read_chunk(max_bytes, true);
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
