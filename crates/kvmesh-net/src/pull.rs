//! Downloads the items of a replicated set that only a peer has: entries of the log, or records.

use std::collections::VecDeque;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_log::sync::{
    IdRange, ItemId, Listing, MAX_CHUNK_BYTES, MAX_REQUESTED_ENTRY_COUNT, decode_entry_pages,
};

/// Beyond one per new item. Two levels of the log's ranges take 1,057, so only a dishonest peer needs more.
const MAX_LISTING_COUNT: usize = 2048;
/// The tag and the length of an encoded `Option<Bytes>`.
const MAX_ITEM_HEADER_BYTES: usize = 4;
/// The pages of a fetch follow each other, so a window needs several short ones.
const MAX_CONCURRENT_FETCH_LENGTH: usize = 24;

/// One set of one peer, and this box's replica of it. A request returns `None` on a timeout.
pub(crate) trait PullSource {
    type Id: ItemId;
    const MAX_ITEM_BYTES: usize;
    /// Per request for listings.
    const MAX_RANGE_COUNT: usize;

    /// Returns how many requests may be in flight now.
    fn get_window_size(&self) -> usize;

    /// See [`Listing::compare`].
    fn compare_listing(
        &self,
        listing: &Listing<Self::Id>,
        range: IdRange,
    ) -> (Vec<Self::Id>, Vec<IdRange>);

    fn retain_missing(&self, ids: &mut Vec<Self::Id>);

    /// Returns the listings of the first of `ranges`, or none if the sets are equal.
    async fn request_listings(&self, ranges: &[IdRange]) -> Option<Vec<Listing<Self::Id>>>;

    /// Returns the bytes of the items `ids` that follow `prefix`.
    async fn request_page(&self, ids: &[Self::Id], prefix: &[u8]) -> Option<Bytes>;

    /// Returns the number of items that it has added, or `None` if one is invalid.
    async fn accept_items(&self, items: &[(Self::Id, Bytes)]) -> Option<usize>;
}

/// Items whose pages are requested in order.
struct Fetch<Id> {
    remaining_ids: Vec<Id>,
    /// The start of the first remaining item.
    buffer: Vec<u8>,
}

/// One request.
enum Step<Id> {
    List(Vec<IdRange>),
    Fetch(Fetch<Id>),
}

enum StepOutcome<Id> {
    /// Of the first of the ranges.
    Listings(Vec<IdRange>, Vec<Listing<Id>>),
    Page(Fetch<Id>, PageOutcome),
}

#[derive(Default)]
struct PageOutcome {
    /// Whether the peer no longer has one of the items.
    has_absent_item: bool,
    added_count: usize,
}

/// The requests of one download that have yet to start.
struct Download<'a, S: PullSource> {
    source: &'a S,
    /// Depth first, which bounds their number.
    pending_ranges: VecDeque<IdRange>,
    pending_fetches: VecDeque<Fetch<S::Id>>,
    remaining_listing_count: usize,
}

/// Downloads the items of the response `root` to a listing of all IDs. Returns whether the peer still had all.
pub(crate) async fn download_listing<S: PullSource>(
    source: &S,
    root: Vec<Listing<S::Id>>,
) -> Option<bool> {
    let mut download = Download::new(source);
    download.add_listings(&[IdRange::default()], &root)?;
    download.run().await
}

/// Downloads and inserts those of the items `ids` that this box lacks.
pub(crate) async fn fetch_items<S: PullSource>(source: &S, ids: Vec<S::Id>) -> Option<()> {
    let mut download = Download::new(source);
    download.add_fetch(ids);
    download.run().await.map(drop)
}

impl<'a, S: PullSource> Download<'a, S> {
    fn new(source: &'a S) -> Self {
        Self {
            source,
            pending_ranges: VecDeque::new(),
            pending_fetches: VecDeque::new(),
            remaining_listing_count: MAX_LISTING_COUNT,
        }
    }

