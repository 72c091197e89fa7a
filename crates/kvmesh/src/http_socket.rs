//! An HTTP connection's socket, with the failures that hyper does not detect or signal.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

/// For a write that makes no progress.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// A socket with unread bytes is always ready, so its hangup must be polled.
const HANGUP_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Borrows `stream`, so that [`wait_for_hangup`] can watch it too.
pub struct HttpSocket<'a> {
    stream: &'a TcpStream,
    /// Present while a write is blocked.
    write_deadline: Option<Pin<Box<Sleep>>>,
}

impl<'a> HttpSocket<'a> {
    pub fn new(stream: &'a TcpStream) -> Self {
        Self {
            stream,
            write_deadline: None,
        }
    }
}

/// hyper notices a disconnect only while its read buffer is empty.
pub async fn wait_for_hangup(stream: &TcpStream) {
    loop {
        let readiness = stream.ready(Interest::READABLE).await;
        sleep(HANGUP_POLL_INTERVAL).await;
        if !readiness.is_ok_and(|readiness| !readiness.is_read_closed()) {
            return;
        }
    }
}

/// Makes the kernel send a reset unless the connection is shut down first, even after a crash.
pub fn enable_reset_on_close(stream: &TcpStream) {
    let _ = set_socket_linger(stream, Some(Duration::ZERO));
}

impl AsyncRead for HttpSocket<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.stream.poll_read_ready(context))?;
            match self.stream.try_read_buf(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.map(drop)),
            }
        }
    }
}

impl AsyncWrite for HttpSocket<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        while self.stream.poll_write_ready(context)?.is_ready() {
            match self.stream.try_write(bytes) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => {
                    self.write_deadline = None;
                    return Poll::Ready(result);
                }
            }
        }
        let deadline = (self.write_deadline).get_or_insert_with(|| Box::pin(sleep(WRITE_TIMEOUT)));
        ready!(deadline.as_mut().poll(context));
        Poll::Ready(Err(ErrorKind::TimedOut.into()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        set_socket_linger(self.stream, None)?;
        rustix::net::shutdown(self.stream, rustix::net::Shutdown::Write)?;
        Poll::Ready(Ok(()))
    }
}
