//! The engine thread's lifetime.

use std::cell::Cell;
use std::sync::Arc;

use kvmesh_engine::{Engine, EngineError};
use tokio_util::sync::CancellationToken;

use super::generated_model::ModelSpec;
use super::{load_test_model, prefill_tokens};
use crate::probe::hash_logits;
use crate::session::LlamaSession;
use crate::state_layout::Slice;
use crate::worker::LlamaEngine;

fn spawn_engine() -> LlamaEngine {
    let (_, _, session) = load_test_model(ModelSpec::create_rejected().write_file().path());
    LlamaEngine::spawn(session).unwrap()
}

#[tokio::test]
async fn dropping_the_engine_waits_for_its_thread() {
    thread_local! {
        static THREAD_REFERENCE: Cell<Option<Arc<()>>> = const { Cell::new(None) };
    }
    let mut engine = spawn_engine();
    let job = engine.run_job(|_| {
        let reference = Arc::new(());
        THREAD_REFERENCE.set(Some(reference.clone()));
        Ok(reference)
    });
    let reference = job.await.unwrap();
    drop(engine);
    assert_eq!(Arc::strong_count(&reference), 1);
}

#[tokio::test]
async fn panic_fails_only_its_own_operation() {
    let mut engine = spawn_engine();
    let result = engine.run_job::<()>(|_| panic!("injected panic")).await;
    assert!(matches!(result, Err(EngineError::Internal(_))));
    engine.truncate(0).await.unwrap();
    engine
        .prefill(&[1, 50], &CancellationToken::new())
        .await
        .unwrap();
    assert_eq!(engine.token_count(), 2);
}

#[tokio::test]
async fn replayed_tokens_give_the_logits_of_the_uninterrupted_answer() {
    let mut engine = spawn_engine();
    let (prompt, interrupt) = ([1, 50], CancellationToken::new());
    engine.set_sampling(&Default::default()).await.unwrap();
    engine.prefill(&prompt, &interrupt).await.unwrap();
    let mut tokens = Vec::new();
    for _ in 0..8 {
        tokens.push(engine.generate_token().await.unwrap().unwrap().token);
    }
    let expected_logits = engine.run_job(hash_logits).await.unwrap();
    for kept_count in [3, 0] {
        engine.truncate(prompt.len() + kept_count).await.unwrap();
        let snapshot = engine.suspend(0).await.unwrap();
        engine.truncate(0).await.unwrap();
        engine.resume(snapshot).await.unwrap();
        for &token in &tokens[kept_count..7] {
            engine.replay_token(token).await.unwrap();
        }
        assert_eq!(engine.run_job(hash_logits).await.unwrap(), expected_logits);
        assert!(
            engine.copy_state(0..3).await.is_err(),
            "the state counts as prefilled"
        );
    }
}

/// P92: a suspended answer on llama.cpp's backend has the blocks that its snapshot omits in the cache.
#[test]
fn imported_generated_state_gives_the_logits_of_the_uninterrupted_answer() {
    let (_, _, mut session) = load_test_model(ModelSpec::create_rejected().write_file().path());
    let tokens = Vec::from_iter(30..130);
    let append_generated_tokens = |session: &mut LlamaSession, end: usize| {
        for &token in &tokens[session.token_count()..end] {
            session.append_generated_token(token).unwrap();
        }
    };
    prefill_tokens(&mut session, &tokens[..21]);
    append_generated_tokens(&mut session, 100);
    let expected_logits = hash_logits(&mut session).unwrap();
    session.truncate(99).unwrap();
    let slices = Vec::from_iter((0..96).step_by(16).map(|start| Slice {
        range: start..start + 16,
        bytes: session.export_generated(start..start + 16).unwrap(),
    }));
    let snapshot = session.suspend(96).unwrap();

    session.truncate(0).unwrap();
    prefill_tokens(&mut session, &[77; 40]);
    session.truncate(0).unwrap();
    session.import(&tokens[..32], &slices[..2]).unwrap();
    // The cache has lost a part.
    append_generated_tokens(&mut session, 64);
    session.import(&tokens[64..96], &slices[4..]).unwrap();
    session.resume(snapshot).unwrap();
    append_generated_tokens(&mut session, 100);
    assert_eq!(hash_logits(&mut session).unwrap(), expected_logits);
}
