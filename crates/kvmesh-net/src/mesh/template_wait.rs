//! What a request waits for before a template is inserted. See journal/quorum-reads.md.

use std::future::pending;
use std::time::Duration;

use kvmesh_log::BlobRef;
use kvmesh_log::currency::{Currency, OUTAGE_WAIT_TIMEOUT, START_TIMEOUT};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::handle::Mesh;

/// From the last offer of a text. An unconfirmed edit can be lost with its box, and must not block
/// its template permanently.
const OFFER_TIMEOUT: Duration = Duration::from_secs(240);
/// After this time without an offer, a request asks the quorum whether the text was confirmed. It exceeds
/// the interval of the comparisons, and leaves the request time for that read.
const CHECK_DELAY: Duration = Duration::from_secs(40);
/// No notification marks the end of an offer, or of a read error.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A profile changes only the order of a prompt, so a request soon continues without its new text.
const PROFILE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a list of the models waits for texts.
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// A text without a more recent offer does not arrive within [`LISTING_TIMEOUT`].
const RECENT_OFFER_AGE: Duration = Duration::from_secs(10);

/// This box holds an entry that replaces the template, but could not get its text within a minute.
#[derive(Debug, PartialEq, Eq)]
pub struct TextTimeout;

impl Mesh {
    /// Waits as a request for the model `name` must, for at most a minute. Returns whether this box
    /// is then current, and has the template's text or a proof of its absence. `is_base` tells that
    /// `name` needs no template.
    pub async fn wait_for_template(&self, name: &str, is_base: bool) -> Result<bool, TextTimeout> {
        let (log, currency) = (self.log(), self.currency());
        let deadline = Instant::now() + START_TIMEOUT;
        let arrival = currency.access_tracker(|tracker, now| tracker.get_arrival(now));
        tokio::select! {
            biased;
            _ = currency.wait_until_current() => {}
            () = self.detect_lasting_outage() => {}
        }
        let lacked_set = currency.get_currency() == Currency::WithoutQuorumSet;
        let is_known = || is_base || self.has_template(name);
        if !is_known() {
            let wait_for_changes = async {
                if lacked_set {
                    self.inner.joiner.wait_for_first_merge().await;
                }
                currency.wait_for_recent_changes(arrival).await;
            };
            let mut changes = log.subscribe();
            let wait_until_known = async {
                while !is_known() {
                    _ = changes.changed().await;
                }
            };
            tokio::select! {
                biased;
                () = wait_until_known => {}
                _ = timeout_at(deadline, wait_for_changes) => {}
            }
        }
        if lacked_set {
            // The first set may have arrived meanwhile.
            log.report_sets();
            _ = timeout_at(deadline, currency.wait_until_current()).await;
        }
        let is_checked =
            is_known() || currency.access_tracker(|tracker, _| tracker.is_absence_proven(arrival));
        let text_wait = wait_for_text(self, || find_pending_text(self, name), !currency.is_eager());
        // A text that is on flash must not time out after a wait that has lasted until `deadline`.
        let has_text = timeout_at(deadline.max(Instant::now() + POLL_INTERVAL), text_wait).await;
        Ok(has_text.map_err(|_| TextTimeout)?
            && is_checked
            && currency.are_templates_current()
            && !self.names().is_undecided(name))
    }

    /// Resolves if the network has evidently not returned.
    async fn detect_lasting_outage(&self) {
        let start_time = Instant::now();
        if (self.currency()).access_tracker(|tracker, now| tracker.is_outage_lasting(now)) {
            sleep(OUTAGE_WAIT_TIMEOUT).await;
            if self
                .transport()
                .peers()
                .list_senders_since(start_time)
                .is_empty()
            {
                return;
            }
        }
        pending().await
    }

    /// Whether this box has the template `name`, or the entry of its text.
    pub fn has_template(&self, name: &str) -> bool {
        find_pending_text(self, name).is_some()
            || self.names().has_name(name)
            || (self.log().get_published_template(name))
                .is_some_and(|template| template.text.is_some())
    }

    /// Returns whether the texts of all client profiles were loaded within [`PROFILE_TIMEOUT`].
    /// No download is expedited, because that would tell which client has sent a request.
    pub async fn wait_for_client_profiles(&self) -> bool {
        let wait = wait_for_text(self, || self.log().get_pending_profile(), false);
        timeout(PROFILE_TIMEOUT, wait).await == Ok(true)
    }

    /// Waits briefly for the texts that are being downloaded. A read delivers only entries, and a
    /// list of the models would omit those whose name is in a missing blob.
    pub async fn wait_for_arriving_texts(&self) {
        let log = self.log();
        let is_arriving = |blob: &BlobRef| {
            let offer_time = log.get_last_offer_time(blob);
            !log.has_blob(blob) && offer_time.is_some_and(|time| time.elapsed() < RECENT_OFFER_AGE)
        };
        let load_texts = async {
            let mut changes = log.subscribe();
            let mut blobs: Vec<_> = log.read(|register| {
                let heads = register
                    .iter_keys(..)
                    .filter_map(|key| register.get_effective(key));
                heads.filter_map(|entry| entry.blob()).collect()
            });
            blobs.retain(is_arriving);
            while blobs.iter().any(is_arriving) {
                _ = changes.changed().await;
            }
            log.load_templates().await;
            self.names().read_headers().await;
        };
        _ = timeout(LISTING_TIMEOUT, load_texts).await;
    }
}

fn find_pending_text(mesh: &Mesh, name: &str) -> Option<BlobRef> {
    let published_text = mesh.log().get_pending_text(name);
    published_text.or_else(|| mesh.names().get_pending_text(name))
}

/// Returns false if no box offers the text that `find_pending_blob` returns.
async fn wait_for_text(
    mesh: &Mesh,
    find_pending_blob: impl Fn() -> Option<BlobRef>,
    may_expedite: bool,
) -> bool {
    if find_pending_blob().is_none() {
        return true;
    }
    tokio::select! {
        biased;
        has_text = wait_for_download(mesh, &find_pending_blob, may_expedite) => has_text,
        () = wait_until_unconfirmed(mesh, &find_pending_blob), if may_expedite => false,
    }
}

/// Resolves if no box offers the pending text, and a read quorum lacks it. It asks only once.
async fn wait_until_unconfirmed(mesh: &Mesh, find_pending_blob: impl Fn() -> Option<BlobRef>) {
    let log = mesh.log();
    let is_abandoned = |blob: &BlobRef| {
        (log.get_last_offer_time(blob)).is_some_and(|time| time.elapsed() >= CHECK_DELAY)
    };
    let blob = loop {
        match find_pending_blob().filter(is_abandoned) {
            Some(blob) => break blob,
            None => sleep(POLL_INTERVAL).await,
        }
    };
    if !log.is_text_unconfirmed(blob).await || find_pending_blob() != Some(blob) {
        pending().await
    }
}

async fn wait_for_download(
    mesh: &Mesh,
    find_pending_blob: impl Fn() -> Option<BlobRef>,
    may_expedite: bool,
) -> bool {
    let log = mesh.log();
    let mut changes = log.subscribe();
    while let Some(blob) = find_pending_blob() {
        if log.has_blob(&blob) {
            if log.load_templates().await && find_pending_blob() != Some(blob) {
                continue;
            }
        } else if log
            .get_last_offer_time(&blob)
            .is_some_and(|time| time.elapsed() >= OFFER_TIMEOUT)
        {
            return false;
        } else if may_expedite {
            log.expedite_blob(&blob);
        }
        _ = timeout(POLL_INTERVAL, changes.changed()).await;
    }
    true
}
