//! A member that sends altered protocol messages. Tuples mirror the wire formats, and a leading `u8`
//! is the index of an enum variant.

use bytes::Bytes;
use kvmesh_core::attestation::{Attestation, Certificate, DigestList};
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::codec::{decode, encode, encode_versioned};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_core::key::{BlockKey, derive_shared_chain};
use kvmesh_core::path::Position;
use kvmesh_core::template::{Advertisement, TemplateText, TemplateVersion};
use kvmesh_net::transport::{Service, Stream};
use kvmesh_node::Policy;
use kvmesh_sim::run_simulation;
use tokio::time::Duration;

use crate::harness::*;

const NODE_COUNT: usize = 16;

/// Hints, attestations, and whether the verification is pending.
type Reply = (Vec<(NodeId, Option<f32>)>, Vec<Attestation>, bool);
type BlockRequest = (bool, u64, u8, Vec<(BlockKey, u8, u8)>);

/// The node at `dishonest_index` uses no peers, which leaves its services to the test.
async fn start_mesh(dishonest_index: usize) -> TestMesh {
    let settings = Settings {
        policy: Policy::NO_REPLICATION,
        ..Settings::default()
    };
    let mut mesh = TestMesh::start(NODE_COUNT, settings).await;
    mesh.settings.policy = Policy::LOCAL_ONLY;
    mesh.restart_node(dishonest_index).await;
    sleep_seconds(60).await;
    mesh
}

fn list_unqualified_indexes(text: &str) -> Vec<usize> {
    let verifiers = rank_verifier_indexes(NODE_COUNT, text);
    (0..NODE_COUNT)
        .filter(|index| !verifiers.contains(index))
        .collect()
}

async fn compute_blocks(mesh: &TestMesh, index: usize, text: &str) -> Vec<VerifiedBlock> {
    mesh.ask(index, create_marked_request(text)).await;
    sleep_seconds(10).await;
    let node = &mesh.nodes[index];
    let tokens = node.tokenizer().encode_template(text).unwrap();
    let mut blocks = Vec::new();
    for id in derive_shared_chain(&node.model_info().fingerprint, &tokens) {
        blocks.push(node.store().read(&id.key).await.unwrap());
    }
    blocks
}

fn list_digests(blocks: &[VerifiedBlock]) -> DigestList {
    (blocks.iter())
        .map(|block| (block.id().key, block.header().compute_payload_digest()))
        .collect()
}

/// An `index` of `NODE_COUNT` or more is the key of no member.
fn create_key_pair(index: usize) -> KeyPair {
    KeyPair::from_seed([index as u8; 32])
}

fn sign_digests(index: usize, digests: &DigestList) -> Attestation {
    let mut certificate = Certificate::new(digests.clone());
    certificate.sign(&create_key_pair(index));
    certificate.attestations()[0]
}

async fn request_attestation(
    mesh: &TestMesh,
    [sender, receiver]: [usize; 2],
    version: TemplateVersion,
    attestation: Attestation,
) -> Reply {
    let request = encode_versioned(1, &(version, 0u64, Position::default(), (3u8, attestation)));
    let (transport, timeout) = (mesh.get_mesh(sender).transport(), Duration::from_secs(5));
    let call = transport.call(
        mesh.get_id(receiver),
        Service::Rendezvous,
        &request,
        4,
        timeout,
    );
    decode(&call.await.unwrap()).unwrap()
}

async fn serve_blocks(
    mut stream: Stream,
    certificate: Bytes,
    blocks: &[VerifiedBlock],
    padding_bytes_per_token: usize,
) -> Option<()> {
    let frame = stream
        .read_frame(4096, Duration::from_secs(5))
        .await
        .ok()??;
    let (.., ranges): BlockRequest = decode(&frame).unwrap();
    let mut frames = vec![certificate];
    for (key, start, end) in ranges {
        let block = blocks.iter().find(|block| block.id().key == key).unwrap();
        frames.push(encode(&(0u8, &**block.header())).into());
        for slice in block.slices()[start.into()..end.into()].iter().rev() {
            let padding = vec![0; slice.token_range().len() * padding_bytes_per_token];
            frames.extend([slice.bytes().clone(), padding.into()]);
        }
    }
    for frame in frames {
        stream.write_frame(frame).await.ok()?;
    }
    stream.finish().await.ok()
}

