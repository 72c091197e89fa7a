//! Medium access: which of the senders that have a frame may transmit.
//!
//! A sender transmits when no conflicting frame is in the air, unless a conflicting sender has been
//! waiting since before its previous turn ended. Without that exception, a sender between two independent
//! flows would starve.

use std::ops::Range;

use super::topology::Graph;

struct Contender {
    sender: u32,
    receiver: u32,
    /// The value of `Medium::sequence` when it began to wait, or 0 while it transmits.
    waiting_since: u64,
}

/// The channel of one zone. Its fields hold nodes as offsets from `first_node`.
pub(super) struct Medium {
    first_node: usize,
    /// In order of arrival.
    contenders: Vec<Contender>,
    /// Per sender, the senders to retry when its frame ends, each with its `waiting_since`.
    dependents: Vec<Vec<(u64, u32)>>,
    /// Per sender, the value of `sequence` at the end of its previous turn.
    last_turns: Vec<u64>,
    sequence: u64,
}

impl Medium {
    pub fn new(zone: Range<usize>) -> Self {
        Self {
            first_node: zone.start,
            contenders: Vec::new(),
            dependents: vec![Vec::new(); zone.len()],
            last_turns: vec![0; zone.len()],
            sequence: 0,
        }
    }

    /// Returns whether `sender` may transmit now. If not, a later `release_turn` grants its turn.
    pub fn request_turn(&mut self, graph: &Graph, sender: usize, receiver: usize) -> bool {
        self.sequence += 1;
        self.contenders.push(Contender {
            sender: (sender - self.first_node) as u32,
            receiver: (receiver - self.first_node) as u32,
            waiting_since: self.sequence,
        });
        self.try_grant_turn(graph, self.contenders.len() - 1)
    }

    /// Ends the frame of `sender`, and appends the senders that may now transmit to `granted`.
    pub fn release_turn(&mut self, graph: &Graph, sender: usize, granted: &mut Vec<usize>) {
        let sender = sender - self.first_node;
        self.contenders.remove(self.find_contender(sender as u32));
        self.last_turns[sender] = self.sequence;
        let mut dependents = std::mem::take(&mut self.dependents[sender]);
        dependents.sort_unstable();
        for (_, dependent) in dependents.drain(..) {
            if self.try_grant_turn(graph, self.find_contender(dependent)) {
                granted.push(self.first_node + dependent as usize);
            }
        }
        self.dependents[sender] = dependents;
    }

    fn find_contender(&self, sender: u32) -> usize {
        let mut contenders = self.contenders.iter();
        let index = contenders.position(|contender| contender.sender == sender);
        index.expect("a sender contends until its frame ends")
    }

    fn try_grant_turn(&mut self, graph: &Graph, index: usize) -> bool {
        let Contender {
            sender,
            receiver,
            waiting_since,
        } = self.contenders[index];
        let near_sender = graph.get_interference(self.first_node + sender as usize);
        let near_receiver = graph.get_interference(self.first_node + receiver as usize);
        let is_near = |node: u32| near_sender[node as usize] || near_receiver[node as usize];
        let last_turn = self.last_turns[sender as usize];
        // The most recent blocker probably finishes last, so waiting for it saves retries.
        let blocker = self.contenders.iter().rev().find(|other| {
            other.waiting_since <= last_turn && (is_near(other.sender) || is_near(other.receiver))
        });
        if let Some(blocker) = blocker {
            self.dependents[blocker.sender as usize].push((waiting_since, sender));
            return false;
        }
        self.contenders[index].waiting_since = 0;
        true
    }
}
