//! The blocking HTTP client through which commands reach a running box.

use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use clap::Args;
use kvmesh_net::operator::ChangeError;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use ureq::http::{Response, StatusCode, Uri};
use ureq::{Agent, Body};

use crate::cli::ConfigOptions;
use crate::config::DEFAULT_HTTP_PORT;
use crate::data_directory::{DirectoryLock, Endpoint};
use crate::status::local::{LocalStatus, STATUS_PATH};
use crate::terminal::sanitize_text;

/// Of an error whose message says why a saved change is not confirmed.
pub const UNCONFIRMED_CODE: &str = "unconfirmed";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Until the response's header. A streamed answer may take longer.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
/// Fits several hundred templates of the largest size.
const MAX_RESPONSE_BYTES: u64 = 256 << 20;

#[derive(Args, Clone, Debug)]
pub struct ClientOptions {
    #[command(flatten)]
    pub config_options: ConfigOptions,
    /// The box's URL, such as http://192.0.2.7:11435 [default: that of the box on this machine]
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

pub struct Client {
    pub url: String,
    /// The API key, the owner's token or the operator's.
    pub token: Option<String>,
    agent: Agent,
}

/// Accepts a host without a scheme, and then also without a port.
fn parse_url(text: &str) -> anyhow::Result<String> {
    // OpenAI's clients are configured with the URL of /v1.
    let text = text.trim().trim_end_matches('/').trim_end_matches("/v1");
    let url: Uri = text.parse()?;
    match (url.scheme_str(), url.port()) {
        (Some("http"), _) => Ok(text.to_owned()),
        (Some(scheme), _) => bail!("a box speaks http, not {scheme}"),
        (None, Some(_)) => Ok(format!("http://{text}")),
        (None, None) => Ok(format!("http://{text}:{DEFAULT_HTTP_PORT}")),
    }
}

impl ClientOptions {
    pub fn connect(&self) -> anyhow::Result<Client> {
        if let Some(url) = &self.url {
            // A variable that was set from a file with CRLF ends in a carriage return.
            let api_key = self.api_key.as_deref().map(|key| key.trim().to_owned());
            return Ok(Client::new(url, api_key));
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
        Ok(Client::new(&endpoint.url, Some(endpoint.owner_token)))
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
        Self {
            url: url.trim_end_matches('/').to_owned(),
            token,
            agent: config.into(),
        }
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
            .map_err(|error| anyhow!("cannot reach the box at {}: {error}; check that it is running, that the URL has its port (by default {DEFAULT_HTTP_PORT}), and that its http.listen_address accepts this computer", self.url))?
            .into_parts();
        if parts.status.is_success() {
            return Ok(body);
        }
        let error = body.read_json::<Value>().unwrap_or_default()["error"].clone();
        if parts.status == StatusCode::UNAUTHORIZED {
            bail!(
                "{} refused the API key; pass the box's http.api_key as --api-key or in KVMESH_API_KEY",
                self.url
            );
        }
        match error.as_str().or(error["message"].as_str()) {
            Some(message) if error["code"] == UNCONFIRMED_CODE => {
                bail!(ChangeError::Unconfirmed(sanitize_text(message)))
            }
            Some(message) => bail!("{}", sanitize_text(message)),
            None => bail!("{} answered with status {}", self.url, parts.status),
        }
    }
}
