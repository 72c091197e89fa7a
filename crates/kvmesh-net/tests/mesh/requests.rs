//! Requests for templates, and the quorum that they depend on.

use std::time::Duration;

use kvmesh_log::quorum::compute_write_size;
use kvmesh_net::mesh::{Mesh, TextTimeout};
use tokio::time::Instant;

use crate::cluster::{Cluster, has_template_text};

/// The longest wait for one quorum read.
pub const MAX_READ_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Response {
    Current,
    /// The box answers with the text that it has, and says so.
    NotCurrent,
    /// A 503 for a text that the box could not download.
    Refused,
}

pub async fn request_model(mesh: &Mesh, name: &str) -> Response {
    match mesh.wait_for_template(name, false).await {
        Ok(true) => Response::Current,
        Ok(false) => Response::NotCurrent,
        Err(TextTimeout) => Response::Refused,
    }
}

/// Requests the template "house", and returns the wait too.
pub async fn time_request(mesh: &Mesh) -> (Response, Duration) {
    let start_time = Instant::now();
    (request_model(mesh, "house").await, start_time.elapsed())
}

/// Requests the template "house", which must be current with `expected_text`. Returns the wait.
pub async fn expect_current_text(mesh: &Mesh, expected_text: &str) -> Duration {
    let (response, wait) = time_request(mesh).await;
    assert_eq!(response, Response::Current, "after {wait:?}");
    assert!(
        has_template_text(mesh, expected_text),
        "text is outdated after {wait:?}"
    );
    wait
}

impl Cluster {
    /// The members of the set that the box 0 knows, in index order.
    pub fn list_quorum_members(&self) -> Vec<usize> {
        let members = self.meshes[0].log().get_active_sets().collect_members();
        Vec::from_iter(
            (0..self.meshes.len()).filter(|index| members.contains(&self.get_id(*index))),
        )
    }

    /// Returns the fewest boxes that can confirm a change, and all others, each in index order.
    pub fn split_write_quorum(&self) -> (Vec<usize>, Vec<usize>) {
        let members = self.list_quorum_members();
        let holders = &members[..compute_write_size(members.len())];
        (0..self.meshes.len()).partition(|index| holders.contains(index))
    }

    pub fn kill_boxes(&self, indices: &[usize]) {
        for index in indices {
            self.network.kill_node(*index);
        }
    }

    pub async fn start_boxes(&mut self, indices: &[usize]) {
        for index in indices {
            self.start_box(*index).await;
        }
    }
}
