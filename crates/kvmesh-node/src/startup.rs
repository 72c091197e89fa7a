//! Creates a node's components, connects them, and starts their tasks.

use std::sync::{Arc, OnceLock};

use kvmesh_core::identity::KeyPair;
use kvmesh_core::key::{BLOCK_TOKENS, PrivateSalt};
use kvmesh_core::layout::{KeySpace, LegacyKeys};
use kvmesh_engine::{Model, ModelInfo};
use kvmesh_net::mesh::Mesh;
use kvmesh_net::neighbors::{NeighborConfig, Neighbors};
use kvmesh_net::transport::Service;
use kvmesh_platform::Platform;
use kvmesh_store::{Store, StoreConfig};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::background::budgets::BackgroundBudgets;
use crate::background::maintenance::{Maintenance, load_node_state};
use crate::background::runner::JobRunner;
use crate::cache::BlockCache;
use crate::client_profiles::ProfilePreparer;
use crate::demand::advertisements::Advertisements;
use crate::demand::advertiser::Advertiser;
use crate::demand::member_share::MemberShares;
use crate::demand::pacing::Pacer;
use crate::demand::rendezvous;
use crate::demand::rendezvous::client::RendezvousClient;
use crate::demand::rendezvous::server::RendezvousServer;
use crate::demand::texts::TextExchange;
use crate::distribution::Files;
use crate::environment::{Environment, Peers};
use crate::household::Household;
use crate::mesh_records::RecordFollower;
use crate::placement::eviction::Evictor;
use crate::placement::pinning::Pinner;
use crate::placement::planner::Replicator;
use crate::placement::saver::Saver;
use crate::placement::valuation::Valuator;
use crate::policy::Policy;
use crate::prompt::answer::PromptRunner;
use crate::prompt::fetch::Fetcher;
use crate::prompt::locator::HolderLocator;
use crate::prompt::prefill::Prefiller;
use crate::prompt::submission::Submitter;
use crate::recovery::audits::resume_audits;
use crate::recovery::legacy_blocks::LegacyRecovery;
use crate::scheduling::scheduler::Scheduler;
use crate::scheduling::sequence::EngineSequence;
use crate::scheduling::work_queue::WorkQueue;
use crate::status::NodeStatus;
use crate::summaries::Summaries;
use crate::templates::TemplateRegistry;
use crate::templates::withdrawal::Withdrawer;
use crate::transfer::upload::Uploader;
use crate::trust::Trust;
use crate::trust::blocklist::Blocklist;
use crate::trust::certification::Certifier;
use crate::trust::servable_blocks::ServableBlocks;
use crate::trust::verifier::Verifier;

/// Keeps the rate finite for an engine without compute delay.
const MAX_PREFILL_TOKENS_PER_S: f64 = 1e6;

#[derive(Clone)]
pub struct NodeConfig {
    pub key_pair: KeyPair,
    /// A resident who turns sharing off gets [`Policy::LOCAL_PRECOMPUTE`].
    pub policy: Policy,
    pub cache_budget_bytes: u64,
    /// Requests that may wait behind the running one.
    pub queue_capacity: usize,
    pub neighbors: NeighborConfig,
    /// Replaces the lookup in neighbors' summaries, for the lab's baselines.
    pub locator: Option<Arc<dyn HolderLocator>>,
}

/// The components that the methods of `Node` call.
pub struct NodeState {
    pub env: Arc<Environment>,
    pub templates: Arc<TemplateRegistry>,
    pub trust: Arc<Trust>,
    pub cache: Arc<BlockCache>,
    pub work: Arc<WorkQueue>,
    pub household: Arc<Household>,
    pub profile_preparer: Arc<ProfilePreparer>,
    pub saver: Arc<Saver>,
    pub submitter: Arc<Submitter>,
    pub withdrawer: Arc<Withdrawer>,
    pub maintenance: Arc<Maintenance>,
    pub legacy_recovery: Arc<LegacyRecovery>,
    pub files: Files,
}

