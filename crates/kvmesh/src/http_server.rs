//! Accepts HTTP connections within limits, so that idle peers cannot exhaust file descriptors.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

/// Further connections wait in the kernel's backlog.
const MAX_CONNECTION_COUNT: usize = 256;
/// Also closes a connection that is idle between requests.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_HEADER_BYTES: usize = 64 << 10;

pub async fn serve_connections(mut listener: TcpListener, router: Router) -> Infallible {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    loop {
        let permit = permits.clone().acquire_owned().await;
        let (stream, _) = Listener::accept(&mut listener).await;
        // Without TCP_NODELAY, the first token can wait 40 ms for the ACK of the response header.
        let _ = stream.set_nodelay(true);
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_header_size(MAX_HEADER_BYTES)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(
                TokioIo::new(stream),
                TowerToHyperService::new(router.clone()),
            );
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!("HTTP connection: {error}");
            }
            drop(permit);
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connection_with_an_incomplete_header_is_closed() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stream = tokio::net::TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        tokio::spawn(serve_connections(listener, Router::new()));
        let start_time = tokio::time::Instant::now();
        stream.write_all(b"GET / HTTP/1.1\r\n").await.unwrap();
        // A reset also ends the read.
        let _ = stream.read_to_end(&mut Vec::new()).await;
        assert_eq!(start_time.elapsed().as_secs(), 30);
    }
}
