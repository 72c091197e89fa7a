//! A box's certificate. It is derived from the box's key, so there is no file that a copied card
//! could share, and it changes only with that key or with the box's names.

use std::sync::Arc;

use kvmesh_core::digest::Digest;
use kvmesh_core::identity::KeyPair;
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{DerSignature, SigningKey};
use p256::pkcs8::EncodePrivateKey;
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, SignatureAlgorithm};
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;

use crate::config::HttpConfig;
use crate::web_names::parse_host;

/// Serves a [`CertificateInfo`].
pub const CERTIFICATE_PATH: &str = "/tls/certificate";

#[derive(Clone, Serialize, Deserialize)]
pub struct CertificateInfo {
    pub pem: String,
    /// As a browser shows it.
    pub sha256_fingerprint: String,
}

pub struct ServerCertificate {
    pub acceptor: TlsAcceptor,
    /// Of the DER encoding.
    pub digest: Digest,
    pub info: CertificateInfo,
}

/// Browsers accept no Ed25519 key. These signatures are deterministic (RFC 6979), unlike rcgen's own.
struct CertificateKey {
    signing_key: SigningKey,
    public_point: Box<[u8]>,
}

impl rcgen::PublicKeyData for CertificateKey {
    fn der_bytes(&self) -> &[u8] {
        &self.public_point
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}

impl rcgen::SigningKey for CertificateKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature: DerSignature = self.signing_key.sign(message);
        Ok(signature.as_bytes().into())
    }
}

impl ServerCertificate {
    /// The certificate is valid from 1975 to 4096, because a box has no clock.
    pub fn derive(key_pair: &KeyPair, config: &HttpConfig) -> anyhow::Result<Self> {
        let mut secret = key_pair.derive_secret("kvmesh 2027 tls key");
        // Keeps the scalar below the group's order.
        secret[0] &= 0x7f;
        let signing_key = SigningKey::from_slice(&secret)?;
        let private_key = signing_key.to_pkcs8_der()?.as_bytes().to_vec();
        let key = CertificateKey {
            public_point: signing_key.verifying_key().to_sec1_point(false).to_bytes(),
            signing_key,
        };

        let mut parameters = CertificateParams::new(list_names(config))?;
        // Firefox refuses different certificates with the same issuer and serial number.
        let content = format!("{:?} {:?}", key.public_point, parameters.subject_alt_names);
        let serial_number = Digest::compute(content.as_bytes());
        parameters.serial_number = Some(serial_number.0[..16].to_vec().into());
        let name = format!("kvmesh box {}", hex::encode(&key_pair.public_key().0[..8]));
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let certificate = parameters.self_signed(&key)?;

        let server_config = ServerConfig::builder_with_provider(super::create_crypto_provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(
                vec![certificate.der().clone()],
                PrivatePkcs8KeyDer::from(private_key).into(),
            )?;
        let sha256 = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, certificate.der());
        Ok(Self {
            acceptor: Arc::new(server_config).into(),
            digest: Digest::compute(certificate.der()),
            info: CertificateInfo {
                pem: certificate.pem(),
                sha256_fingerprint: hex::encode(sha256),
            },
        })
    }
}

fn list_names(config: &HttpConfig) -> Vec<String> {
    let mut names = Vec::from(["localhost", "127.0.0.1", "::1"].map(String::from));
    // `Config::validate` refuses the entries that do not parse.
    let hosts = config
        .allowed_hosts
        .iter()
        .flat_map(|entry| parse_host(entry));
    names.extend(hosts.map(|host| host.trim_matches(['[', ']']).to_owned()));
    let listen_ip = config.listen_address.ip();
    if !listen_ip.is_unspecified() {
        names.push(listen_ip.to_string());
    }
    names.sort();
    names.dedup();
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_those_that_clients_verify() {
        let entries = ["http://Box.local:11435/v1", "[fd00::1:2]", "flat.example."];
        let config = HttpConfig {
            allowed_hosts: entries.map(String::from).into(),
            ..HttpConfig::default()
        };
        assert_eq!(
            list_names(&config),
            [
                "127.0.0.1",
                "::1",
                "box.local",
                "fd00::1:2",
                "flat.example",
                "localhost"
            ]
        );
    }
}
