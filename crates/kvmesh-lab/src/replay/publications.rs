//! Publishes a workload's templates, and records their versions.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::TryFutureExt;
use kvmesh_log::client_profiles::get_profile_key;
use kvmesh_log::{Key, NameHash, TextBlob};
use kvmesh_net::mesh::ChangeError;
use tokio::time::{sleep, timeout};

use super::{Phase, Task};
use crate::evidence::TemplateVersion;
use crate::workload::{ProfilePublication, Publication};

const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(600);
const REPETITION_DELAY: Duration = Duration::from_secs(10);

impl<'a> Phase<'a> {
    /// The edits of one template run one after another, so that their versions count from 1.
    pub(super) fn start_publication(self, publication: &'a Publication) -> Task<'a> {
        let Publication { node, name, text } = publication;
        let mut evidence = self.replay.evidence.borrow_mut();
        evidence
            .publications
            .push(self.add_timestamp(publication.clone()));
        let key = Key::Template(NameHash::compute(name));
        let slot = self.wait_for_slot(*node, key, name, text.clone());
        let publish = self.confirm_publication(publication);
        if !self.cluster.selects_template(name) {
            return Box::pin(slot.and_then(|()| publish).map_ok(drop));
        }
        let versions = evidence.template_versions.entry(name.clone()).or_default();
        let index = versions.len();
        versions.push(TemplateVersion {
            node: *node,
            text: text.clone(),
            submitted_s: f64::INFINITY,
            confirmed_s: f64::INFINITY,
        });
        let mut locks = self.replay.publication_locks.borrow_mut();
        let lock = locks.entry(name.clone()).or_default().clone();
        let record_time = move |select_field: fn(&mut TemplateVersion) -> &mut f64| {
            let mut evidence = self.replay.evidence.borrow_mut();
            let versions = evidence
                .template_versions
                .get_mut(name)
                .expect("it was inserted");
            *select_field(&mut versions[index]) = self.get_time_s();
        };
        Box::pin(async move {
            let _guard = lock.lock().await;
            slot.await?;
            record_time(|version| &mut version.submitted_s);
            if publish.await? {
                record_time(|version| &mut version.confirmed_s);
            }
            Ok(())
        })
    }

    /// The edits of one profile run one after another too.
    pub(super) fn start_profile_publication(self, publication: &'a ProfilePublication) -> Task<'a> {
        let ProfilePublication {
            node,
            name,
            profile,
        } = publication;
        let mut evidence = self.replay.evidence.borrow_mut();
        (evidence.profile_versions.entry(name.clone()).or_default()).push(profile.clone());
        (evidence.profile_publications).push(self.add_timestamp(name.clone()));
        let mut locks = self.replay.publication_locks.borrow_mut();
        let lock = locks.entry(format!("client:{name}")).or_default().clone();
        Box::pin(async move {
            let _guard = lock.lock().await;
            let key = get_profile_key(name);
            (self.wait_for_slot(*node, key, name, profile.encode().into())).await?;
            timeout(
                PUBLICATION_TIMEOUT,
                self.cluster.publish_client_profile(publication),
            )
            .await
            .with_context(|| {
                format!("the profile was not confirmed within {PUBLICATION_TIMEOUT:?}")
            })?
        })
    }

    /// Also waits for a start of `node` that is in progress. The wait of a command has no timeout.
    async fn wait_for_slot(self, node: usize, key: Key, name: &str, text: Arc<str>) -> Result<()> {
        let fault_lock = self.replay.nodes.borrow()[node].fault_lock.clone();
        drop(fault_lock.lock().await);
        let name = name.to_owned();
        let blob = TextBlob { name, text }.encode();
        self.cluster.wait_for_slot(node, key, blob).await
    }

    /// Returns false if a zone of an estate stays unreachable, which a workload's faults may cause.
    async fn confirm_publication(self, publication: &Publication) -> Result<bool> {
        let mut is_saved = false;
        let publish = async {
            while let Err(error) = self.cluster.publish_template(publication).await {
                is_saved |= self.replay.settings.has_several_zones()
                    && matches!(error.downcast_ref(), Some(ChangeError::Unconfirmed(_)));
                if !is_saved {
                    return Err(error);
                }
                sleep(REPETITION_DELAY).await;
            }
            Ok(true)
        };
        match timeout(PUBLICATION_TIMEOUT, publish).await {
            Err(_) if is_saved => Ok(false),
            result => result.with_context(|| {
                format!("the publication was not confirmed within {PUBLICATION_TIMEOUT:?}")
            })?,
        }
    }

    /// Whether the latest publication of the template `name` has been confirmed.
    pub(super) fn is_template_confirmed(self, name: &str) -> bool {
        let evidence = self.replay.evidence.borrow();
        let latest = evidence
            .template_versions
            .get(name)
            .and_then(|versions| versions.last());
        latest.is_some_and(|version| version.confirmed_s.is_finite())
    }
}
