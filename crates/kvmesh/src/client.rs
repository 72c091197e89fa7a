//! The blocking HTTP client through which commands reach a running box.

use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use clap::Args;
use kvmesh_core::identity::NodeId;
use kvmesh_net::operator::Route;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use ureq::http::{Response, StatusCode, Uri};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{Connector, TcpConnector};
use ureq::{Agent, Body};

use crate::config::DEFAULT_HTTP_PORT;
use crate::config_options::ConfigOptions;
use crate::data_directory::{DirectoryLock, Endpoint};
use crate::status::local::{LocalStatus, STATUS_PATH};
use crate::terminal::sanitize_text;
use crate::tls::PinningConnector;
use crate::tls::proof::{PROOF_PATH, ProofVerifier};

/// Of an error whose message says why a saved change is not confirmed.
pub const UNCONFIRMED_CODE: &str = "unconfirmed";
const API_KEY_ADVICE: &str = "pass the box's http.api_key as --api-key or in KVMESH_API_KEY";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Until the response's header. A streamed answer may take longer.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
/// Fits several hundred templates of the largest size.
const MAX_RESPONSE_BYTES: u64 = 256 << 20;

#[derive(Args, Clone, Debug)]
pub struct ClientOptions {
    #[command(flatten)]
    pub config_options: ConfigOptions,
    /// The box's URL, such as https://192.0.2.7:11435 [default: that of the box on this machine]
    #[arg(long, env = "KVMESH_URL", value_parser = parse_url)]
    pub url: Option<String>,
    /// The API key of the box at --url
    #[arg(
        long,
        env = "KVMESH_API_KEY",
        hide_env_values = true,
        value_name = "KEY"
    )]
    pub api_key: Option<String>,
}

/// The message of a response with [`UNCONFIRMED_CODE`].
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UnconfirmedError(String);

/// The message of another response with the status 409.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ConflictError(String);

pub struct Client {
    pub url: String,
    /// The API key, the owner's token or the operator's.
    pub token: Option<String>,
    /// See [`Endpoint::start_id`]. Only for the local box.
    pub start_id: Option<u32>,
    /// The enrolled key that has signed the certificate. `None` without TLS.
    pub box_id: Option<NodeId>,
    /// If set, a gateway of another zone answers the operator's requests.
    pub route: Option<Route>,
    agent: Agent,
    connector: PinningConnector,
}

/// Accepts a host without a scheme, and then also without a port. Only loopback is reached without
/// TLS, whatever the scheme: a box serves both on one port, and neighbors may relay the connection.
fn parse_url(text: &str) -> anyhow::Result<String> {
    // OpenAI's clients are configured with the URL of /v1.
    let text = text.trim().trim_end_matches('/').trim_end_matches("/v1");
    let url: Uri = text.parse()?;
    let host = url.host().context("the URL has no host")?;
    let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
    let is_loopback = host.eq_ignore_ascii_case("localhost") || ip.is_ok_and(|ip| ip.is_loopback());
    let (is_tls, default_port) = match url.scheme_str() {
        Some("https") => (true, 443),
        Some("http") => (!is_loopback, 80),
        None => (!is_loopback, DEFAULT_HTTP_PORT),
        Some(scheme) => bail!("a box speaks https and http, not {scheme}"),
    };
    let scheme = if is_tls { "https" } else { "http" };
    // `Uri` treats an invalid port as absent.
    let port = match url
        .authority()
        .and_then(|authority| authority.as_str().strip_prefix(host))
    {
        Some("") => default_port,
        _ => url
            .port_u16()
            .context("the port of the URL must be a number up to 65535")?,
    };
    let path = url.path().trim_end_matches('/');
    Ok(format!("{scheme}://{host}:{port}{path}"))
}

impl ClientOptions {
    pub fn connect(&self) -> anyhow::Result<Client> {
        if let Some(url) = &self.url {
            // A variable that was set from a file with CRLF ends in a carriage return.
            let api_key = self.api_key.as_deref().map(|key| key.trim().to_owned());
            let mut client = Client::new(url, None);
            if url.starts_with("https:") {
                client.box_id = Some(client.authenticate_box(api_key.as_deref())?);
            }
            client.token = api_key;
            return Ok(client);
        }
        let data_directory = self.config_options.load_config()?.data_directory;
        let advice = "on a box, start `kvmesh serve` and run this command with sudo or with its --data-directory; \
            from another computer, pass --url and --api-key, or set KVMESH_URL and KVMESH_API_KEY";
        // After the server has stopped, another program may own its port.
        if !DirectoryLock::is_held(&data_directory) {
            bail!(
                "no box is running in {}; {advice}",
                data_directory.display()
            );
        }
        let endpoint =
            Endpoint::load(&data_directory).context("the box is still starting; try again")?;
        Ok(Client {
            start_id: Some(endpoint.start_id),
            ..Client::new(&endpoint.url, Some(endpoint.owner_token))
        })
    }
}

