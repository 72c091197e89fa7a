//! The entries of `http.allowed_hosts` and `http.allowed_origins`, in the form that clients send.
//!
//! No error quotes an entry, because it could be a misplaced API key.

use std::net::Ipv6Addr;

use anyhow::{Context, ensure};

/// Returns the host name of `text`, which may also have a scheme, a port and a path.
pub fn parse_host(text: &str) -> anyhow::Result<String> {
    let text = text.trim();
    // A `Host` header always has brackets around an IPv6 address.
    if text.parse::<Ipv6Addr>().is_ok() {
        return Ok(format!("[{text}]"));
    }
    let address = text.split_once("://").map_or(text, |(_, address)| address);
    // A name with a final dot is the same name.
    Ok(split_address(address)?.0.trim_end_matches('.').to_owned())
}

/// Returns the `Origin` header that a page at the URL `text` sends.
pub fn parse_origin(text: &str) -> anyhow::Result<String> {
    let text = text.trim().to_ascii_lowercase();
    // Pages without a host send these.
    if ["null", "file://"].contains(&text.as_str()) {
        return Ok(text);
    }
    let (scheme, address) = text
        .split_once("://")
        .filter(|(scheme, _)| scheme.starts_with(|first: char| first.is_ascii_alphabetic()))
        .context("it has no scheme; write it like \"https://chat.example\"")?;
    let (host, port) = split_address(address)?;
    Ok(match (scheme, port) {
        (_, None) | ("http", Some(80)) | ("https", Some(443)) => format!("{scheme}://{host}"),
        (_, Some(port)) => format!("{scheme}://{host}:{port}"),
    })
}

/// Returns the lowercase host and the port of `HOST[:PORT][/PATH]`.
fn split_address(address: &str) -> anyhow::Result<(String, Option<u16>)> {
    ensure!(
        !address.contains('*'),
        "wildcards are not supported; list each name"
    );
    let authority = address.split(['/', '?', '#']).next().unwrap_or_default();
    let (host, port) = match authority
        .rsplit_once(':')
        .filter(|_| !authority.ends_with(']'))
    {
        Some((host, port)) => (host, Some(port.parse().context("its port is invalid")?)),
        None => (authority, None),
    };
    let ipv6_text = host
        .strip_prefix('[')
        .and_then(|text| text.strip_suffix(']'));
    if let Some(Ok(address)) = ipv6_text.map(str::parse::<Ipv6Addr>) {
        return Ok((format!("[{address}]"), port));
    }
    ensure!(
        host.starts_with(|first: char| first != '.')
            && host
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte)),
        "it must be one whole name of ASCII letters, digits, hyphens and dots; write an international name in its xn-- form"
    );
    Ok((host.to_ascii_lowercase(), port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_become_what_clients_send() {
        for text in ["Box.local", " box.local:11435", "http://box.local:11435/v1"] {
            assert_eq!(parse_host(text).unwrap(), "box.local");
        }
        for (text, expected_origin) in [
            ("https://Chat.example/", "https://chat.example"),
            ("HTTPS://chat.example:443/c/1?x", "https://chat.example"),
            ("http://chat.example:443", "http://chat.example:443"),
            ("http://[0::1]:3000", "http://[::1]:3000"),
            ("app://obsidian.md", "app://obsidian.md"),
            ("null", "null"),
        ] {
            assert_eq!(parse_origin(text).unwrap(), expected_origin);
        }
    }

    #[test]
    fn entries_that_cannot_match_are_refused() {
        for text in [
            "",
            "*",
            "*.local",
            ".local",
            "a.local, b.local",
            "büro.local",
            "a:http",
            "a@b",
        ] {
            assert!(parse_host(text).is_err(), "{text}");
            assert!(parse_origin(&format!("https://{text}")).is_err(), "{text}");
        }
        assert!(parse_origin("chat.example").is_err());
    }
}