/// The first verifier of `text` names itself as the holder, and serves wrong state with the certificate
/// that `forge_certificate` makes from the correct and the wrong digests. Returns the requester's
/// answer and its number of failed fetches.
fn fetch_forged_state(
    text: &str,
    hinted_bytes_per_s: f32,
    forge_certificate: impl Fn(DigestList, DigestList) -> (DigestList, Vec<Attestation>),
) -> (Answer, u64) {
    run_simulation(async {
        let forger = rank_verifier_indexes(NODE_COUNT, text)[0];
        let mesh = start_mesh(forger).await;
        let blocks = compute_blocks(&mesh, forger, text).await;
        let forge_block = |block: &VerifiedBlock| {
            let slices = block.slices().iter().map(|slice| slice.bytes().clone());
            let slices = slices.map(Settings::default().corrupt_slice).collect();
            VerifiedBlock::sign(
                block.header().fingerprint,
                *block.id(),
                slices,
                &create_key_pair(forger),
            )
        };
        let wrong_blocks: Vec<_> = blocks.iter().map(forge_block).collect();
        let certificate = forge_certificate(list_digests(&blocks), list_digests(&wrong_blocks));
        let certificate = Bytes::from(encode(&(3u8, certificate)));

        let transport = mesh.get_mesh(forger).transport();
        let reply: Reply = (
            vec![(mesh.get_id(forger), Some(hinted_bytes_per_s))],
            Vec::new(),
            true,
        );
        let mut requests = transport.receive_datagrams(Service::Rendezvous);
        tokio::spawn(async move {
            while let Some(request) = requests.recv().await {
                request.responder.unwrap().respond(&encode(&reply));
            }
        });
        let mut streams = transport.accept_streams(Service::Blocks);
        let padding_bytes = mesh.nodes[forger].model_info().padding_bytes_per_token;
        tokio::spawn(async move {
            while let Some(stream) = streams.recv().await {
                serve_blocks(stream, certificate.clone(), &wrong_blocks, padding_bytes).await;
            }
        });
        let requester = list_unqualified_indexes(text)[0];
        let answer = mesh
            .ask_unchecked(requester, create_marked_request(text))
            .await;
        (
            answer,
            mesh.nodes[requester].get_status().failed_fetch_count,
        )
    })
}

#[test]
fn one_member_cannot_forge_a_certificate() {
    let text = create_text("word", 1200);
    let verifiers = rank_verifier_indexes(NODE_COUNT, &text);
    let [forger, honest] = [verifiers[0], verifiers[1]];
    for forgery in [
        "single",
        "repeated",
        "non-member",
        "renamed",
        "transplanted",
        "replayed",
        "empty",
        "oversized",
        "collusion",
    ] {
        let (answer, failed_fetch_count) = fetch_forged_state(&text, 1e6, |correct, wrong| {
            let own = sign_digests(forger, &wrong);
            let (digests, other) = match forgery {
                "single" => return (wrong, vec![own]),
                "repeated" => (wrong, own),
                "non-member" => (wrong.clone(), sign_digests(NODE_COUNT, &wrong)),
                "renamed" => (
                    wrong,
                    Attestation {
                        signer: create_key_pair(honest).public_key(),
                        ..own
                    },
                ),
                "transplanted" => (wrong, sign_digests(honest, &correct)),
                "replayed" => (correct.clone(), sign_digests(honest, &correct)),
                "empty" => (Vec::new(), own),
                "oversized" => (wrong.repeat(1000), own),
                _ => (wrong.clone(), sign_digests(honest, &wrong)),
            };
            let attestations = vec![sign_digests(forger, &digests), other];
            (digests, attestations)
        });
        // The last case proves that the requester rejects the others only for their certificate.
        let is_rejected = forgery != "collusion";
        assert_eq!(
            (answer.is_identical, failed_fetch_count > 0),
            (is_rejected, is_rejected),
            "{forgery}: {answer:?}"
        );
    }
}

