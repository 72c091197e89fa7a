//! Serves the dashboard's static files.

use std::sync::Arc;

use axum::Router;
use axum::http::header;
use axum::routing::get;

use super::Server;

/// Path, content type and content.
#[rustfmt::skip]
const FILES: [(&str, &str, &str); 8] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/dashboard.css", "text/css; charset=utf-8", include_str!("dashboard.css")),
    ("/dashboard.js", JAVASCRIPT_TYPE, include_str!("dashboard.js")),
    ("/ask.js", JAVASCRIPT_TYPE, include_str!("ask.js")),
    ("/page.js", JAVASCRIPT_TYPE, include_str!("page.js")),
    ("/box.js", JAVASCRIPT_TYPE, include_str!("box.js")),
    ("/named-templates.js", JAVASCRIPT_TYPE, include_str!("named-templates.js")),
    ("/building.js", JAVASCRIPT_TYPE, include_str!("building.js")),
];
const JAVASCRIPT_TYPE: &str = "text/javascript; charset=utf-8";
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";

pub fn is_file_path(path: &str) -> bool {
    FILES.iter().any(|(file_path, ..)| *file_path == path)
}

pub fn create_router() -> Router<Arc<Server>> {
    FILES
        .into_iter()
        .fold(Router::new(), |router, (path, content_type, content)| {
            let headers = [
                (header::CONTENT_TYPE, content_type),
                (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
                (header::CACHE_CONTROL, "no-cache"),
            ];
            router.route(path, get((headers, content)))
        })
}
