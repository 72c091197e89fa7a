//! The interface of a running node.

use std::sync::Arc;

use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, KeyHash, Scope};
use kvmesh_core::layout::Layout;
use kvmesh_core::template::TemplateText;
use kvmesh_engine::{Model, ModelInfo, Prompt, PromptError, Tokenizer};
use kvmesh_net::mesh::Mesh;
use kvmesh_net::neighbors::Neighbors;
use kvmesh_platform::Platform;
use kvmesh_store::Store;
use rand::RngExt;

use crate::distribution::Files;
use crate::prompt::request::{Completion, CompletionRequest, SubmitError};
use crate::prompt::submission::Submitter;
use crate::rollouts::{LocalRollouts, require_model_files};
use crate::startup::{NodeConfig, NodeState};
use crate::status::NodeStatus;
use crate::summaries::Summaries;
use crate::templates::TemplateRegistry;
use crate::templates::profiles::LoadedProfile;
use crate::transfer::download::{Download, DownloadError, download_whole_blocks};

#[derive(Clone)]
pub struct Node(Arc<NodeState>);

impl Node {
    /// `mesh` is `None` on a box that is not enrolled: it then has only its local cache.
    pub async fn start(
        platform: &Platform,
        config: NodeConfig,
        model: Model,
        mesh: Option<Mesh>,
    ) -> Self {
        let local_rollouts = tokio::sync::watch::Sender::default().subscribe();
        Self::start_with_rollouts(platform, config, model, mesh, local_rollouts).await
    }

    /// For a box that switches its model, and so needs files that the log no longer lists.
    pub async fn start_with_rollouts(
        platform: &Platform,
        config: NodeConfig,
        model: Model,
        mesh: Option<Mesh>,
        local_rollouts: tokio::sync::watch::Receiver<LocalRollouts>,
    ) -> Self {
        let state = NodeState::start(platform, config, model, mesh.clone()).await;
        if let Some(mesh) = mesh {
            platform.spawn(require_model_files(
                mesh,
                state.files.clone(),
                local_rollouts,
            ));
        }
        Self(Arc::new(state))
    }

    pub(crate) fn record_event(&self, event: kvmesh_core::trace::Event) {
        self.0.env.record_event(event);
    }

    /// Tokenizes and queues a request. A server uses [`Node::submit_to_model`], which does not block.
    pub fn submit(&self, request: CompletionRequest) -> Result<Completion, SubmitError> {
        self.0.submitter.submit_prompt(request)
    }

    /// Replaces the texts that the resident registered as shareable on this box. The box stops
    /// serving those that are left out; [`Node::save_templates`] makes that durable.
    pub fn set_resident_templates(&self, texts: &[String]) -> Result<(), PromptError> {
        texts
            .iter()
            .try_for_each(|text| self.0.env.tokenizer.encode_template(text).map(drop))?;
        let previous_texts = self.0.templates.replace_resident_texts(texts);
        for text in previous_texts.iter().filter(|text| !texts.contains(text)) {
            self.0.withdrawer.withdraw_text(text);
        }
        self.0
            .env
            .platform
            .spawn(self.0.withdrawer.clone().withdraw_unregistered_texts());
        self.0.legacy_recovery.handle_resident_text_change();
        Ok(())
    }

    /// Stops serving a marked `text` and its state, until a prompt of this box marks it again.
    pub fn withdraw_text(&self, text: &str) {
        self.0.withdrawer.withdraw_text(text);
    }

    /// Writes the texts, certificates and withdrawals of this box. Returns whether the withdrawals are on flash.
    pub async fn save_templates(&self) -> bool {
        let library = self.0.templates.library();
        library.save_changes(&*self.0.env.platform.disk).await || !library.has_unsaved_withdrawal()
    }

    /// The texts that this box marked, by a header or by registration, and still serves.
    /// Omits those that would reveal one of `hidden_texts`.
    pub fn list_marked_texts(&self, hidden_texts: &[String]) -> Vec<Arc<str>> {
        let (templates, fingerprint) = (&self.0.templates, &self.0.env.key_space.fingerprint);
        let hidden_ids: Vec<_> = hidden_texts
            .iter()
            .map(|text| templates.derive_whole_text_id(text))
            .collect();
        let join_visible_text = |(id, text): (_, Arc<TemplateText>)| {
            let joined_text =
                (templates.join_text(&text)).map_or_else(|| text.suffix.clone(), |(text, _)| text);
            let is_hidden = hidden_texts
                .iter()
                .zip(&hidden_ids)
                .any(|(hidden, hidden_id)| {
                    joined_text.contains(hidden)
                        || templates
                            .library()
                            .is_marking_of(&id, fingerprint, *hidden_id, hidden)
                });
            (!is_hidden).then(|| joined_text.into())
        };
        // A text has an entry for each model that it was used with.
        let mut listed_texts = std::collections::BTreeSet::<Arc<str>>::new();
        (templates.library().list_marked_texts().into_iter())
            .filter_map(join_visible_text)
            .filter(|text: &Arc<str>| listed_texts.insert(text.clone()))
            .collect()
    }

