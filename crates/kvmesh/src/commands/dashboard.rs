//! `kvmesh dashboard`: prints a link that signs the browser in.

use serde_json::json;

use crate::data_directory::derive_link_token;
use crate::status::grant::GRANT_LIFETIME;
use crate::terminal::Output;
use crate::tls::{CERTIFICATE_PATH, CertificateInfo};
use crate::viewer::ViewerOptions;

pub fn print_link(options: &ViewerOptions, output: Output) -> anyhow::Result<()> {
    let (client, has_grant) = options.connect()?;
    let view = if has_grant { "building" } else { "box" };
    let is_owner = !has_grant && options.client_options.url.is_none();
    let certificate = client
        .box_id
        .map(|_| client.get_json::<CertificateInfo>(CERTIFICATE_PATH))
        .transpose()?;
    let fingerprint = certificate.map(|certificate| certificate.sha256_fingerprint);
    let token = client
        .token
        .map(|token| {
            if is_owner {
                derive_link_token(&token)
            } else {
                token
            }
        })
        .map(|token| format!("&token={token}"))
        .unwrap_or_default();
    let link = format!("{}/#{view}{token}", client.url);
    output.print_result(
        json!({"url": link, "sha256_fingerprint": fingerprint}),
        &link,
    )?;
    if let Some(fingerprint) = fingerprint.filter(|_| !output.is_json) {
        eprintln!(
            "The browser will warn of the box's certificate. Continue only if it shows the SHA-256 fingerprint {fingerprint}."
        );
    }
    if has_grant && !output.is_json {
        eprintln!(
            "Open this link in a browser, and keep it to yourself. It works for {} hours, or until that box restarts.",
            GRANT_LIFETIME.as_secs() / 3600
        );
    }
    Ok(())
}
