//! A gateway's and a member's part in proving a confirmation to a command in another zone.

use std::collections::BTreeMap;

use kvmesh_core::identity::KeyPair;
use kvmesh_log::Register;
use parking_lot::Mutex;

use crate::log::{QUORUM_TIMEOUT, QuorumOptions};
use crate::mesh::handle::Mesh;
use crate::operator::{ChangeError, Receipt, ReceiptSubject};

impl Mesh {
    /// Returns the receipts of a write quorum, whose heads this box then has.
    pub(super) async fn collect_receipts(
        &self,
        subject: &ReceiptSubject,
    ) -> Result<Vec<Receipt>, ChangeError> {
        let (log, receipts) = (self.log(), &Mutex::new(BTreeMap::new()));
        let fetch_receipt = |peer| async move {
            log.store_on(peer, &subject.entry_ids).await?;
            let receipt = self.gateway().fetch_receipt(peer, subject).await.ok()?;
            log.merge_with(peer).await?;
            // Otherwise one member could make the command's check fail.
            let is_valid = log.read(|register| receipt.is_valid(subject, register));
            let state = (is_valid && receipt.signer == peer).then_some(receipt.state)?;
            receipts.lock().insert(peer, receipt);
            Some(state)
        };
        let options = QuorumOptions::new(subject.get_goal(), QUORUM_TIMEOUT);
        let result = log.reach_quorum(options, fetch_receipt).await;
        result.map_err(|error| ChangeError::NoQuorum(self.describe_missing_quorum(&error)))?;
        Ok(receipts.lock().values().cloned().collect())
    }

    /// Saves `subject` first. Fails if this box lacks one of its entries, or a required text.
    pub(crate) async fn sign_receipt(
        &self,
        key_pair: &KeyPair,
        subject: &ReceiptSubject,
    ) -> Result<Receipt, ChangeError> {
        let (log, ids) = (self.log(), &subject.entry_ids);
        let list_blobs = |register: &Register| {
            let entries: Option<Vec<_>> = ids.iter().map(|id| register.get(id)).collect();
            let required_blobs = register.list_required_blobs();
            let blobs = entries?.into_iter().filter_map(|entry| entry.blob());
            Some(Vec::from_iter(
                blobs.filter(|blob| required_blobs.contains(blob)),
            ))
        };
        let blobs = log.read(list_blobs).filter(|_| subject.zone == log.zone());
        if !blobs.is_some_and(|blobs| blobs.iter().all(|blob| log.has_blob(blob))) {
            return Err(ChangeError::create_failure("the box lacks the change"));
        }
        if !subject.records.is_empty() {
            self.insert_revocations(&subject.records)?;
            (self.inner.store.save_records().await).map_err(ChangeError::create_failure)?;
        }
        (log.save_entries(ids.iter().copied()).await).map_err(ChangeError::create_failure)?;
        let state = log.get_peer_state();
        Ok(log.read(|register| Receipt::sign(key_pair, subject, state, register)))
    }
}
