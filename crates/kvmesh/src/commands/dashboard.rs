//! `kvmesh dashboard`: prints a link that signs the browser in.

use serde_json::json;

use crate::status::grant::GRANT_LIFETIME;
use crate::terminal::Output;
use crate::viewer::ViewerOptions;

pub fn print_link(options: &ViewerOptions, output: Output) -> anyhow::Result<()> {
    let (client, has_grant) = options.connect()?;
    let view = if has_grant { "building" } else { "box" };
    let token = client
        .token
        .map(|token| format!("&token={token}"))
        .unwrap_or_default();
    let link = format!("{}/#{view}{token}", client.url);
    output.print_result(json!({"url": link}), &link)?;
    if has_grant && !output.is_json {
        eprintln!(
            "Open this link in a browser, and keep it to yourself. It works for {} hours, or until that box restarts.",
            GRANT_LIFETIME.as_secs() / 3600
        );
    }
    Ok(())
}
