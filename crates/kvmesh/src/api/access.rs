//! Who may call the server: checks of the `Host`, `Origin` and `Authorization` headers.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use kvmesh_core::digest::Digest;
use kvmesh_net::mesh::Mesh;

use super::{ApiError, dashboard};
use crate::admin_messages::{BUILDING_PATH, GRANT_PATH};
use crate::config::HttpConfig;
use crate::data_directory::derive_link_token;
use crate::status::grant::Grant;
use crate::web_names::{parse_host, parse_origin};

/// What a request's bearer token proves.
pub enum Caller {
    Anonymous,
    /// Has the API key.
    Client,
    /// Has the link that the owner made for a browser. It cannot change the shared texts.
    Resident,
    /// Can read the data directory.
    Owner,
    Operator(Grant),
}

pub struct AccessPolicy {
    config: HttpConfig,
    owner_token: String,
    mesh: Option<Mesh>,
}

impl AccessPolicy {
    pub fn new(config: &HttpConfig, owner_token: String, mesh: Option<&Mesh>) -> Self {
        // `Config::validate` refuses the entries that do not parse.
        let parse_entries =
            |entries: &[String], parse_entry: fn(&str) -> anyhow::Result<String>| {
                entries
                    .iter()
                    .flat_map(|entry| parse_entry(entry))
                    .collect()
            };
        Self {
            config: HttpConfig {
                allowed_hosts: parse_entries(&config.allowed_hosts, parse_host),
                allowed_origins: parse_entries(&config.allowed_origins, parse_origin),
                ..config.clone()
            },
            owner_token,
            mesh: mesh.cloned(),
        }
    }

    /// Public, and different after each start.
    pub fn derive_session_id(&self) -> Digest {
        Digest::compute(format!("kvmesh session {}", self.owner_token).as_bytes())
    }

    /// Returns a warning if plain HTTP is accepted on the mesh's interface, from its network.
    pub fn describe_plain_exposure(&self) -> Option<String> {
        let mesh = self.mesh.as_ref()?;
        let mesh_ip = mesh.get_member(&mesh.local_id())?.address.ip();
        let listen_address = self.config.listen_address;
        let is_listening = listen_address.ip().is_unspecified() || listen_address.ip() == mesh_ip;
        let is_remote = !listen_address.ip().is_loopback();
        let members = mesh.get_members();
        let mut member_ips = members.iter().map(|member| member.address.ip());
        (is_remote && is_listening && member_ips.any(|ip| self.config.is_in_plain_networks(ip))).then(|| {
            format!(
                "{listen_address} accepts plain HTTP from the mesh, where neighbors can read the API key and the prompts; \
                 set http.plain_networks to the flat's own network, such as 192.168.1.0/24, or to nothing"
            )
        })
    }

    pub fn identify_caller(&self, headers: &HeaderMap) -> Caller {
        let Some(token) = get_bearer_token(headers) else {
            return Caller::Anonymous;
        };
        // Comparing digests keeps the comparison's duration independent of the secret.
        let is_token = |secret: &String| {
            Digest::compute(token.as_bytes()) == Digest::compute(secret.as_bytes())
        };
        if is_token(&self.owner_token) {
            Caller::Owner
        } else if is_token(&derive_link_token(&self.owner_token)) {
            Caller::Resident
        } else if self.config.api_key.as_ref().is_some_and(is_token) {
            Caller::Client
        } else {
            let verify_token =
                |mesh: &Mesh| Grant::verify_token(token, &mesh.operator_key(), &mesh.local_id());
            self.mesh
                .as_ref()
                .and_then(verify_token)
                .map_or(Caller::Anonymous, Caller::Operator)
        }
    }

    /// Prevents DNS rebinding: a web page whose own name resolves to this box passes the origin check.
    fn check_host(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let Some(value) = headers.get(header::HOST) else {
            return Ok(());
        };
        let is_allowed = Authority::try_from(value.as_bytes()).is_ok_and(|authority| {
            let host = authority.host().trim_end_matches('.');
            host.eq_ignore_ascii_case("localhost")
                || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || self
                    .config
                    .allowed_hosts
                    .iter()
                    .any(|allowed| allowed.eq_ignore_ascii_case(host))
        });
        if is_allowed {
            return Ok(());
        }
        let message =
            format!("the host {value:?} is not allowed; add its name to http.allowed_hosts");
        Err(ApiError::new(StatusCode::FORBIDDEN, message))
    }

