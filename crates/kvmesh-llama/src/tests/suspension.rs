//! A sequence that is suspended at random points must continue with identical logits and tokens.

use std::path::Path;

use kvmesh_core::Token;
use kvmesh_core::block::SLICE_TOKENS;
use kvmesh_engine::{OutputFormat, Sampling, StateReuse, ToolSchema};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::generated_calibration::CalibrationSpec;
use super::generated_model::ModelSpec;
use super::{
    STATE_FORMATS, generate_text, get_real_model_path, load_test_model, load_with_settings,
    prefill_tokens,
};
use crate::StateFormat;
use crate::probe::hash_logits;
use crate::session::LlamaSession;

const ANSWER_TOKENS: usize = 40;

fn list_samplings(seed: u64) -> [Sampling; 4] {
    // Constants and a named tool are choices, so a random model follows them for the whole answer.
    let name = "light_of_the_room".repeat(ANSWER_TOKENS);
    let schema = json!({"enum": (["bathroom", "bedroom", "kitchen"].map(|room| room.repeat(4)))});
    let sampled = Sampling {
        temperature: 1.0,
        repeat_penalty: Some(1.3),
        seed,
        ..Sampling::default()
    };
    let constrained = Sampling {
        format: OutputFormat::JsonSchema(schema.clone()),
        ..sampled.clone()
    };
    let tool_call = Sampling {
        format: OutputFormat::ToolCalls,
        tools: vec![ToolSchema {
            name,
            parameters: schema,
            is_strict: true,
            is_named: true,
        }],
        answer_prefix: r#"<tool_call>{"name": ""#.into(),
        ..sampled.clone()
    };
    [Sampling::default(), sampled, constrained, tool_call]
}

struct Trial<'a> {
    session: &'a mut LlamaSession,
    prompt: &'a [Token],
    alignment: usize,
    rng: StdRng,
    suspension_count: usize,
}

impl Trial<'_> {
    /// Returns the digests of the prompt's state, and each token with the digest of its logits.
    fn generate_answer(
        &mut self,
        sampling: &Sampling,
        suspension_probability: f64,
    ) -> (Vec<blake3::Hash>, Vec<(Token, blake3::Hash)>) {
        let prompt = self.prompt;
        self.session.truncate(0).unwrap();
        while self.session.token_count() < prompt.len() {
            if self.rng.random_bool(suspension_probability) {
                self.run_other_prompt();
            }
            let start = self.session.token_count();
            let length = self
                .rng
                .random_range(1..70_usize)
                .next_multiple_of(self.alignment);
            self.session.set_sampling(sampling).unwrap();
            prefill_tokens(
                self.session,
                &prompt[start..prompt.len().min(start + length)],
            );
        }
        let mut steps = Vec::new();
        while steps.len() < ANSWER_TOKENS
            && let Some(generated) = self.session.generate_token().unwrap()
        {
            steps.push((generated.token, hash_logits(self.session).unwrap()));
            if self.rng.random_bool(suspension_probability) {
                self.run_other_prompt();
            }
        }
        self.session.truncate(prompt.len()).unwrap();
        let slices = self.session.export_slices().unwrap();
        (
            slices
                .iter()
                .map(|slice| blake3::hash(&slice.bytes))
                .collect(),
            steps,
        )
    }

    /// The other prompt shares a random part of the prefix that the snapshot omits. The rest of that
    /// prefix is computed again, or appended from a copy.
    fn run_other_prompt(&mut self) {
        let session = &mut *self.session;
        let unit = self.alignment.max(SLICE_TOKENS);
        let max_start = session.token_count().min(self.prompt.len() - 1);
        let start = self.rng.random_range(0..=max_start / unit) * unit;
        let snapshot = session.suspend(start).unwrap();

        let common_count = self.rng.random_range(0..=start / self.alignment) * self.alignment;
        let copy = (common_count < start
            && common_count.is_multiple_of(unit)
            && self.rng.random_bool(0.5))
        .then(|| session.copy_state(common_count..start).unwrap());
        session.truncate(common_count).unwrap();
        session
            .set_sampling(&list_samplings(99)[self.rng.random_range(0..4)])
            .unwrap();
        prefill_tokens(session, &vec![77; self.rng.random_range(1..40)]);
        session.generate_token().unwrap();
        session.generate_token().unwrap();

        session.truncate(common_count).unwrap();
        match copy {
            Some(copy) => session.append_copy(&copy).unwrap(),
            None => prefill_tokens(session, &self.prompt[common_count..start]),
        }
        session.resume(snapshot).unwrap();
        self.suspension_count += 1;
    }
}

fn check_random_suspensions(path: &Path, state_format: StateFormat, trial_count: u64) {
    let (info, _, mut session) = load_with_settings(path, state_format, 1);
    let alignment = match info.state_reuse {
        StateReuse::Aligned { tokens, .. } => tokens,
        _ => 1,
    };
    for seed in 0..trial_count {
        let mut rng = StdRng::seed_from_u64(seed);
        // Around the length at which a snapshot has two chunks, and llama.cpp attends to more cells.
        let prompt: Vec<Token> = (0..rng.random_range(220..330))
            .map(|_| rng.random_range(20..250))
            .collect();
        let mut trial = Trial {
            session: &mut session,
            prompt: &prompt,
            alignment,
            rng,
            suspension_count: 0,
        };
        for sampling in list_samplings(seed) {
            let expected = trial.generate_answer(&sampling, 0.0);
            let actual = trial.generate_answer(&sampling, 0.2);
            assert!(
                actual == expected,
                "seed {seed}, {state_format:?}, {sampling:?}"
            );
        }
        assert!(trial.suspension_count >= 8);
    }
}

#[test]
fn random_suspensions_change_no_logit_or_token() {
    for spec in [ModelSpec::default(), ModelSpec::create_rejected()] {
        let file = spec.write_file();
        let _calibration = CalibrationSpec::default().write_file(file.path());
        for state_format in STATE_FORMATS {
            check_random_suspensions(file.path(), state_format, 6);
        }
    }
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn random_suspensions_change_nothing_with_the_real_model() {
    check_random_suspensions(&get_real_model_path(), StateFormat::default(), 1);
}

#[test]
fn snapshot_and_copy_are_refused_at_another_position() {
    let (_, _, mut session) = load_test_model(ModelSpec::default().write_file().path());
    generate_text(&mut session, &[50; 50], &Sampling::default(), 2);
    let copy = session.copy_state(32..48).unwrap();
    let snapshot = session.suspend(32).unwrap();
    session.truncate(16).unwrap();
    assert!(session.append_copy(&copy).is_err());
    assert!(session.resume(snapshot).is_err());
}
