use std::net::SocketAddr;

use kvmesh_core::codec::encode;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::KeyPair;
use kvmesh_records::{
    Credentials, MembershipBody, Operator, OwnRecords, Record, RecordKey, RecordSet, Topic, Urgency,
};
use rand::SeedableRng;

use super::*;

const MEMBER_COUNT: u8 = 20;

fn get_id(index: u8) -> NodeId {
    KeyPair::from_seed([index; 32]).public_key()
}

/// The box 0 of a mesh that has revoked another box.
struct TestBox {
    reconciler: Reconciler,
    records: RecordSet,
    links: LinkTable,
    is_pulling_revocations: bool,
    rng: StdRng,
    now: Instant,
}

impl TestBox {
    fn new() -> Self {
        let operator = Operator::new(KeyPair::from_seed([100; 32]));
        let mut records = RecordSet::new(operator.public_key());
        for index in 0..MEMBER_COUNT {
            let key_pair = KeyPair::from_seed([index; 32]);
            let credentials =
                Credentials::enrol(&operator.create_invitation([101; 32]), key_pair, "");
            let body = encode(&MembershipBody {
                certificate: credentials.certificate.clone(),
                address: SocketAddr::from(([127, 0, 0, 1], index.into())),
                fingerprint: Fingerprint::default(),
                protocol_version: 2,
            });
            let key = RecordKey {
                topic: Topic::Membership,
                signer: get_id(index),
                slot: 0,
            };
            let record = OwnRecords::new(credentials, &records).sign_update(
                &records,
                key,
                body.into(),
                Urgency::Normal,
            );
            records.insert(&record.unwrap()).unwrap();
        }
        let revocation = operator.sign_revocation(get_id(MEMBER_COUNT)).unwrap();
        for record in Record::verify_all(&operator.public_key(), &revocation.encoded) {
            records.insert(&record.unwrap()).unwrap();
        }
        let (now, mut rng) = (Instant::now(), StdRng::seed_from_u64(1));
        let reconciler = Reconciler::new(now, get_id(0), MEMBER_COUNT.into(), false, &mut rng);
        Self {
            reconciler,
            records,
            links: LinkTable::default(),
            is_pulling_revocations: false,
            rng,
            now,
        }
    }

    /// Handles `message`, or else the next timeout. Returns the comparisons that are not periodic.
    fn run_step(&mut self, message: Option<Message>) -> Vec<Action> {
        if message.is_none() {
            self.now = self.now.max(self.reconciler.poll_timeout());
        }
        let context = &mut ReconcilerInput {
            now: self.now,
            local_id: get_id(0),
            records: &self.records,
            links: &self.links,
            rng: &mut self.rng,
            channel: ChannelState::default(),
            get_loss_timeout: &|_| Duration::ZERO,
            change_digest: 0,
            is_joining: false,
            is_catching_up: false,
            is_pulling_revocations: self.is_pulling_revocations,
            has_synced: true,
        };
        match message {
            Some(message) => self.reconciler.handle_message(message, context),
            None => self.reconciler.handle_timeout(context),
        }
        std::iter::from_fn(|| self.reconciler.poll_action())
            .filter(|action| matches!(action, Action::Compare(_, Purpose::Revocations)))
            .collect()
    }

    fn open_gate(&mut self) {
        for index in [1, 2] {
            self.run_step(Some(Message::HasMembers(get_id(index))));
        }
        assert_eq!(self.run_step(None), []);
        assert!(self.reconciler.gate.is_open());
    }
}

#[test]
fn contact_causes_a_comparison_until_the_peer_acknowledges_the_current_revocations() {
    let (mut test_box, peer) = (TestBox::new(), get_id(5));
    test_box.open_gate();
    let (contact, comparison) = (
        Some(Message::Contact(peer)),
        [Action::Compare(peer, Purpose::Revocations)],
    );
    assert_eq!(test_box.run_step(contact), comparison);
    assert_eq!(test_box.run_step(contact), []);
    test_box.now += MIN_COMPARISON_INTERVAL;
    assert_eq!(test_box.run_step(contact), comparison);

    test_box.now += MIN_COMPARISON_INTERVAL;
    test_box.run_step(Some(Message::Acknowledged(peer)));
    assert_eq!(test_box.run_step(contact), []);
    test_box.run_step(Some(Message::NewRevocation));
    assert_eq!(test_box.run_step(contact), comparison);

    test_box.now += MIN_COMPARISON_INTERVAL;
    test_box.run_step(Some(Message::Acknowledged(peer)));
    assert_eq!(
        test_box.run_step(Some(Message::Recovered(peer))),
        comparison
    );
}