#[test]
fn hint_with_an_invalid_rate_costs_no_time() {
    let text = create_text("word", 1200);
    for rate in [
        f32::NAN,
        f32::INFINITY,
        f32::NEG_INFINITY,
        f32::MAX,
        f32::MIN_POSITIVE,
        0.0,
        -1e6,
    ] {
        let (answer, _) = fetch_forged_state(&text, rate, |_, wrong| (wrong, Vec::new()));
        assert!(
            answer.is_identical && answer.ttft_s < 29.0,
            "rate is {rate}: {answer:?}"
        );
    }
}

/// The trusted box is dead, so the verifier's certificate stays incomplete and accepts signatures.
#[test]
fn surplus_signatures_do_not_displace_those_that_count() {
    run_simulation(async {
        let text = (0..)
            .map(|number| create_text(&format!("w{number}x"), 100))
            .find(|text| list_unqualified_indexes(text)[0] == 0)
            .unwrap();
        let verifier = rank_verifier_indexes(NODE_COUNT, &text)[0];
        let others = list_unqualified_indexes(&text);
        let mesh = start_mesh(others[1]).await;
        let digests = list_digests(&compute_blocks(&mesh, others[1], &text).await);
        // Keeps the trusted box from signing before it is killed.
        let _completion = mesh.nodes[0].submit(create_request(&create_text("long", 3000), 0));
        mesh.publish_template("house", &text).await;
        mesh.network.kill_node(0);
        sleep_seconds(60).await;
        let template_text = TemplateText {
            base_name: Some("house".into()),
            suffix: String::new(),
        };
        let version = TemplateVersion {
            id: template_text.derive_id(&mesh.nodes[0].model_info().fingerprint),
            anchor: digests[0].0.to_key_hash(),
        };
        for signer in (NODE_COUNT..NODE_COUNT + 20).chain(others[1..].iter().copied()) {
            let attestation = sign_digests(signer, &digests);
            let (_, attestations, _) =
                request_attestation(&mesh, [others[1], verifier], version, attestation).await;
            assert!(
                attestations.contains(&sign_digests(verifier, &digests)),
                "signer is {signer}"
            );
        }
    });
}

#[test]
fn requests_for_withheld_texts_do_not_block_other_verifications() {
    run_simulation(async {
        let text = create_text("word", 20);
        let verifier = rank_verifier_indexes(NODE_COUNT, &text)[0];
        let others = list_unqualified_indexes(&text);
        let mesh = start_mesh(others[0]).await;
        let version = create_advertisement(&text, false).version;
        let attestation = sign_digests(others[0], &Vec::new());
        for number in 0..100 {
            let version = TemplateVersion {
                id: Digest([number; 32]),
                ..version
            };
            request_attestation(&mesh, [others[0], verifier], version, attestation).await;
        }
        let (.., is_pending) =
            request_attestation(&mesh, [others[1], verifier], version, attestation).await;
        assert!(is_pending);
    });
}

