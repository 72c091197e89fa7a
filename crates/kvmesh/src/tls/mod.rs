//! HTTPS without a certificate authority: a box has a self-signed certificate, and proves to a
//! command that the certificate is its own. See journal/tls.md.

mod certificate;
mod connector;
pub mod proof;

use std::sync::Arc;

pub use certificate::{CERTIFICATE_PATH, CertificateInfo, ServerCertificate};
pub use connector::PinningConnector;
use tokio_rustls::rustls::crypto::{CryptoProvider, aws_lc_rs};

fn create_crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}