    /// Returns the origin if the request is cross-origin and allowed.
    fn check_origin(&self, headers: &HeaderMap) -> Result<Option<HeaderValue>, ApiError> {
        let Some(origin) = headers.get(header::ORIGIN) else {
            return Ok(None);
        };
        let is_same_origin = headers.get(header::HOST).is_some_and(|host| {
            ["http://", "https://"].iter().any(|scheme| {
                origin.as_bytes().strip_prefix(scheme.as_bytes()) == Some(host.as_bytes())
            })
        });
        if is_same_origin {
            Ok(None)
        } else if self
            .config
            .allowed_origins
            .iter()
            .any(|allowed| origin.as_bytes().eq_ignore_ascii_case(allowed.as_bytes()))
        {
            Ok(Some(origin.clone()))
        } else {
            let message =
                format!("the origin {origin:?} is not allowed; add it to http.allowed_origins");
            Err(ApiError::new(StatusCode::FORBIDDEN, message))
        }
    }

    fn check_api_key(&self, request: &Request) -> Result<(), ApiError> {
        let path = request.uri().path();
        // These reveal nothing about the box or its use.
        let is_public = path == "/healthz" || dashboard::is_file_path(path);
        if self.config.api_key.is_none() || is_public {
            return Ok(());
        }
        match self.identify_caller(request.headers()) {
            Caller::Client | Caller::Resident | Caller::Owner => return Ok(()),
            // The operator may not send prompts: their timing would reveal the private cache.
            Caller::Operator(_) if [BUILDING_PATH, GRANT_PATH].contains(&path) => return Ok(()),
            Caller::Operator(_) | Caller::Anonymous => {}
        }
        let message = "the API key is missing or wrong; send the value of http.api_key as `Authorization: Bearer KEY`";
        Err(ApiError::new(StatusCode::UNAUTHORIZED, message).with_code("invalid_api_key"))
    }
}

pub async fn enforce_access_policy(
    State(policy): State<Arc<AccessPolicy>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    policy.check_host(request.headers())?;
    let cross_origin = policy.check_origin(request.headers())?;
    if cross_origin.is_none() {
        check_fetch_site(&request)?;
    }
    let mut response = if cross_origin.is_some() && request.method() == Method::OPTIONS {
        create_preflight_response(request.headers())
    } else {
        match policy.check_api_key(&request) {
            Ok(()) => next.run(request).await,
            Err(error) => error.into_response(),
        }
    };
    if let Some(origin) = cross_origin {
        response
            .headers_mut()
            .insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        response
            .headers_mut()
            .insert(header::VARY, header::ORIGIN.into());
    }
    Ok(response)
}

/// Browsers send no `Origin` with another site's image or link. Only the page itself may be linked.
fn check_fetch_site(request: &Request) -> Result<(), ApiError> {
    let site = request.headers().get("Sec-Fetch-Site");
    // A web page's request in this mode has an `Origin`. That of a desktop application may lack it.
    let is_cors = request
        .headers()
        .get("Sec-Fetch-Mode")
        .is_some_and(|mode| mode == "cors");
    if site.is_none_or(|site| site == "same-origin" || site == "none")
        || is_cors
        || dashboard::is_file_path(request.uri().path())
    {
        return Ok(());
    }
    let message = "a request from another site needs an Origin that is in http.allowed_origins";
    Err(ApiError::new(StatusCode::FORBIDDEN, message))
}

fn create_preflight_response(request_headers: &HeaderMap) -> Response {
    let mut response = (
        StatusCode::NO_CONTENT,
        [(header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST")],
    )
        .into_response();
    if let Some(names) = request_headers.get(header::ACCESS_CONTROL_REQUEST_HEADERS) {
        response
            .headers_mut()
            .insert(header::ACCESS_CONTROL_ALLOW_HEADERS, names.clone());
    }
    response
}

fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers
        .get(header::AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
