//! The engine thread's lifetime.

use std::cell::Cell;
use std::sync::Arc;

use kvmesh_engine::{Engine, EngineError};
use tokio_util::sync::CancellationToken;

use super::generated_model::ModelSpec;
use super::load_test_model;
use crate::probe::hash_logits;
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