#[test]
fn verifications_of_short_suffixes_are_charged_for_their_long_bases() {
    run_simulation(async {
        let (mesh, [requester, verifier]) = (start_mesh(3).await, [1, 2]);
        let bases: Vec<_> = (0..8)
            .map(|number| create_text(&format!("b{number}x"), 4000))
            .collect();
        for (number, base) in bases.iter().enumerate() {
            mesh.publish_template(&format!("base{number}"), base).await;
        }
        sleep_seconds(6 * 3600).await;
        let get_compute_s = || mesh.nodes[verifier].get_status().background_compute_s;
        let (initial_compute_s, node) = (get_compute_s(), &mesh.nodes[requester]);
        let fingerprint = node.model_info().fingerprint;
        for number in 0..80 {
            let template_text = TemplateText {
                base_name: Some(format!("base{}", number % bases.len())),
                suffix: format!("suffix {number} "),
            };
            let text = bases[number % bases.len()].clone() + &template_text.suffix;
            // A cancelled prompt makes the requester serve the text.
            drop(node.submit(create_marked_request(&text)).unwrap());
            let chain = derive_shared_chain(
                &fingerprint,
                &node.tokenizer().encode_template(&text).unwrap(),
            );
            let version = TemplateVersion {
                id: template_text.derive_id(&fingerprint),
                anchor: chain.last().unwrap().key.to_key_hash(),
            };
            let attestation = sign_digests(requester, &Vec::new());
            request_attestation(&mesh, [requester, verifier], version, attestation).await;
            sleep_seconds(40).await;
        }
        let compute_s = get_compute_s() - initial_compute_s;
        println!("background compute: {compute_s:.0} s");
        assert!((100.0..740.0).contains(&compute_s));
    });
}

#[test]
fn altered_advertisements_change_no_answer_and_prevent_no_attestation() {
    let alterations: [fn(&mut Advertisement); 9] = [
        |record| record.use_count = f32::NAN,
        |record| record.use_count = f32::MIN_POSITIVE,
        |record| record.token_count = u32::MAX,
        |record| record.published_token_count = 255,
        |record| record.published_token_count = record.token_count + 1,
        |record| record.key_hashes.fill(record.version.anchor),
        |record| record.base = Some(record.version.anchor),
        |record| record.attestations = vec![sign_digests(0, &Vec::new()); 2],
        |record| record.trending_text = create_advertisement("other text", true).trending_text,
    ];
    for (index, alter_record) in alterations.into_iter().enumerate() {
        run_simulation(async {
            let mesh = TestMesh::start(NODE_COUNT, Settings::default()).await;
            let text = create_text("word", 1200);
            let others = list_unqualified_indexes(&text);
            let mut advertisement = create_advertisement(&text, false);
            alter_record(&mut advertisement);
            publish_advertisement(mesh.get_mesh(others[0]), 0, &advertisement);
            sleep_seconds(60).await;
            mesh.ask(others[1], create_marked_request(&text)).await;
            sleep_seconds(120).await;
            let answer = mesh.ask(others[2], create_marked_request(&text)).await;
            assert!(
                answer.sources.count_cached_tokens() > 600,
                "alteration {index}: {answer:?}"
            );
        });
    }
}

#[test]
fn an_advertisement_that_understates_its_length_causes_no_computation() {
    for (is_understated, expected_compute_s) in [(false, 100.0..900.0), (true, 0.0..0.001)] {
        run_simulation(async {
            let mesh = TestMesh::start(NODE_COUNT, Settings::default()).await;
            for slot in 0..24 {
                let text = format!("{slot} {}", "a ".repeat(8000));
                // A cancelled prompt makes the advertiser serve the text.
                drop(mesh.nodes[0].submit(create_marked_request(&text)).unwrap());
                let mut advertisement = create_advertisement(&text, false);
                advertisement.use_count = 1e9;
                if is_understated {
                    advertisement.token_count = 512;
                    advertisement.key_hashes.truncate(2);
                }
                publish_advertisement(mesh.get_mesh(0), slot, &advertisement);
                sleep_seconds(400).await;
            }
            let compute_s = mesh.nodes[1].get_status().background_compute_s;
            assert!(
                expected_compute_s.contains(&compute_s),
                "compute_s is {compute_s} with is_understated {is_understated}"
            );
        });
    }
}
