//! TLS for the commands' HTTP client, whose own connector takes no certificate verifier.

use std::fmt;
use std::io::{Read, Write};
use std::sync::{Arc, OnceLock};

use kvmesh_core::digest::Digest;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{
    WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, Error, SignatureScheme, StreamOwned,
};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, Either, LazyBuffers, NextTimeout, Transport,
    TransportAdapter,
};

/// Accepts any certificate in its first handshake, and only that one afterwards. Send no secret
/// until a [proof](super::proof) has confirmed the certificate.
#[derive(Clone, Debug)]
pub struct PinningConnector {
    verifier: Arc<PinningVerifier>,
}

#[derive(Debug)]
struct PinningVerifier {
    certificate_digest: OnceLock<Digest>,
    algorithms: WebPkiSupportedAlgorithms,
}

pub struct TlsTransport {
    buffers: LazyBuffers,
    stream: StreamOwned<ClientConnection, TransportAdapter>,
}

impl fmt::Debug for TlsTransport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.stream.conn.fmt(formatter)
    }
}

impl PinningConnector {
    pub fn new() -> Self {
        let verifier = PinningVerifier {
            certificate_digest: OnceLock::new(),
            algorithms: super::create_crypto_provider().signature_verification_algorithms,
        };
        Self {
            verifier: Arc::new(verifier),
        }
    }

    /// Returns `None` before the first handshake.
    pub fn get_certificate_digest(&self) -> Option<&Digest> {
        self.verifier.certificate_digest.get()
    }

    fn create_connection(&self) -> Result<ClientConnection, Error> {
        let mut config = ClientConfig::builder_with_provider(super::create_crypto_provider())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(self.verifier.clone())
            .with_no_client_auth();
        config.resumption = Resumption::disabled();
        // The verifier ignores the name, and rustls sends none for an address.
        ClientConnection::new(Arc::new(config), std::net::Ipv4Addr::UNSPECIFIED.into())
    }
}

impl<In: Transport> Connector<In> for PinningConnector {
    type Out = Either<In, TlsTransport>;

    fn connect(
        &self,
        details: &ConnectionDetails,
        chained: Option<In>,
    ) -> Result<Option<Self::Out>, ureq::Error> {
        let transport = match chained {
            Some(transport) if details.needs_tls() => transport,
            transport => return Ok(transport.map(Either::A)),
        };
        let mut connection = self.create_connection().map_err(std::io::Error::other)?;
        let mut socket = TransportAdapter::new(transport.boxed(), details.current_time.clone());
        socket.set_timeout(details.timeout);
        connection.complete_io(&mut socket)?;
        let config = details.config;
        Ok(Some(Either::B(TlsTransport {
            buffers: LazyBuffers::new(config.input_buffer_size(), config.output_buffer_size()),
            stream: StreamOwned::new(connection, socket),
        })))
    }
}

impl Transport for TlsTransport {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        self.stream.sock.set_timeout(timeout);
        self.stream.write_all(&self.buffers.output()[..amount])?;
        Ok(self.stream.flush()?)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        self.stream.sock.set_timeout(timeout);
        let size_bytes = self.stream.read(self.buffers.input_append_buf())?;
        self.buffers.input_appended(size_bytes);
        Ok(size_bytes > 0)
    }

    fn is_open(&mut self) -> bool {
        self.stream.sock.get_mut().is_open()
    }

    fn is_tls(&self) -> bool {
        true
    }
}

impl ServerCertVerifier for PinningVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let digest = Digest::compute(certificate);
        if *self.certificate_digest.get_or_init(|| digest) != digest {
            let message = "the certificate has changed during this command";
            return Err(Error::General(message.into()));
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_connections_need_the_first_certificate() {
        let verifier = PinningConnector::new().verifier;
        let name = ServerName::from(std::net::Ipv4Addr::LOCALHOST);
        let time = UnixTime::since_unix_epoch(Default::default());
        let results = ["first", "second", "first"].map(|content| {
            let certificate = content.as_bytes().into();
            verifier
                .verify_server_cert(&certificate, &[], &name, &[], time)
                .is_ok()
        });
        assert_eq!(results, [true, false, true]);
    }
}
