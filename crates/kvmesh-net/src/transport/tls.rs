//! TLS 1.3 with Ed25519 raw public keys (RFC 7250). The handshake proves which ID a peer has; the
//! caller decides whether that ID is acceptable.

use std::sync::Arc;

use kvmesh_core::identity::{KeyPair, NodeId, PublicKey};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::{self, cipher_suite, kx_group};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use super::version::VersionRange;

// The DER encodings of Ed25519 keys (RFC 8410), up to the 32 key bytes.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(super) struct TlsConfigs {
    pub client: Arc<QuicClientConfig>,
    pub server: Arc<QuicServerConfig>,
}

pub(super) fn create_tls_configs(
    key_pair: &KeyPair,
) -> Result<TlsConfigs, Box<dyn std::error::Error>> {
    let provider = Arc::new(CryptoProvider {
        // A box has no AES instructions, but QUIC's Initial packets require AES-128-GCM.
        cipher_suites: vec![
            cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
            cipher_suite::TLS13_AES_128_GCM_SHA256,
        ],
        kx_groups: vec![kx_group::X25519],
        ..aws_lc_rs::default_provider()
    });
    let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &key_pair.seed()].concat());
    let public_key = CertificateDer::from([PUBLIC_KEY_PREFIX, &key_pair.public_key().0].concat());
    let signing_key = provider.key_provider.load_private_key(private_key.into())?;
    let certified_key = Arc::new(CertifiedKey::new(vec![public_key], signing_key));
    let verifier = Arc::new(RawKeyVerifier(provider.signature_verification_algorithms));

    let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            certified_key.clone(),
        )));
    client.resumption = Resumption::disabled();
    client.enable_sni = false;
    client.alpn_protocols = VersionRange::SUPPORTED.list_alpn_protocols();

    let mut server = rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(
            certified_key,
        )));
    // QUIC refuses a peer without a common protocol, or without any.
    server.alpn_protocols = client.alpn_protocols.clone();
    server.send_tls13_tickets = 0;
    server.session_storage = Arc::new(NoServerSessionStorage {});

    Ok(TlsConfigs {
        client: Arc::new(client.try_into()?),
        server: Arc::new(server.try_into()?),
    })
}

/// The ID whose private key the peer of an established connection holds.
pub(super) fn get_peer_id(connection: &quinn::Connection) -> Option<NodeId> {
    let keys = connection
        .peer_identity()?
        .downcast::<Vec<CertificateDer<'static>>>()
        .ok()?;
    parse_public_key(keys.first()?).ok()
}

fn parse_public_key(encoding: &[u8]) -> Result<NodeId, Error> {
    let key_bytes = encoding
        .strip_prefix(PUBLIC_KEY_PREFIX)
        .and_then(|bytes| bytes.try_into().ok());
    key_bytes
        .map(PublicKey)
        .ok_or(CertificateError::BadEncoding.into())
}

#[derive(Debug)]
struct RawKeyVerifier(WebPkiSupportedAlgorithms);

/// The methods that the two verifier traits have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_public_key(key).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for RawKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}
