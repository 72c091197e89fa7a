//! Loads the records, and starts the transport and the mesh's tasks.

use std::sync::Arc;

use kvmesh_platform::Platform;
use kvmesh_records::{MeshError, Storage};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::handle::{Inner, Mesh};
use super::state::{MeshChange, MeshConfig, State};
use crate::gateway::GatewayState;
use crate::log::names::Names;
use crate::log::{CurrencyDriver, Log, StoredLog};
use crate::transport::{Service, Transport};

impl Mesh {
    /// Loads the stored records and starts the transport. Joining continues in the background.
    pub async fn start(platform: &Platform, config: MeshConfig) -> Result<Self, MeshError> {
        let credentials = &config.credentials;
        let (storage, records) = Storage::load(&*platform.disk, &credentials.operator).await?;
        let stored_log = StoredLog::load(&*platform.disk, credentials.operator).await?;
        let mut state = State::new(&config, &records, platform.fork_rng());
        // A segment whose sync failed before a kill is readable, but no later sync makes it durable.
        // So this box confirms no loaded record before it has written it again.
        state.unsaved_ids = (state.records.iter_revocations())
            .map(|record| record.id)
            .collect();
        state.save_deadline = (!state.unsaved_ids.is_empty()).then(Instant::now);
        let state = Arc::new(Mutex::new(state));
        let boundary = state.lock().zone_boundary.clone();
        let transport = Transport::start(platform, &credentials.key_pair, state.clone());
        state.lock().link_table.peers = transport.peers().clone();
        let local_id = credentials.key_pair.public_key();
        let currency = state.lock().currency.clone();
        let log = Log::start(
            platform,
            &transport,
            state.clone(),
            currency,
            local_id,
            credentials.zone(),
            stored_log,
        );
        let inner = Inner {
            names: Names::new(log.clone(), credentials.key_pair.clone()),
            log,
            gateway: GatewayState::new(boundary),
            platform: platform.clone(),
            transport,
            local_id,
            operator_key: credentials.operator,
            fingerprint: config.fingerprint.into(),
            join_addresses: config.join_addresses,
            own_join_addresses: Mutex::default(),
            state,
            storage: storage.into(),
        };
        let mesh = Self {
            inner: Arc::new(inner),
        };
        mesh.import_old_records(&records);
        mesh.log().load_templates().await;
        let state = mesh.inner.state.clone();
        let notify = move || {
            state
                .lock()
                .notify_subscribers(MeshChange::PublishedTemplates)
        };
        platform.spawn(mesh.log().clone().follow_templates(notify));
        mesh.expect_congestion();
        mesh.publish_membership(None);
        mesh.lock_state().schedule_link_selection();
        let datagrams = mesh.transport().receive_datagrams(Service::Records);
        platform.spawn(mesh.clone().serve_requests(datagrams));
        platform.spawn(mesh.clone().run_driver());
        platform.spawn(mesh.clone().run_batcher());
        platform.spawn(mesh.clone().submit_withheld_records());
        platform.spawn(mesh.clone().run_join_loop());
        for &address in &mesh.inner.join_addresses {
            platform.spawn(mesh.clone().watch_join_address(address));
        }
        platform.spawn(mesh.clone().search_after_address_changes());
        let currency_driver = CurrencyDriver {
            log: mesh.log().clone(),
            join_addresses: mesh.inner.join_addresses.clone(),
        };
        platform.spawn(currency_driver.run());
        platform.spawn(mesh.clone().retry_unread_segments());
        mesh.gateway().start(platform);
        let key_source = mesh.clone();
        let collect_former_keys = Arc::new(move || key_source.collect_former_keys());
        mesh.log().refresh_members();
        mesh.names().start(collect_former_keys).await;
        Ok(mesh)
    }
}