    async fn run(mut self) -> Option<bool> {
        let mut requests = FuturesUnordered::new();
        let mut is_complete = true;
        loop {
            while requests.len() < self.source.get_window_size()
                && let Some(step) = self.take_step()
            {
                requests.push(run_step(self.source, step));
            }
            let Some(outcome) = requests.next().await else {
                return Some(is_complete);
            };
            match outcome? {
                StepOutcome::Listings(_, listings) if listings.is_empty() => {
                    return Some(is_complete);
                }
                StepOutcome::Listings(ranges, listings) => self.add_listings(&ranges, &listings)?,
                StepOutcome::Page(fetch, page) => {
                    is_complete &= !page.has_absent_item;
                    self.remaining_listing_count += page.added_count;
                    if !fetch.remaining_ids.is_empty() {
                        self.pending_fetches.push_front(fetch);
                    }
                }
            }
        }
    }

    fn take_step(&mut self) -> Option<Step<S::Id>> {
        if let Some(fetch) = self.pending_fetches.pop_front() {
            return Some(Step::Fetch(fetch));
        }
        let count = self.pending_ranges.len().min(S::MAX_RANGE_COUNT);
        (count > 0).then(|| Step::List(self.pending_ranges.drain(..count).collect()))
    }

    /// Returns `None` once the peer has sent too many listings.
    fn add_listings(&mut self, ranges: &[IdRange], listings: &[Listing<S::Id>]) -> Option<()> {
        self.remaining_listing_count = self.remaining_listing_count.checked_sub(1)?;
        let (mut missing_ids, mut next_ranges) = (Vec::new(), Vec::new());
        for (range, listing) in std::iter::zip(ranges, listings) {
            let (ids, subranges) = self.source.compare_listing(listing, *range);
            missing_ids.extend(ids);
            next_ranges.extend(subranges);
        }
        if !listings.is_empty() {
            next_ranges.extend(ranges.iter().skip(listings.len()));
        }
        for range in next_ranges.into_iter().rev() {
            self.pending_ranges.push_front(range);
        }
        self.add_fetch(missing_ids);
        Some(())
    }

    fn add_fetch(&mut self, ids: Vec<S::Id>) {
        let max_length = match self.source.get_window_size() {
            1 => usize::MAX,
            _ => MAX_CONCURRENT_FETCH_LENGTH,
        };
        let fetches = ids.chunks(max_length).map(|ids| Fetch {
            remaining_ids: ids.to_vec(),
            buffer: Vec::new(),
        });
        self.pending_fetches.extend(fetches);
    }
}

async fn run_step<S: PullSource>(source: &S, step: Step<S::Id>) -> Option<StepOutcome<S::Id>> {
    Some(match step {
        Step::List(ranges) => {
            let listings = source.request_listings(&ranges).await?;
            StepOutcome::Listings(ranges, listings)
        }
        Step::Fetch(mut fetch) => {
            let page = fetch.download_page(source).await?;
            StepOutcome::Page(fetch, page)
        }
    })
}

impl<Id: ItemId> Fetch<Id> {
    /// Sends no request if this box has all remaining items.
    async fn download_page<S: PullSource<Id = Id>>(&mut self, source: &S) -> Option<PageOutcome> {
        let mut outcome = PageOutcome::default();
        let first_id = self.remaining_ids.first().copied();
        source.retain_missing(&mut self.remaining_ids);
        if self.remaining_ids.is_empty() {
            return Some(outcome);
        }
        if first_id != Some(self.remaining_ids[0]) {
            self.buffer.clear();
        }
        let request_length = self.remaining_ids.len().min(MAX_REQUESTED_ENTRY_COUNT);
        let requested_ids = &self.remaining_ids[..request_length];
        let page = source.request_page(requested_ids, &self.buffer).await?;
        self.buffer.extend_from_slice(&page);
        let (items, rest) = decode_entry_pages(&self.buffer, request_length);
        let is_progress = !items.is_empty() || page.len() == MAX_CHUNK_BYTES;
        if !is_progress || rest.len() > S::MAX_ITEM_BYTES + MAX_ITEM_HEADER_BYTES {
            return None;
        }
        self.buffer = rest.to_vec();
        let mut received = Vec::new();
        for (id, item) in std::iter::zip(self.remaining_ids.drain(..items.len()), items) {
            match item {
                Some(encoded) => received.push((id, encoded)),
                None => outcome.has_absent_item = true,
            }
        }
        outcome.added_count = source.accept_items(&received).await?;
        Some(outcome)
    }
}