impl Client {
    pub fn new(url: &str, token: Option<String>) -> Self {
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .max_redirects(0)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_recv_response(Some(RESPONSE_TIMEOUT))
            .build();
        let connector = PinningConnector::new();
        let connectors = ().chain(TcpConnector::default()).chain(connector.clone());
        Self {
            url: url.trim_end_matches('/').to_owned(),
            token,
            start_id: None,
            box_id: None,
            route: None,
            agent: Agent::with_parts(config, connectors, DefaultResolver::default()),
            connector,
        }
    }

    /// Sends nothing from which the peer could derive `api_key`.
    fn authenticate_box(&self, api_key: Option<&str>) -> anyhow::Result<NodeId> {
        let url = &self.url;
        let api_key =
            api_key.with_context(|| format!("{url} needs an API key; {API_KEY_ADVICE}"))?;
        let (verifier, challenge) = ProofVerifier::start(api_key);
        let path = format!("{PROOF_PATH}?message={}", hex::encode(challenge.message));
        let proof = self.get_json(&path)?;
        let digest = self.connector.get_certificate_digest();
        verifier
            .verify(&proof, digest.context("the connection has no certificate")?)
            .with_context(|| {
                format!(
                    "the API key is wrong, or another machine answers at {url}; {API_KEY_ADVICE}"
                )
            })
    }

    pub fn fetch_status(&self) -> anyhow::Result<LocalStatus> {
        self.get_json(STATUS_PATH)
    }

    pub fn is_enrolled(&self) -> anyhow::Result<bool> {
        Ok(self.fetch_status()?.membership.is_some())
    }

    pub fn get_json<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        self.parse_body(self.check_response(self.send_get_request(path))?, path)
    }

    fn send_get_request(&self, path: &str) -> Result<Response<Body>, ureq::Error> {
        self.authorize(self.agent.get(format!("{}{path}", self.url)))
            .call()
    }

    pub fn exchange_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        self.parse_body(self.post_json(path, body)?, path)
    }

    pub fn exchange_bytes<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &[u8],
    ) -> anyhow::Result<T> {
        let request = self.authorize(self.agent.post(format!("{}{path}", self.url)));
        self.parse_body(self.check_response(request.send(body))?, path)
    }

    fn parse_body<T: DeserializeOwned>(&self, body: Body, path: &str) -> anyhow::Result<T> {
        let bytes = body
            .into_with_config()
            .limit(MAX_RESPONSE_BYTES)
            .read_to_vec()?;
        serde_json::from_slice(&bytes)
            .with_context(|| format!("{}{path} sent an unexpected response (if the box runs an older kvmesh, upgrade it)", self.url))
    }

    pub fn post_json(&self, path: &str, body: &impl Serialize) -> anyhow::Result<Body> {
        self.check_response(
            self.authorize(self.agent.post(format!("{}{path}", self.url)))
                .send_json(body),
        )
    }

    fn authorize<B>(&self, request: ureq::RequestBuilder<B>) -> ureq::RequestBuilder<B> {
        match &self.token {
            Some(token) => request.header("Authorization", format!("Bearer {token}")),
            None => request,
        }
    }

    fn check_response(&self, result: Result<Response<Body>, ureq::Error>) -> anyhow::Result<Body> {
        let (parts, mut body) = result
            .map_err(|error| anyhow!("cannot reach the box at {}: {error}; check that it is running, that the URL has its port (by default {DEFAULT_HTTP_PORT}), that its http.listen_address accepts this computer, and that it runs a later kvmesh than 0.7.0", self.url))?
            .into_parts();
        if parts.status.is_success() {
            return Ok(body);
        }
        let error = body.read_json::<Value>().unwrap_or_default()["error"].clone();
        if parts.status == StatusCode::UNAUTHORIZED {
            bail!("{} refused the API key; {API_KEY_ADVICE}", self.url);
        }
        match error.as_str().or(error["message"].as_str()) {
            Some(message) if error["code"] == UNCONFIRMED_CODE => {
                bail!(UnconfirmedError(sanitize_text(message)))
            }
            Some(message) if parts.status == StatusCode::CONFLICT => {
                bail!(ConflictError(sanitize_text(message)))
            }
            Some(message) => bail!("{}", sanitize_text(message)),
            None => bail!("{} answered with status {}", self.url, parts.status),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_is_reached_without_tls() {
        for (text, expected_url) in [
            ("http://192.0.2.1:11435/v1/", "https://192.0.2.1:11435"),
            ("HTTP://box.local", "https://box.local:80"),
            ("http://127.0.0.1.example:1", "https://127.0.0.1.example:1"),
            ("192.0.2.1", "https://192.0.2.1:11435"),
            ("[2001:db8::1]:5", "https://[2001:db8::1]:5"),
            ("https://127.0.0.1:5", "https://127.0.0.1:5"),
            ("http://[::1]:5", "http://[::1]:5"),
            ("localhost", "http://localhost:11435"),
        ] {
            assert_eq!(parse_url(text).unwrap(), expected_url);
        }
    }

    #[test]
    fn invalid_port_is_not_replaced() {
        for text in ["https://192.0.2.1:114355", "box.local:1143s"] {
            assert!(parse_url(text).is_err(), "{text}");
        }
    }
}
