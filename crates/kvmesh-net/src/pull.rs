//! Downloads the items of a replicated set that only a peer has: entries of the log, or records.

use bytes::Bytes;
use kvmesh_log::sync::{
    IdRange, ItemId, Listing, MAX_CHUNK_BYTES, MAX_REQUESTED_ENTRY_COUNT, decode_entry_pages,
};

/// Beyond one per new item. Two levels of the log's ranges take 1,057, so only a dishonest peer needs more.
const MAX_LISTING_COUNT: usize = 2048;
/// The tag and the length of an encoded `Option<Bytes>`.
const MAX_ITEM_HEADER_BYTES: usize = 4;

/// One set of one peer, and this box's replica of it. A request returns `None` on a timeout.
pub(crate) trait PullSource {
    type Id: ItemId;
    const MAX_ITEM_BYTES: usize;

    /// See [`Listing::compare`].
    fn compare_listing(
        &mut self,
        listing: &Listing<Self::Id>,
        range: IdRange,
    ) -> (Vec<Self::Id>, Vec<IdRange>);

    fn retain_missing(&mut self, ids: &mut Vec<Self::Id>);

    /// Returns the listings of the first of `ranges`, or none if the sets are equal.
    async fn request_listings(&mut self, ranges: &[IdRange]) -> Option<Vec<Listing<Self::Id>>>;

    /// Returns the bytes of the items `ids` that follow `prefix`.
    async fn request_page(&mut self, ids: &[Self::Id], prefix: &[u8]) -> Option<Bytes>;

    /// Returns the number of new items, or `None` if one is invalid.
    async fn accept_items(&mut self, items: &[(Self::Id, Bytes)]) -> Option<usize>;
}

#[derive(Default)]
pub(crate) struct FetchOutcome {
    /// Whether the peer no longer has one of the items.
    has_absent_item: bool,
    added_count: usize,
}

/// Downloads the items of the response `root` to a listing of all IDs. Returns whether the peer still had all.
pub(crate) async fn download_listing<S: PullSource>(
    source: &mut S,
    root: Vec<Listing<S::Id>>,
) -> Option<bool> {
    let (mut pending_ranges, mut listings) = (vec![IdRange::default()], root);
    let mut remaining_count = MAX_LISTING_COUNT;
    let mut is_complete = true;
    while !listings.is_empty() {
        let unlisted_ranges = pending_ranges.split_off(listings.len().min(pending_ranges.len()));
        let mut missing_ids = Vec::new();
        // Depth first, which bounds the pending ranges.
        for (range, listing) in std::iter::zip(std::mem::take(&mut pending_ranges), &listings) {
            let (ids, subranges) = source.compare_listing(listing, range);
            missing_ids.extend(ids);
            pending_ranges.extend(subranges);
        }
        pending_ranges.extend(unlisted_ranges);
        let outcome = fetch_items(source, missing_ids).await?;
        is_complete &= !outcome.has_absent_item;
        remaining_count = (remaining_count + outcome.added_count).checked_sub(1)?;
        if pending_ranges.is_empty() {
            break;
        }
        listings = source.request_listings(&pending_ranges).await?;
    }
    Some(is_complete)
}

/// Downloads and inserts those of the items `remaining_ids` that this box lacks.
pub(crate) async fn fetch_items<S: PullSource>(
    source: &mut S,
    mut remaining_ids: Vec<S::Id>,
) -> Option<FetchOutcome> {
    let mut outcome = FetchOutcome::default();
    // The start of the first remaining item.
    let mut buffer = Vec::new();
    loop {
        let first_id = remaining_ids.first().copied();
        source.retain_missing(&mut remaining_ids);
        if remaining_ids.is_empty() {
            return Some(outcome);
        }
        if first_id != Some(remaining_ids[0]) {
            buffer.clear();
        }
        let request_length = remaining_ids.len().min(MAX_REQUESTED_ENTRY_COUNT);
        let requested_ids = &remaining_ids[..request_length];
        let page = source.request_page(requested_ids, &buffer).await?;
        buffer.extend_from_slice(&page);
        let (items, rest) = decode_entry_pages(&buffer, request_length);
        let is_progress = !items.is_empty() || page.len() == MAX_CHUNK_BYTES;
        if !is_progress || rest.len() > S::MAX_ITEM_BYTES + MAX_ITEM_HEADER_BYTES {
            return None;
        }
        buffer = rest.to_vec();
        let mut received = Vec::new();
        for (id, item) in std::iter::zip(remaining_ids.drain(..items.len()), items) {
            match item {
                Some(encoded) => received.push((id, encoded)),
                None => outcome.has_absent_item = true,
            }
        }
        outcome.added_count += source.accept_items(&received).await?;
    }
}
