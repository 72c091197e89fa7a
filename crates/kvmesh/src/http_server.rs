//! Accepts HTTP connections within limits, so that idle peers cannot exhaust file descriptors.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;

use crate::http_socket::{HttpSocket, enable_reset_on_close, wait_for_hangup};

/// A further connection replaces an idle one, or waits in the kernel's backlog.
const MAX_CONNECTION_COUNT: usize = 256;
/// Also closes a connection that is idle between requests.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_HEADER_BYTES: usize = 64 << 10;
/// A new connection is not evicted within this time, because its request is probably in transit.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// An evicted connection completes its response first. After this time, the next one is evicted.
const EVICTION_INTERVAL: Duration = Duration::from_millis(5);

pub async fn serve_connections(mut listener: TcpListener, router: Router) -> Infallible {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    let eviction = Arc::new(Notify::new());
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        let permit = loop {
            if permits.available_permits() == 0 {
                eviction.notify_one();
            }
            if let Ok(permit) = timeout(EVICTION_INTERVAL, permits.clone().acquire_owned()).await {
                break permit;
            }
        };
        let connection = serve_connection(stream, router.clone(), eviction.clone());
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!("HTTP connection: {error}");
            }
            drop(permit);
        });
    }
}

async fn serve_connection(
    stream: TcpStream,
    router: Router,
    eviction: Arc<Notify>,
) -> hyper::Result<()> {
    // Without TCP_NODELAY, the first token can wait 40 ms for the ACK of the response header.
    let _ = stream.set_nodelay(true);
    let request_arrival = Notify::new();
    let router = TowerToHyperService::new(router);
    let service = service_fn(|request: hyper::Request<_>| {
        request_arrival.notify_one();
        // Without chunked encoding, a plain close marks a response as complete.
        if request.version() == hyper::Version::HTTP_10 {
            enable_reset_on_close(&stream);
        }
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_header_size(MAX_HEADER_BYTES)
        .max_buf_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(HttpSocket::new(&stream)), service);
    let mut connection = std::pin::pin!(connection);
    let exchange = async {
        tokio::select! {
            biased;
            result = &mut connection => return result,
            () = wait_for_eviction(&eviction, &request_arrival) => {}
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    };
    tokio::select! {
        biased;
        result = exchange => result,
        () = wait_for_hangup(&stream) => Ok(()),
    }
}

/// `Notify` wakes its oldest waiter, which is the least recently used connection.
async fn wait_for_eviction(eviction: &Notify, request_arrival: &Notify) {
    let _ = timeout(FIRST_REQUEST_TIMEOUT, request_arrival.notified()).await;
    loop {
        tokio::select! {
            biased;
            () = request_arrival.notified() => {}
            () = eviction.notified() => return,
        }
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

    #[tokio::test(start_paused = true)]
    async fn connection_whose_client_stops_reading_is_closed() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        stream.readable().await.unwrap();
        let router = Router::new().fallback(async || {
            let chunks = futures::stream::repeat(Ok::<_, Infallible>(vec![0; 4096]));
            axum::body::Body::from_stream(chunks)
        });
        let connection = serve_connection(stream, router, Arc::default());
        let result = timeout(Duration::from_secs(300), connection).await.unwrap();
        assert!(format!("{result:?}").contains("TimedOut"), "{result:?}");
    }
}
