//! Loads the records, and starts the transport and the mesh's tasks.

use std::sync::Arc;

use kvmesh_platform::Platform;
use kvmesh_records::{MeshError, Storage, Topic};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::address_search::AddressSearch;
use super::broadcast::Broadcaster;
use super::comparison::Comparer;
use super::driver::Driver;
use super::handle::{Inner, Mesh};
use super::join::Joiner;
use super::membership::OwnMembership;
use super::persistence::{RecordStore, StoredState};
use super::replica::RecordReplica;
use super::server::RecordServer;
use super::state::{MeshChange, MeshConfig, State};
use crate::gateway::GatewayState;
use crate::log::names::Names;
use crate::log::{CurrencyDriver, Log};
use crate::transport::{Service, Transport};

impl Mesh {
    /// Loads the stored records and starts the transport. Joining continues in the background.
    pub async fn start(platform: &Platform, config: MeshConfig) -> Result<Self, MeshError> {
        let credentials = &config.credentials;
        let stored = StoredState::load(&*platform.disk, credentials.operator).await?;
        let mut state = State::new(&config, stored.create_record_set(), platform.fork_rng());
        let StoredState {
            storage,
            records,
            log: stored_log,
        } = stored;
        // A segment whose sync failed before a kill is readable, but no later sync makes it durable.
        // So this box confirms no loaded record before it has written it again.
        state.unsaved_ids = (state.records.iter_topic(Topic::Revocation))
            .map(|record| record.id)
            .collect();
        state.save_deadline = (!state.unsaved_ids.is_empty()).then(Instant::now);
        state.min_current_bytes = storage.compute_min_current_bytes();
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
        let replica = Arc::new(RecordReplica {
            platform: platform.clone(),
            transport,
            local_id,
            operator_key: credentials.operator,
            state: state.clone(),
        });
        let names = Names::new(log.clone(), credentials.key_pair.clone());
        let gateway = GatewayState::new(boundary, credentials.key_pair.clone());
        let inner = Inner::new(replica, log, names, gateway, storage, config);
        let mesh = Self {
            inner: Arc::new(inner),
        };
        mesh.inner.store.import_old_records(&records);
        mesh.log().load_templates().await;
        let notify = move || {
            state
                .lock()
                .notify_subscribers(MeshChange::PublishedTemplates)
        };
        platform.spawn(mesh.log().clone().follow_templates(notify));
        mesh.inner.start_tasks();
        mesh.gateway().start(platform);
        let former_members = mesh.lock_state().former_members.clone();
        let source = mesh.clone();
        let count_revoked_boxes = move || source.lock_state().records.iter_revoked_ids().count();
        platform.spawn((mesh.gateway()).pull_from_former_members(
            former_members,
            count_revoked_boxes,
            platform.clone(),
        ));
        let key_source = mesh.clone();
        let collect_former_keys = Arc::new(move || key_source.collect_former_keys());
        mesh.log().refresh_members();
        mesh.names().start(collect_former_keys).await;
        Ok(mesh)
    }
}

impl Inner {
    fn new(
        replica: Arc<RecordReplica>,
        log: Log,
        names: Names,
        gateway: Arc<GatewayState>,
        storage: Storage,
        config: MeshConfig,
    ) -> Self {
        let broadcaster = Broadcaster {
            replica: replica.clone(),
        };
        let membership = Arc::new(OwnMembership::new(replica.clone(), config.fingerprint));
        let comparer = Arc::new(Comparer {
            replica: replica.clone(),
            log: log.clone(),
            membership: membership.clone(),
            broadcaster: broadcaster.clone(),
        });
        let joiner = Arc::new(Joiner {
            replica: replica.clone(),
            log: log.clone(),
            membership: membership.clone(),
            comparer: comparer.clone(),
            gateway: gateway.clone(),
            join_addresses: config.join_addresses,
            own_join_addresses: Mutex::default(),
            refusal_counts: Mutex::default(),
        });
        let store = Arc::new(RecordStore {
            replica: replica.clone(),
            log: log.clone(),
            storage: storage.into(),
        });
        Self {
            replica,
            log,
            names,
            gateway,
            membership,
            comparer,
            joiner,
            store,
            broadcaster,
        }
    }

    fn start_tasks(&self) {
        let (replica, platform) = (&self.replica, &self.replica.platform);
        replica.expect_congestion();
        self.membership.publish_membership(None);
        replica.lock_state().schedule_link_selection();
        let server = RecordServer {
            replica: replica.clone(),
            comparer: self.comparer.clone(),
            broadcaster: self.broadcaster.clone(),
        };
        platform
            .spawn(server.serve_requests(replica.transport.receive_datagrams(Service::Records)));
        let driver = Driver {
            replica: replica.clone(),
            log: self.log.clone(),
            membership: self.membership.clone(),
            comparer: self.comparer.clone(),
            store: self.store.clone(),
        };
        platform.spawn(driver.run_driver());
        platform.spawn(self.broadcaster.clone().run_batcher());
        platform.spawn(self.broadcaster.clone().submit_withheld_records());
        platform.spawn(self.joiner.clone().run_join_loop());
        for &address in &self.joiner.join_addresses {
            platform.spawn(self.joiner.clone().watch_join_address(address));
        }
        let address_search = AddressSearch {
            replica: replica.clone(),
            comparer: self.comparer.clone(),
        };
        platform.spawn(address_search.search_after_address_changes());
        let currency_driver = CurrencyDriver {
            log: self.log.clone(),
            join_addresses: self.joiner.join_addresses.clone(),
        };
        platform.spawn(currency_driver.run());
        platform.spawn(self.store.clone().retry_unread_segments());
    }
}
