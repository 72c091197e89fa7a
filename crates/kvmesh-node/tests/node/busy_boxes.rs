//! Attestation while every box is answering prompts for most of the time.

use std::cell::RefCell;
use std::time::Duration;

use futures::future::join_all;
use kvmesh_node::TokenSources;
use kvmesh_sim::run_simulation;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::harness::*;

const NODE_COUNT: usize = 8;
/// Shorter than the 23 s in which a box computes an average text.
const MEAN_GAP_S: f64 = 19.0;

/// One client per box sends new texts, or repeats a recent one on a box that has not had it.
/// Returns the sources of the repeats.
async fn run_load() -> Vec<TokenSources> {
    let mesh = TestMesh::start(NODE_COUNT, Settings::with_realistic_engine()).await;
    let deadline = Instant::now() + Duration::from_secs(800);
    let recent_texts = RefCell::new(Vec::<(String, Vec<usize>)>::new());
    let run_client = async |client_index: usize| {
        let mut rng = StdRng::seed_from_u64(client_index as u64);
        let mut sources = Vec::new();
        while Instant::now() < deadline {
            let repeat = {
                let texts = &mut *recent_texts.borrow_mut();
                let text_index = texts.len().checked_sub(rng.random_range(1..=8));
                let entry = text_index.filter(|_| rng.random_bool(0.7));
                entry.and_then(|index| {
                    let (text, used_indexes) = &mut texts[index];
                    let unused_indexes: Vec<_> = (0..NODE_COUNT)
                        .filter(|index| !used_indexes.contains(index))
                        .collect();
                    used_indexes.push(*unused_indexes.choose(&mut rng)?);
                    Some((text.clone(), *used_indexes.last()?))
                })
            };
            if let Some((text, index)) = repeat {
                sources.push(mesh.ask(index, create_marked_request(&text)).await.sources);
            } else {
                let token_count = rng.random_range(500..1500);
                let text = create_text(&format!("w{}x", rng.random::<u32>()), token_count);
                let index = rng.random_range(0..NODE_COUNT);
                mesh.ask(index, create_marked_request(&text)).await;
                recent_texts.borrow_mut().push((text, vec![index]));
            }
            sleep(Duration::from_secs_f64(
                -MEAN_GAP_S * rng.random::<f64>().ln(),
            ))
            .await;
        }
        sources
    };
    join_all((0..NODE_COUNT).map(run_client)).await.concat()
}

#[test]
fn busy_boxes_attest_most_repeated_texts_in_time() {
    let mut total = TokenSources::default();
    for sources in run_simulation(run_load()) {
        total += sources;
    }
    assert!(
        total.computed_tokens < total.count_cached_tokens(),
        "{total:?}"
    );
}
