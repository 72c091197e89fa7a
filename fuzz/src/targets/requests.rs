//! HTTP requests to every route of an enrolled box.

use crate::http::send_request;
use crate::simulated_mesh::{SimulatedBox, create_operator, run_on_network};

const MAX_REQUEST_COUNT: usize = 4;

/// A form feed separates requests. Each must end, and none with status 500.
pub fn check_requests(input: &[u8]) {
    run_on_network(1, async |network| {
        let server = SimulatedBox::start(network.start_node(0), 0).await;
        let operator = create_operator();
        let publication = operator.publish_template(&server.mesh, "house", "Be brief.");
        publication
            .await
            .expect("a single box confirms its own change");
        for text in input.split(|byte| *byte == b'\x0c').take(MAX_REQUEST_COUNT) {
            send_request(&server.router, text).await;
        }
        server.check_answer("Be brief.").await;
    });
}
