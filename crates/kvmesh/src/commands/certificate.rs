//! `kvmesh certificate`.

use crate::client::ClientOptions;
use crate::terminal::Output;
use crate::tls::{CERTIFICATE_PATH, CertificateInfo};

pub fn print_certificate(options: &ClientOptions, output: Output) -> anyhow::Result<()> {
    let info: CertificateInfo = options.connect()?.get_json(CERTIFICATE_PATH)?;
    output.print_result(&info, info.pem.trim_end())
}
