//! The policies that the lab injects into a `textbook` node. They use the node's own transport,
//! engine, store and fetch path.

mod central;
mod flood;
mod full_resend;

use std::sync::Arc;

use kvmesh_node::{Node, NodeConfig};
use kvmesh_platform::Platform;
use tokio_util::sync::CancellationToken;

use crate::cluster::ClusterSettings;
use crate::policy::LabPolicy;
use central::Central;
use flood::FloodLocator;

#[derive(Clone)]
enum Injection {
    None,
    Central(Central),
    Flood,
    FullResend,
}

/// One node's additions for one start. Does nothing under a policy that needs none.
#[derive(Clone)]
pub struct Baseline {
    injection: Injection,
    /// Cancelled at the end of the history.
    history: CancellationToken,
}

impl Baseline {
    pub fn new(settings: &ClusterSettings, node: usize) -> Self {
        Self {
            injection: match settings.policy {
                LabPolicy::Central => Injection::Central(Central::new(settings, node)),
                LabPolicy::Flood => Injection::Flood,
                LabPolicy::FullResend => Injection::FullResend,
                _ => Injection::None,
            },
            history: CancellationToken::new(),
        }
    }

    /// Called before the node starts.
    pub fn configure_node(&self, config: &mut NodeConfig, platform: &Platform) {
        match &self.injection {
            Injection::Central(central) => central.configure_node(config),
            Injection::Flood => {
                config.locator = Some(Arc::new(FloodLocator {
                    platform: platform.clone(),
                    history: self.history.clone(),
                }));
            }
            Injection::FullResend | Injection::None => {}
        }
    }

    /// Called after the node has started.
    pub fn start(&self, node: &Node, platform: &Platform) {
        let Some(mesh) = node.mesh() else { return };
        let transport = mesh.transport();
        match &self.injection {
            Injection::Central(central) => central.start(node, transport, platform),
            Injection::Flood => flood::start(node, transport, platform, self.history.clone()),
            Injection::FullResend => {
                full_resend::start(node, transport, platform, self.history.clone());
            }
            Injection::None => {}
        }
    }

    /// `flood` and `full-resend` behave as `textbook` until this call.
    pub fn end_history(&self) {
        self.history.cancel();
    }
}