#[test]
fn one_synced_peer_opens_the_gate_to_every_member_but_itself() {
    let mut test_box = TestBox::new();
    let is_open_to = |test_box: &TestBox, index| {
        (test_box.reconciler.gate).is_open_to(&get_id(index), &test_box.records)
    };
    test_box.run_step(None);
    test_box.run_step(Some(Message::HasRevocations(get_id(1))));
    assert!(!is_open_to(&test_box, 2), "the round has not ended");
    test_box.run_step(None);
    assert!(is_open_to(&test_box, 2) && !is_open_to(&test_box, 1));
}

#[test]
fn unanswered_dissemination_asks_every_member_and_ends() {
    let mut test_box = TestBox::new();
    test_box.open_gate();
    test_box.run_step(Some(Message::NewRevocation));
    let (start_time, mut transmits) = (test_box.now, Vec::new());
    while test_box.reconciler.is_disseminating() {
        transmits.extend(test_box.run_step(None));
        assert!(test_box.now - start_time < 2 * SWEEP_DURATION);
    }
    assert!(
        (1..MEMBER_COUNT)
            .all(|index| transmits.contains(&Action::Compare(get_id(index), Purpose::Revocations)))
    );
}

#[test]
fn recoveries_cause_sampled_comparisons_until_a_new_revocation_arrives() {
    let mut test_box = TestBox::new();
    test_box.open_gate();
    test_box
        .links
        .set_nearby_peers((1..MEMBER_COUNT).map(get_id).collect());
    let count_comparisons = |test_box: &mut TestBox| -> usize {
        let recover_peer = |_| {
            test_box.now += MIN_COMPARISON_INTERVAL;
            test_box.run_step(Some(Message::Recovered(get_id(5)))).len()
        };
        (0..100).map(recover_peer).sum()
    };
    assert!((15..50).contains(&count_comparisons(&mut test_box)));
    test_box.run_step(Some(Message::NewRevocation));
    assert_eq!(count_comparisons(&mut test_box), 100);
}

#[test]
fn closure_invalidates_acknowledgments_without_peer_sampling() {
    let mut test_box = TestBox::new();
    test_box.open_gate();
    let peer = get_id(5);
    test_box.run_step(Some(Message::Acknowledged(peer)));
    assert_eq!(test_box.run_step(Some(Message::Contact(peer))), []);
    test_box.run_step(Some(Message::NewClosure));
    assert!(!test_box.reconciler.is_disseminating());
    assert_eq!(
        test_box.run_step(Some(Message::Contact(peer))),
        [Action::Compare(peer, Purpose::Revocations)]
    );
}

#[test]
fn prolonged_download_does_not_keep_the_search_or_the_dissemination_from_any_member() {
    for is_dissemination in [false, true] {
        let mut test_box = TestBox::new();
        test_box
            .links
            .set_nearby_peers((1..4).map(get_id).collect());
        if is_dissemination {
            test_box.open_gate();
            test_box.run_step(Some(Message::NewRevocation));
        }
        test_box.is_pulling_revocations = true;
        let (deadline, mut transmits) = (test_box.now + Duration::from_secs(25), Vec::new());
        while test_box.now < deadline {
            transmits.extend(test_box.run_step(None));
            // Its response ends the walk over the successors.
            let members = test_box.records.get_member_list();
            let successor = crate::links::iter_successors(&members, get_id(0)).next();
            test_box.run_step(Some(Message::Responded(successor.unwrap())));
        }
        let is_asked =
            |index| transmits.contains(&Action::Compare(get_id(index), Purpose::Revocations));
        assert!((1..MEMBER_COUNT).all(is_asked));
    }
}