    /// Fetches whole blocks from `holder`, as far as it serves them, for the lab's baselines.
    pub async fn fetch_blocks(&self, holder: NodeId, blocks: &[BlockId]) -> Vec<VerifiedBlock> {
        download_whole_blocks(&self.0.env, holder, blocks).await
    }

    pub fn lay_out_prompt(
        &self,
        prompt: &Prompt,
        shared_prefix_bytes: usize,
    ) -> Result<Layout, SubmitError> {
        self.0.templates.lay_out_prompt(prompt, shared_prefix_bytes)
    }

    /// For the lab's checks: whether `holder` serves block `id` with signatures that a prompt with
    /// `layout` accepts. Returns `None` if it is busy or unreachable, or this box distrusts the state.
    pub async fn probe_block(&self, holder: NodeId, layout: &Layout, id: BlockId) -> Option<bool> {
        let (env, ranges) = (&self.0.env, [(id, 0..1)]);
        let lookup_id = env.lock_rng().random();
        let start = Download::start(
            env,
            env.peers.as_ref()?,
            holder,
            lookup_id,
            u8::MAX,
            &ranges,
        );
        let mut download = start.await.ok()?;
        match download.read_header(&id).await {
            Ok(header) => {
                let certificate = download.certificate.as_deref();
                let mut attestations = certificate.iter().flat_map(|entry| entry.attestations());
                if attestations.any(|entry| self.0.trust.is_blocked(&entry.signer))
                    || self.0.trust.contradicts_own_computation(&header)
                {
                    return None;
                }
                Some(
                    self.0
                        .trust
                        .accept_header(layout, &header, certificate)
                        .is_some(),
                )
            }
            Err(error) => matches!(error, DownloadError::Missing).then_some(false),
        }
    }

    pub fn model_info(&self) -> &ModelInfo {
        &self.0.env.model_info
    }

    pub fn tokenizer(&self) -> &Arc<dyn Tokenizer> {
        &self.0.env.tokenizer
    }

    pub fn store(&self) -> &Store {
        &self.0.env.store
    }

    pub fn files(&self) -> &Files {
        &self.0.files
    }

    pub fn mesh(&self) -> Option<&Mesh> {
        self.0.env.mesh.as_ref()
    }

    /// `None` without a mesh or without [`Policy::uses_peers`].
    pub fn neighbors(&self) -> Option<&Neighbors> {
        self.0.env.peers.as_ref().map(|peers| &peers.neighbors)
    }

    /// `None` whenever [`Node::neighbors`] is.
    pub fn summaries(&self) -> Option<&Summaries> {
        self.0.env.peers.as_ref().map(|peers| &peers.summaries)
    }

    pub fn get_status(&self) -> NodeStatus {
        let state = &self.0;
        let mut status = state.env.lock_status().clone();
        status.queued_prompt_count = state.work.count_prompts();
        for block in state.env.store.list_blocks() {
            let (block_count, bytes) = match block.id.scope {
                Scope::Shared => (&mut status.shared_block_count, &mut status.shared_bytes),
                Scope::Private => (&mut status.private_block_count, &mut status.private_bytes),
            };
            *block_count += 1;
            *bytes += block.size_bytes;
        }
        status.published_templates = state.templates.list_statuses(|id| state.cache.is_held(id));
        status.client_profiles = state.profile_preparer.list_statuses();
        status
    }

    /// Returns the anchors of the published texts whose state this box signs as their origin, and
    /// the number of tokens in all published texts.
    pub fn list_origin_anchors(&self) -> (Vec<KeyHash>, usize) {
        let (texts, id) = (
            self.0.templates.get_published_texts(),
            self.0.env.local_id(),
        );
        let signed_texts = texts.iter().filter(|text| text.trusted_boxes.contains(&id));
        let token_counts = texts
            .iter()
            .map(|text| text.get_last_block().token_range().end);
        (
            signed_texts.map(|text| text.get_anchor()).collect(),
            token_counts.sum(),
        )
    }

    pub fn get_client_profiles(&self) -> Vec<Arc<LoadedProfile>> {
        self.0.templates.get_client_profiles()
    }

    pub(crate) fn trust(&self) -> &crate::trust::Trust {
        &self.0.trust
    }

    pub(crate) fn submitter(&self) -> &Submitter {
        &self.0.submitter
    }

    pub(crate) fn templates(&self) -> &TemplateRegistry {
        &self.0.templates
    }

    /// Writes all state that is otherwise saved lazily, before an orderly stop.
    pub async fn flush(&self) {
        self.0.saver.flush_staged_blocks(false).await;
        self.0.maintenance.flush_state().await;
        self.0.household.save_prefixes().await;
        self.save_templates().await;
        if let Some(neighbors) = self.neighbors() {
            neighbors.flush().await;
        }
        if let Some(mesh) = self.mesh() {
            mesh.flush().await;
        }
    }
}
