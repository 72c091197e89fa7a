//! Runs every target on its seeds, which include past failures, and on a few mutants of them.

use std::path::Path;

use kvmesh_fuzz::{TARGETS, Target, list_intercepted_subjects};
use rand::SeedableRng;
use rand::rngs::StdRng;

const MUTANTS_PER_SEED: usize = 4;

fn replay_seeds(target: &Target) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("seeds")
        .join(target.name);
    let paths: Vec<_> = directory
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    assert!(!paths.is_empty(), "{} has no seeds", target.name);
    for path in paths {
        let mut input = std::fs::read(&path).unwrap();
        let mut rng = StdRng::seed_from_u64(0);
        for mutation_count in 0..=MUTANTS_PER_SEED {
            println!("{} after {mutation_count} mutations", path.display());
            (target.run)(&input);
            input = (target.mutate)(&input, &mut rng).unwrap_or(input);
        }
    }
}

fn needs_model(target: &&Target) -> bool {
    target.name.starts_with("real_")
}

#[test]
fn seeds_and_their_mutants_pass() {
    TARGETS
        .iter()
        .filter(|target| !needs_model(target))
        .for_each(replay_seeds);
}

#[test]
#[ignore = "needs the model of scripts/get-model.sh"]
fn real_model_seeds_and_their_mutants_pass() {
    TARGETS.iter().filter(needs_model).for_each(replay_seeds);
}

#[test]
fn mesh_scenario_exposes_every_protocol_and_state_file() {
    let subjects = list_intercepted_subjects().join("\n");
    println!("{subjects}");
    for expected in [
        "HandshakePayload",
        "kvmesh_control::protocol::Request",
        "JoinResponse",
        "CompareResponse",
        "ListResponse",
        "MembershipBody",
        "EntryBody",
        "TextBlob",
        "Certificate",
        "neighbors::messages::Message",
        "PeerList",
        "SavedState",
        "summaries::messages::Request",
        "summaries::messages::Response",
        "SummaryUpdate",
        "transfer::messages::Request",
        "transfer::messages::Response",
        "rendezvous::messages::Request",
        "rendezvous::messages::Reply",
        "texts::Message",
        "TemplateText",
        "Advertisement",
        "Evidence",
        "BlockHeader",
        "RendezvousTable",
        "BoxReport",
        "PollGrant",
        "packet 0x10",
        "packet 0x12",
        "packet 0x13",
        "packet 0x14",
        "packet 0x15",
        "packet 0x16",
        "packet 0x17",
    ] {
        assert!(
            subjects.contains(expected),
            "the scenario decodes no {expected}"
        );
    }
}
