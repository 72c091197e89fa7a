//! Four boxes use every protocol and state file, while the fuzzer mutates what they receive.
//! Whatever arrives, every prompt must get the right answer.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};

use bytes::Bytes;
use kvmesh_core::codec::encode;
use kvmesh_core::digest::Digest;
use kvmesh_core::interceptor::set_interceptor;
use kvmesh_net::mesh::{Credentials, MemberTopic, Urgency};
use kvmesh_node::Evidence;
use kvmesh_platform::Socket;
use kvmesh_sim::SimNetwork;
use parking_lot::Mutex;

use crate::message_mutator::{MessageCounts, MessageMutator};
use crate::simulated_mesh::{
    SimulatedBox, create_credentials, create_invitation, create_operator, create_text,
    run_on_network, sleep_seconds,
};

const BOX_COUNT: usize = 4;
const PACKET_SUBJECT_PREFIX: &str = "packet";

type SharedMutator = Arc<Mutex<MessageMutator>>;

static CLEAN_RUN_COUNTS: LazyLock<MessageCounts> =
    LazyLock::new(|| run_with_mutator(MessageMutator::default()));

/// Mutates whatever is decoded: handshake payloads, messages, records, block headers, state files.
pub fn check_mutated_messages(input: &[u8]) {
    mutate_subjects(input, false);
}

/// Mutates, truncates and replays UDP payloads.
pub fn check_mutated_packets(input: &[u8]) {
    mutate_subjects(input, true);
}

/// The types and the kinds of packet that the scenario exposes to mutation.
pub fn list_intercepted_subjects() -> Vec<String> {
    CLEAN_RUN_COUNTS.keys().cloned().collect()
}

fn mutate_subjects(input: &[u8], mutates_packets: bool) {
    let mut counts = CLEAN_RUN_COUNTS.clone();
    counts.retain(|subject, _| subject.starts_with(PACKET_SUBJECT_PREFIX) == mutates_packets);
    run_with_mutator(MessageMutator::new(input, &counts));
}

fn run_with_mutator(mutator: MessageMutator) -> MessageCounts {
    let mutator = Arc::new(Mutex::new(mutator));
    let decode_mutator = mutator.clone();
    set_interceptor(Some(Box::new(move |type_name, bytes, is_valid| {
        decode_mutator
            .lock()
            .mutate_message(type_name, bytes, is_valid)
    })));
    run_on_network(BOX_COUNT, async |network| {
        run_scenario(network, &mutator).await
    });
    set_interceptor(None);
    // Taking the mutator frees its history even if a box is not dropped.
    let mutator = std::mem::take(&mut *mutator.lock());
    mutator.count_messages()
}

/// Operator changes may fail, because their confirmations are mutated too.
async fn run_scenario(network: &SimNetwork, mutator: &SharedMutator) {
    let start_box = async |index| {
        let mut platform = network.start_node(index);
        platform.socket = Arc::new(MutatingSocket {
            socket: platform.socket,
            mutator: mutator.clone(),
        });
        if create_credentials(index)
            .save(&*platform.disk)
            .await
            .is_ok()
        {
            let _ = Credentials::load(&*platform.disk).await;
        }
        SimulatedBox::start(platform, index).await
    };
    let mut boxes = vec![start_box(0).await, start_box(1).await, start_box(2).await];
    sleep_seconds(60).await;

    let operator = create_operator();
    let published_text = create_text("house", 260);
    let _ = operator
        .publish_template(&boxes[0].mesh, "house", &published_text)
        .await;
    sleep_seconds(20).await;
    let marked_texts = [
        published_text.clone() + &create_text("recipe", 220),
        create_text("garden", 300),
    ];
    for (text, gap_s) in marked_texts.iter().zip([1, 40]) {
        for index in [1, 2, 0] {
            boxes[index].check_answer(text).await;
            sleep_seconds(gap_s).await;
        }
    }
    publish_evidence(&boxes[2]).await;

    boxes.push(start_box(3).await);
    sleep_seconds(5).await;
    boxes[3].check_answer(&marked_texts[0]).await;
    sleep_seconds(60).await;
    boxes[1].node.flush().await;
    network.power_off_node(1);
    boxes[1] = start_box(1).await;
    let _ = operator
        .publish_template(&boxes[0].mesh, "house", &create_text("edit", 40))
        .await;
    for _ in 0..2 {
        boxes[0].check_status_pages().await;
        sleep_seconds(2).await;
    }

    let mesh = &boxes[0].mesh;
    let view = operator.read_members(mesh).await.ok();
    let closure = view.and_then(|view| {
        operator
            .sign_invitation_closure(&view, create_invitation().id())
            .ok()
    });
    for change in [
        closure,
        operator
            .sign_revocation(boxes[3].mesh.local_id())
            .ok()
            .map(Into::into),
    ]
    .into_iter()
    .flatten()
    {
        let _ = mesh.confirm_change(&change, None).await;
    }
    // Includes one round of maintenance.
    sleep_seconds(1900).await;
    boxes[1].check_answer(&marked_texts[1]).await;
    boxes[1].check_status_pages().await;
}

async fn publish_evidence(reporter: &SimulatedBox) -> Option<()> {
    let store = reporter.node.store();
    let block = store.read(&store.list_blocks().first()?.id.key).await?;
    let evidence = Evidence {
        header: (**block.header()).clone(),
        expected_digest: Digest::default(),
    };
    (reporter.mesh)
        .publish_record(
            MemberTopic::Evidence,
            0,
            encode(&evidence).into(),
            Urgency::Normal,
        )
        .ok()
}

struct MutatingSocket {
    socket: Arc<dyn Socket>,
    mutator: SharedMutator,
}

impl Socket for MutatingSocket {
    fn local_address(&self) -> SocketAddr {
        self.socket.local_address()
    }

    fn send(&self, destination: SocketAddr, payload: Bytes) {
        self.socket.send(destination, payload);
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<io::Result<(SocketAddr, Bytes)>> {
        self.socket
            .poll_receive(context)
            .map_ok(|(source, payload)| {
                let subject = format!("{PACKET_SUBJECT_PREFIX} {:#x}", payload[0]);
                let mutant = self
                    .mutator
                    .lock()
                    .mutate_message(&subject, &payload, |_| true);
                (source, mutant.map_or(payload, Bytes::from))
            })
    }
}
