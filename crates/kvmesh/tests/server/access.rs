//! API keys, browser origins, host names and the owner's token.

use std::os::unix::fs::PermissionsExt;

use kvmesh::data_directory::Endpoint;

use crate::harness::TestBox;

fn get_status_code(test_box: &TestBox, path: &str, headers: &[(&str, &str)]) -> u16 {
    test_box.send_request("GET", path, headers, "").status
}

#[test]
fn api_key_is_required_on_all_but_public_routes() {
    let test_box = TestBox::start_with(|test_box| {
        test_box.config.http.api_key = Some("0123456789abcdef".into())
    });
    for path in ["/v1/models", "/api/tags", "/metrics", "/status"] {
        assert_eq!(get_status_code(&test_box, path, &[]), 401);
        assert_eq!(
            get_status_code(
                &test_box,
                path,
                &[("Authorization", "Bearer 0123456789abcde")]
            ),
            401
        );
        assert_eq!(
            get_status_code(
                &test_box,
                path,
                &[("Authorization", "Bearer 0123456789abcdef")]
            ),
            200
        );
    }
    let url_option = format!("--url={}/v1/\r", test_box.url);
    test_box.run_json_command(&["status", &url_option, "--api-key=0123456789abcdef\r"]);
    test_box.assert_failure(
        &["status", &url_option, "--api-key=wrong"],
        "KVMESH_API_KEY",
    );
    assert_eq!(get_status_code(&test_box, "/healthz", &[]), 200);
    assert_eq!(get_status_code(&test_box, "/", &[]), 200);
    assert_eq!(
        test_box.run_json_command(&["status"])["report"]["model_name"],
        "stand-in"
    );
}

#[test]
fn foreign_origins_and_hosts_are_refused_unless_allowed() {
    let test_box = TestBox::start_with(|test_box| {
        test_box.config.http.allowed_origins = vec!["https://chat.example".into()];
        test_box.config.http.allowed_hosts = vec!["box.example".into()];
    });
    for (name, value, expected_status) in [
        ("Origin", "https://other.example", 403),
        ("Origin", "https://chat.example.other.example", 403),
        ("Origin", "null", 403),
        ("Origin", "https://chat.example", 200),
        ("Origin", &test_box.url, 200),
        ("Host", "other.example", 403),
        ("Host", "localhost.other.example:80", 403),
        ("Host", "BOX.example:80", 200),
        ("Host", "[::1]:80", 200),
    ] {
        assert_eq!(
            get_status_code(&test_box, "/v1/models", &[(name, value)]),
            expected_status,
            "{name}: {value}"
        );
    }
    let headers = [
        ("Origin", "https://chat.example"),
        ("Access-Control-Request-Headers", "authorization"),
    ];
    let response = test_box.send_request("OPTIONS", "/api/chat", &headers, "");
    assert_eq!(response.status, 204);
    assert_eq!(
        response.headers["access-control-allow-origin"],
        "https://chat.example"
    );
    assert_eq!(
        response.headers["access-control-allow-headers"],
        "authorization"
    );
}

#[test]
fn administration_needs_the_owner_token() {
    let test_box = TestBox::start_member("1A", None);
    let data_directory = &test_box.config.data_directory;
    assert_eq!(
        data_directory
            .join("endpoint.json")
            .metadata()
            .unwrap()
            .permissions()
            .mode()
            & 0o077,
        0
    );
    let authorization = format!(
        "Bearer {}",
        Endpoint::load(data_directory).unwrap().owner_token
    );
    for (headers, expected_status) in [
        (vec![], 403),
        (vec![("Authorization", authorization.as_str())], 200),
    ] {
        assert_eq!(
            get_status_code(&test_box, "/admin/building", &headers),
            expected_status
        );
        let response = test_box.send_request(
            "POST",
            "/admin/shared-texts",
            &headers,
            r#"{"name":"a","text":"b c"}"#,
        );
        assert_eq!(response.status, expected_status);
    }
}
