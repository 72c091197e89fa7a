//! The routes through which a client learns the box's certificate.

use axum::extract::Query;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use kvmesh_core::identity::KeyPair;

use super::error::ApiError;
use crate::config::HttpConfig;
use crate::tls::proof::{Challenge, PROOF_PATH, Proof};
use crate::tls::{CERTIFICATE_PATH, ServerCertificate};

/// These routes are outside the access policy: every TLS handshake shows the certificate, and a
/// command sends the API key only after the proof.
pub fn create_tls_router(
    certificate: &ServerCertificate,
    key_pair: KeyPair,
    config: &HttpConfig,
) -> Router {
    let (info, digest) = (certificate.info.clone(), certificate.digest);
    let api_key = config.api_key.clone();
    let create_proof = async move |Query(challenge): Query<Challenge>| {
        let create_error = |message| ApiError::new(StatusCode::BAD_REQUEST, message);
        let api_key = api_key.ok_or_else(|| {
            create_error("the box has no http.api_key, so reach it with http:// on loopback".into())
        })?;
        Proof::create(&challenge, &api_key, &key_pair, &digest)
            .map(Json)
            .map_err(|error| create_error(error.to_string()))
    };
    Router::new()
        .route(CERTIFICATE_PATH, get(async move || Json(info)))
        .route(PROOF_PATH, get(create_proof))
}

/// Answers every plain request from outside `http.plain_networks`.
pub fn create_plain_refusal_router() -> Router {
    Router::new().fallback(async || {
        let message =
            "this address is not in http.plain_networks, so use https:// with the same port";
        ApiError::new(StatusCode::FORBIDDEN, message)
    })
}
