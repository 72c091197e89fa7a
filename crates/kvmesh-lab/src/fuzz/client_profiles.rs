//! Publishes client profiles under faults, so that the replay can still tell each version's content.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_clients::ClientProfile;
use kvmesh_log::client_profiles::sign_profile;
use tokio::time::timeout;

use crate::simulation::SimulatedCluster;
use crate::workload::ProfilePublication;

/// The one template that prompts select as their model. It is published once, before the first fault.
pub const CLIENT_TEMPLATE_NAME: &str = "assistant";
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(60);

/// Supports one name.
#[derive(Default)]
pub struct ProfilePublisher {
    /// By version, from 1.
    profiles: RefCell<Vec<Arc<ClientProfile>>>,
}

impl ProfilePublisher {
    /// A publication may fail, and then take effect or not. So if the node lacks an earlier one's
    /// version, this signs that version's profile again.
    pub async fn publish_profile(
        &self,
        cluster: &SimulatedCluster,
        publication: &ProfilePublication,
    ) {
        let ProfilePublication {
            node,
            name,
            profile,
        } = publication.clone();
        self.profiles.borrow_mut().push(profile);
        let (profiles, operator) = (self.profiles.borrow().clone(), cluster.operator().clone());
        let Ok(mesh) = cluster.get_mesh(node) else {
            return;
        };
        let publish = async move {
            let register = operator.read_snapshot(&mesh).await?.register;
            let sign_content = |profile: &ClientProfile| {
                let (key_pair, time_ms) = (operator.key_pair(), profiles.len() as u64);
                let text = profile.encode();
                sign_profile(key_pair, &register, &name, Some(&text), time_ms, [0; 16])
            };
            let version = sign_content(&profiles[0])?.version;
            // The task outlives PUBLICATION_TIMEOUT, so a later publication may have signed its version.
            let Some(profile) = profiles.get(version as usize - 1) else {
                return Ok(());
            };
            let change = sign_content(profile)?.change;
            Ok(operator.submit_site_change(&mesh, &change).await?)
        };
        let _ = timeout(PUBLICATION_TIMEOUT, cluster.run_on_node(node, publish)).await;
    }
}