impl NodeState {
    pub async fn start(
        platform: &Platform,
        config: NodeConfig,
        model: Model,
        mesh: Option<Mesh>,
    ) -> Self {
        let NodeConfig {
            key_pair,
            policy,
            cache_budget_bytes,
            queue_capacity,
            neighbors,
            locator,
        } = config;
        let Model {
            info,
            tokenizer,
            engine,
        } = model;
        let store_config = StoreConfig {
            fingerprint: info.fingerprint,
            budget_bytes: cache_budget_bytes,
            padding_bytes_per_token: info.padding_bytes_per_token,
        };
        let store = match policy.retains_other_models {
            true => Store::open_retaining_other_models(platform, store_config).await,
            false => Store::open(platform, store_config).await,
        };
        store.set_eviction_suspended(policy.suspends_eviction);
        let salt = store.load_private_salt().await;
        let legacy_keys =
            LegacyKeys::new(&key_pair, store.list_blocks().iter().map(|block| block.id));
        if let Some(mesh) = mesh.as_ref().filter(|_| !policy.uses_peers) {
            mesh.currency().enable_eager_reads();
        }
        let (summary_sender, summary_changes) = mpsc::unbounded_channel();
        let recovered = CancellationToken::new();
        let peers = match mesh.clone().filter(|_| policy.uses_peers) {
            Some(mesh) => {
                let neighbors = Neighbors::start(platform, &mesh, neighbors).await;
                let summaries = Summaries::start_with_changes(
                    platform,
                    &mesh,
                    &neighbors,
                    &store,
                    summary_changes,
                    recovered.clone().cancelled_owned(),
                );
                Some(Peers {
                    mesh,
                    neighbors,
                    summaries,
                })
            }
            None => None,
        };
        let (previous_uptime_s, usage, spending, rendezvous_table) = load_node_state(&store).await;
        let household_state = Household::load_state(&store).await;
        let blocklist = Blocklist::load(&*platform.disk).await;
        let status = NodeStatus {
            prefill_tokens_per_s: info.prefill_tokens_per_s.min(MAX_PREFILL_TOKENS_PER_S),
            cache_budget_bytes,
            ..NodeStatus::default()
        };
        let key_space = create_key_space(&info, salt, legacy_keys, policy);
        let env = Arc::new(Environment::new(
            platform.clone(),
            policy,
            key_pair,
            key_space,
            info,
            tokenizer,
            store,
            mesh,
            peers,
            previous_uptime_s,
            Mutex::new(status),
            Mutex::new(platform.fork_rng()),
        ));

        // Each component depends only on those above it.
        let templates = Arc::new(TemplateRegistry::new(env.clone()));
        let trust = Arc::new(Trust::new(env.clone(), templates.clone(), blocklist));
        let (cache, write_requests) = BlockCache::new(env.clone(), trust.clone(), usage);
        let cache = Arc::new(cache);
        let budgets = Arc::new(BackgroundBudgets::new(env.clone(), spending));
        let work = Arc::new(WorkQueue::new(env.clone(), cache.clone(), queue_capacity));
        let prefiller = Arc::new(Prefiller::new(env.clone(), trust.clone(), cache.clone()));
        let household = Arc::new(Household::new(
            env.clone(),
            templates.clone(),
            cache.clone(),
            prefiller.clone(),
            household_state,
        ));
        let profile_preparer = Arc::new(ProfilePreparer::new(
            env.clone(),
            templates.clone(),
            cache.clone(),
            budgets.clone(),
            work.clone(),
            prefiller.clone(),
            household.clone(),
        ));
        let advertisements = Arc::new(Advertisements::new(
            env.clone(),
            templates.clone(),
            trust.clone(),
            cache.clone(),
        ));
        let pacer = Arc::new(Pacer::new(env.clone()));
        let member_shares = Arc::new(MemberShares::new(
            env.clone(),
            cache.clone(),
            advertisements.clone(),
        ));
        let advertiser = Arc::new(Advertiser::new(
            env.clone(),
            templates.clone(),
            trust.clone(),
            advertisements.clone(),
            rendezvous_table,
        ));
        let texts = Arc::new(TextExchange::new(
            env.clone(),
            templates.clone(),
            advertisements.clone(),
            pacer.clone(),
        ));
        let verifier = Arc::new(Verifier::new(
            env.clone(),
            templates.clone(),
            trust.clone(),
            budgets.clone(),
            work.clone(),
            member_shares.clone(),
            advertiser.clone(),
            texts.clone(),
            cache.clone(),
        ));
        let rendezvous_server = Arc::new(RendezvousServer::new(
            env.clone(),
            advertisements.clone(),
            advertiser.clone(),
            verifier.clone(),
            member_shares.clone(),
        ));
        let rendezvous = Arc::new(RendezvousClient::new(
            env.clone(),
            templates.clone(),
            trust.clone(),
            cache.clone(),
            advertisements.clone(),
            advertiser.clone(),
            rendezvous_server.clone(),
        ));
        let certifier = Arc::new(Certifier::new(
            env.clone(),
            templates.clone(),
            trust.clone(),
            cache.clone(),
            budgets.clone(),
            work.clone(),
            advertisements.clone(),
            advertiser.clone(),
            verifier.clone(),
            rendezvous.clone(),
        ));
        let pinner = Arc::new(Pinner::new(
            env.clone(),
            templates.clone(),
            cache.clone(),
            work.clone(),
            advertisements.clone(),
        ));
        let valuator = Arc::new(Valuator::new(
            env.clone(),
            cache.clone(),
            advertisements.clone(),
        ));
        let evictor = Arc::new(Evictor::new(
            env.clone(),
            templates.clone(),
            cache.clone(),
            pinner.clone(),
            valuator.clone(),
        ));
        let saver = Arc::new(Saver::new(
            env.clone(),
            templates.clone(),
            cache.clone(),
            budgets.clone(),
            advertisements.clone(),
            pacer.clone(),
            rendezvous.clone(),
            evictor.clone(),
        ));
        let replicator = Arc::new(Replicator::new(
            env.clone(),
            templates.clone(),
            cache.clone(),
            budgets.clone(),
            work.clone(),
            advertisements.clone(),
            pacer.clone(),
            member_shares.clone(),
            texts.clone(),
            rendezvous.clone(),
            certifier.clone(),
            pinner.clone(),
            valuator.clone(),
            evictor.clone(),
            saver.clone(),
        ));
        let fetcher = Arc::new(Fetcher::new(
            env.clone(),
            trust.clone(),
            cache.clone(),
            prefiller.clone(),
            advertisements.clone(),
            rendezvous.clone(),
            locator,
        ));
        let uploader = Arc::new(Uploader::new(
            env.clone(),
            templates.clone(),
            trust.clone(),
            cache.clone(),
            certifier.clone(),
        ));
        let prompt_runner = Arc::new(PromptRunner::new(
            env.clone(),
            trust.clone(),
            cache.clone(),
            work.clone(),
            prefiller.clone(),
            household.clone(),
            certifier.clone(),
            profile_preparer.clone(),
        ));
        let job_runner = Arc::new(JobRunner::new(
            env.clone(),
            templates.clone(),
            trust.clone(),
            cache.clone(),
            budgets.clone(),
            prefiller.clone(),
            advertisements.clone(),
        ));
        let scheduler = Arc::new(Scheduler::new(
            env.clone(),
            cache.clone(),
            work.clone(),
            household.clone(),
            prompt_runner.clone(),
            job_runner.clone(),
            profile_preparer.clone(),
        ));
        let submitter = Arc::new(Submitter::new(
            env.clone(),
            templates.clone(),
            cache.clone(),
            work.clone(),
            household.clone(),
            fetcher.clone(),
            certifier.clone(),
            queue_capacity,
        ));
        let withdrawer = Arc::new(Withdrawer::new(
            env.clone(),
            templates.clone(),
            cache.clone(),
            work.clone(),
            advertiser.clone(),
            rendezvous.clone(),
        ));
        let record_follower = Arc::new(RecordFollower::new(
            env.clone(),
            templates.clone(),
            trust.clone(),
            work.clone(),
            household.clone(),
            advertisements.clone(),
            verifier.clone(),
            rendezvous.clone(),
            certifier.clone(),
            pinner.clone(),
            saver.clone(),
            replicator.clone(),
            profile_preparer.clone(),
        ));
        let maintenance = Arc::new(Maintenance::new(
            env.clone(),
            templates.clone(),
            trust.clone(),
            cache.clone(),
            budgets.clone(),
            advertiser.clone(),
            rendezvous.clone(),
            certifier.clone(),
            pinner.clone(),
            evictor.clone(),
        ));
        let legacy_recovery = Arc::new(LegacyRecovery::new(
            env.clone(),
            templates.clone(),
            trust.clone(),
            work.clone(),
            household.clone(),
            pinner.clone(),
        ));

        if let Some(mesh) = &env.mesh {
            platform.spawn(
                record_follower
                    .clone()
                    .follow_mesh_changes(mesh.subscribe()),
            );
        }
        record_follower.load_records().await;
        if let Some(peers) = &env.peers {
            let servable_blocks = ServableBlocks::new(
                env.clone(),
                templates.clone(),
                trust.clone(),
                advertisements,
                certifier.clone(),
                pacer.clone(),
                summary_sender,
            );
            platform.spawn(servable_blocks.follow_changes(recovered));
            let transport = peers.mesh.transport();
            transport
                .set_idempotence_check(Service::Rendezvous, rendezvous::messages::is_idempotent);
            platform.spawn(uploader.run_upload_server(transport.accept_streams(Service::Blocks)));
            platform.spawn(
                rendezvous_server
                    .run_rendezvous_server(transport.receive_datagrams(Service::Rendezvous)),
            );
            platform.spawn(texts.run_text_server(transport.receive_datagrams(Service::Texts)));
            platform.spawn(member_shares.run_storage());
            platform.spawn(certifier.clone().repair_certificates(peers.mesh.clone()));
            platform.spawn(certifier.clone().review_withheld_blocks());
            platform.spawn(certifier.clone().follow_signer_changes());
            platform.spawn(certifier.clone().poll_signer_changes(peers.mesh.clone()));
            if policy.attests {
                platform.spawn(resume_audits(env.clone(), templates.clone(), work.clone()));
            }
            if policy.replicates {
                platform.spawn(replicator.run_planner());
                platform.spawn(pacer.charge_unpaced_packets());
            }
        }
        platform.spawn(certifier.certify_queued_publications());
        platform.spawn(saver.clone().run_saver(write_requests));
        platform.spawn(scheduler.run_scheduler(EngineSequence::new(
            env.clone(),
            trust.clone(),
            cache.clone(),
            engine,
        )));
        platform.spawn(household.clone().run_prefix_saver());
        platform.spawn(profile_preparer.clone().run_planner());
        platform.spawn(maintenance.clone().run_maintenance());
        platform.spawn(legacy_recovery.clone().recompute_legacy_blocks());
        platform.spawn(maintenance.clone().save_blocklist_changes());
        Self {
            files: Files::start(env.clone()),
            env,
            templates,
            trust,
            cache,
            work,
            household,
            profile_preparer,
            saver,
            submitter,
            withdrawer,
            maintenance,
            legacy_recovery,
        }
    }
}

fn create_key_space(
    info: &ModelInfo,
    salt: Arc<OnceLock<PrivateSalt>>,
    legacy_keys: Option<LegacyKeys>,
    policy: Policy,
) -> KeySpace {
    let engine_alignment = info.state_reuse.get_alignment_tokens();
    KeySpace {
        fingerprint: info.fingerprint,
        salt,
        legacy_keys: legacy_keys.map(Arc::new),
        alignment_tokens: engine_alignment.max(if policy.uses_partial_blocks {
            1
        } else {
            BLOCK_TOKENS
        }),
    }
}
