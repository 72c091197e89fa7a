//! Accepts HTTP connections within limits, so that idle peers cannot exhaust file descriptors.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::header::{CONNECTION, HeaderValue};
use futures::TryFutureExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::api::create_plain_refusal_router;
use crate::config::HttpConfig;
use crate::connection_gate::ConnectionGate;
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
/// The first byte of a TLS connection, and of no HTTP request.
const TLS_HANDSHAKE_RECORD_TYPE: u8 = 0x16;

/// Serves TLS and plain HTTP on one port.
pub struct HttpServer {
    pub router: Router,
    pub tls_acceptor: TlsAcceptor,
    pub config: HttpConfig,
    pub gate: ConnectionGate,
}

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

impl HttpServer {
    fn accepts_plain(&self, peer_ip: IpAddr, local_ip: IpAddr) -> bool {
        let is_local = peer_ip.to_canonical().is_loopback() || peer_ip == local_ip;
        is_local || self.config.is_in_plain_networks(peer_ip)
    }

    /// Completes the TLS handshake, if the client starts one, and selects the connection's routes.
    async fn open_stream<'a>(
        &self,
        stream: &'a TcpStream,
    ) -> io::Result<(Box<dyn Stream + 'a>, Router)> {
        let mut first_byte = [0];
        stream.peek(&mut first_byte).await?;
        let socket = HttpSocket::new(stream);
        if first_byte == [TLS_HANDSHAKE_RECORD_TYPE] {
            let tls_stream = self.tls_acceptor.accept(socket).await?;
            return Ok((Box::new(tls_stream), self.router.clone()));
        }
        let router = match self.accepts_plain(stream.peer_addr()?.ip(), stream.local_addr()?.ip()) {
            true => self.router.clone(),
            false => create_plain_refusal_router(),
        };
        Ok((Box::new(socket), router))
    }
}

/// Never resolves.
pub async fn serve_connections(mut listener: TcpListener, server: HttpServer) {
    let server = Arc::new(server);
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    let eviction = Arc::new(Notify::new());
    loop {
        let (stream, guard) = server.gate.accept_connection(&mut listener).await;
        let permit = loop {
            if permits.available_permits() == 0 {
                eviction.notify_one();
            }
            if let Ok(permit) = timeout(EVICTION_INTERVAL, permits.clone().acquire_owned()).await {
                break permit;
            }
        };
        let connection = serve_connection(stream, server.clone(), eviction.clone());
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!("HTTP connection: {error}");
            }
            drop((permit, guard));
        });
    }
}

async fn serve_connection(
    stream: TcpStream,
    server: Arc<HttpServer>,
    eviction: Arc<Notify>,
) -> io::Result<()> {
    // Without TCP_NODELAY, the first token can wait 40 ms for the ACK of the response header.
    let _ = stream.set_nodelay(true);
    let request_arrival = Notify::new();
    let mut eviction = std::pin::pin!(wait_for_eviction(&eviction, &request_arrival));
    let (socket, router) = tokio::select! {
        biased;
        result = timeout(HEADER_TIMEOUT, server.open_stream(&stream)) => result??,
        () = &mut eviction => return Ok(()),
    };
    let router = TowerToHyperService::new(router);
    let service = service_fn(|request: hyper::Request<_>| {
        request_arrival.notify_one();
        // Without chunked encoding, a plain close marks a response as complete.
        if request.version() == hyper::Version::HTTP_10 {
            enable_reset_on_close(&stream);
        }
        router.call(request).map_ok(|mut response| {
            if !server.gate.allows_keep_alive() {
                (response.headers_mut()).insert(CONNECTION, HeaderValue::from_static("close"));
            }
            response
        })
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_header_size(MAX_HEADER_BYTES)
        .max_buf_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(socket), service);
    let mut connection = std::pin::pin!(connection);
    let exchange = async {
        tokio::select! {
            biased;
            result = &mut connection => return result,
            () = eviction => {}
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    };
    tokio::select! {
        biased;
        result = exchange => result.map_err(io::Error::other),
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
    use std::convert::Infallible;

    use kvmesh_core::identity::KeyPair;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::tls::ServerCertificate;

    fn create_server(router: Router) -> HttpServer {
        let config = HttpConfig::default();
        let certificate = ServerCertificate::derive(&KeyPair::from_seed([1; 32]), &config);
        HttpServer {
            gate: ConnectionGate::default(),
            router,
            tls_acceptor: certificate.unwrap().acceptor,
            config,
        }
    }

    #[test]
    fn plain_http_is_accepted_only_from_this_machine_and_the_listed_networks() {
        let mut server = create_server(Router::new());
        let local_ip = "10.0.0.1".parse().unwrap();
        assert!(server.accepts_plain("2001:db8::1".parse().unwrap(), local_ip));
        server.config.plain_networks = vec!["192.168.1.7/24".parse().unwrap()];
        for (peer_ip, is_accepted) in [
            ("::1", true),
            ("10.0.0.1", true),
            ("::ffff:192.168.1.9", true),
            ("10.0.0.2", false),
            ("2001:db8::1", false),
        ] {
            assert_eq!(
                server.accepts_plain(peer_ip.parse().unwrap(), local_ip),
                is_accepted,
                "{peer_ip}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn connection_with_an_incomplete_handshake_is_closed() {
        for bytes in [&[][..], &[TLS_HANDSHAKE_RECORD_TYPE]] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            let mut client = TcpStream::connect(address).await.unwrap();
            client.write_all(bytes).await.unwrap();
            let (stream, _) = listener.accept().await.unwrap();
            let server = Arc::new(create_server(Router::new()));
            let connection = serve_connection(stream, server, Arc::default());
            assert!(
                timeout(2 * HEADER_TIMEOUT, connection)
                    .await
                    .unwrap()
                    .is_err()
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn connection_with_an_incomplete_header_is_closed() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stream = tokio::net::TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        tokio::spawn(serve_connections(listener, create_server(Router::new())));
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
        let connection = serve_connection(stream, Arc::new(create_server(router)), Arc::default());
        let result = timeout(Duration::from_secs(300), connection).await.unwrap();
        assert!(format!("{result:?}").contains("TimedOut"), "{result:?}");
    }
}
