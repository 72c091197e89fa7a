//! The time in which a zone earns the packets and the airtime of one publication.

use std::time::Duration;

use crate::quorum::MAX_SET_SIZE;
use crate::sync::MAX_CHUNK_BYTES;

/// Of the 250 packets/s that 600 boxes may send. Their periodic comparisons take 55, and the rest is
/// left for the summaries of the new blocks, and for a window that has one publication more.
const SITE_PACKETS_PER_S: f64 = 140.0;
/// What remains of that while advertisements take their whole budget. Each causes signature requests,
/// texts and summaries, which residents' prompts need sooner than a further publication.
const BUSY_PACKET_SHARE: f64 = 0.25;
/// The boxes of a larger site each get as much as one of 600.
const MAX_SHARING_BOX_COUNT: usize = 600;
/// Of the 10 % of a channel that control traffic may take.
const AIRTIME_SHARE: f64 = 0.07;
/// Per box, besides the chunks, if the entry takes every link: six pushes and responses, the request
/// for the chunks, and the advertisement of the signatures.
const FLOOD_PACKET_COUNT: f64 = 8.5;
/// The same along a [`super::DeliveryTree`], with its probes and the batched advertisements.
const TREE_PACKET_COUNT: f64 = 3.2;
/// Per quorum member: the command's read, write and probe.
const QUORUM_PACKET_COUNT: f64 = 10.0;
/// The same in a site with zones, with the receipts and the requests to the gateways.
const SITE_QUORUM_PACKET_COUNT: f64 = 40.0;
/// Per other zone, in multiples of the publication: what the command exchanges with it over several hops.
const ZONE_COPY_COUNT: f64 = 6.0;
/// The airtime of a packet's headers and channel access, in bytes at the link's goodput.
const PACKET_OVERHEAD_BYTES: f64 = 200.0;
/// Of the farthest neighbor to the nearest ones. It is about a half if the neighbors span the range.
const MIN_FAR_GOODPUT_RATIO: f64 = 0.75;

/// What one box has measured.
#[derive(Clone, Copy, Debug)]
pub struct ChannelEstimate {
    pub neighbor_count: usize,
    /// The goodput to the nearest neighbors, which exchange the texts.
    pub near_bytes_per_s: f64,
    /// The same to the farthest neighbor.
    pub far_bytes_per_s: f64,
    /// The same to a random member.
    pub typical_bytes_per_s: Option<f64>,
}

impl ChannelEstimate {
    /// Counts the radios whose frames occupy this box's channel.
    fn count_radios(&self, member_count: usize) -> f64 {
        // A frame occupies the channels around both of its ends.
        let mut count = 2.0 * (self.neighbor_count + 1) as f64;
        // Eight landmarks estimate poorly, so they count only if the neighbors end well within range.
        if self.far_bytes_per_s > MIN_FAR_GOODPUT_RATIO * self.near_bytes_per_s {
            // A radio defers to others at twice the distance of a link. If a random member is that
            // near, all share one channel, and otherwise the fraction of the volume within it.
            let ratio = 2.0 * self.typical_bytes_per_s.unwrap_or(0.0) / self.near_bytes_per_s;
            count = count.max(member_count as f64 * ratio.powi(3));
        }
        count.min(member_count as f64)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ZoneCapacity {
    pub member_count: usize,
    pub zone_count: usize,
    /// Of the members, those that run 0.8.0, and so push every entry over all links.
    pub flooding_share: f64,
    /// From 0 while advertisements are rare, to 1 while they take their whole budget.
    pub advertisement_load: f64,
    pub channel: Option<ChannelEstimate>,
}

impl ZoneCapacity {
    pub fn compute_cost(&self, chunk_count: u8, uses_tree: bool) -> Duration {
        // A link floods if either of its ends does.
        let tree_share = f64::from(uses_tree) * (1.0 - self.flooding_share).powi(2);
        let packet_count = f64::from(chunk_count)
            + FLOOD_PACKET_COUNT
            + tree_share * (TREE_PACKET_COUNT - FLOOD_PACKET_COUNT);
        let receiver_count = self.member_count.saturating_sub(1);
        let sharing_count = (receiver_count * self.zone_count).min(MAX_SHARING_BOX_COUNT);
        let quorum_size = MAX_SET_SIZE.min(receiver_count) as f64;
        let quorum_packet_count = match self.zone_count {
            1 => quorum_size * QUORUM_PACKET_COUNT,
            _ => quorum_size * SITE_QUORUM_PACKET_COUNT,
        };
        let box_packet_count = packet_count + quorum_packet_count / receiver_count.max(1) as f64;
        let packets_per_s =
            SITE_PACKETS_PER_S * (1.0 - self.advertisement_load * (1.0 - BUSY_PACKET_SHARE));
        let packet_time_s = box_packet_count * sharing_count as f64 / packets_per_s;
        let size_bytes =
            f64::from(chunk_count) * MAX_CHUNK_BYTES as f64 + packet_count * PACKET_OVERHEAD_BYTES;
        let airtime_s = self.channel.map_or(0.0, |channel| {
            // The channel of the command's box also carries the exchanges with the quorums.
            let copy_count = channel.count_radios(receiver_count)
                + quorum_size
                + ZONE_COPY_COUNT * (self.zone_count - 1) as f64;
            copy_count * size_bytes / channel.near_bytes_per_s.max(1.0)
        });
        Duration::from_secs_f64(packet_time_s.max(airtime_s / AIRTIME_SHARE))
    }
}
