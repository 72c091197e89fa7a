//! A GGUF model in place of the stand-in, and its words for a workload.

use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use kvmesh::config::{Config, MIN_DEFAULT_CONTEXT_TOKENS};
use kvmesh_core::digest::Fingerprint;
use kvmesh_engine::{Model, Prompt, Tokenizer};

use crate::workload::{EventKind, FaultAction, WORD_LETTERS, Workload, replace_words};

/// An English house text of about 1,000 tokens.
pub const CALIBRATION_TEXT: &str = include_str!("calibration_text.txt");

/// Keeps different texts from sharing more than a few leading tokens.
const MIN_WORD_COUNT: usize = 16;

#[derive(Clone)]
pub struct RealModel {
    pub config: Config,
    pub fingerprint: Fingerprint,
    pub tokenizer: Arc<dyn Tokenizer>,
    /// Of one engine: its weights, and the state of a full context.
    pub memory_bytes: u64,
    /// An upper bound, because the size of coded state varies.
    pub state_bytes_per_token: usize,
}

impl fmt::Debug for RealModel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.config.model.path.fmt(formatter)
    }
}

impl RealModel {
    pub fn load(path: &Path) -> Result<Self> {
        let mut config = Config::default();
        config.model.path = Some(path.into());
        config.model.context_tokens = Some(MIN_DEFAULT_CONTEXT_TOKENS);
        config.model.thread_count = Some(1);
        let Model {
            info, tokenizer, ..
        } = kvmesh::load_model(&config)?;
        let state_bytes = info.context_tokens * info.uncoded_state_bytes_per_token;
        Ok(Self {
            config,
            memory_bytes: std::fs::metadata(path)?.len() + state_bytes as u64,
            state_bytes_per_token: 2 * info.state_bytes_per_token,
            fingerprint: info.fingerprint,
            tokenizer,
        })
    }

    /// Replaces each generated word by one that is a single token of the model, so that the texts
    /// have the token counts of the workload file.
    pub fn translate_workload(&self, workload: &mut Workload) -> Result<()> {
        let words = self.list_single_token_words()?;
        let translate_text = |text: &str| replace_words(text, &words);
        for text in workload.texts.values_mut() {
            *text = translate_text(text);
        }
        for event in &mut workload.events {
            match &mut event.kind {
                EventKind::Publish(publication) => {
                    publication.text = translate_text(&publication.text).into();
                }
                EventKind::PublishClient(_) => {
                    anyhow::bail!("`publish_client` needs the stand-in engine")
                }
                EventKind::Rollout(_) => {}
                EventKind::Prompt(prompt) => {
                    ensure!(
                        prompt.client.is_none(),
                        "`client` needs the stand-in engine"
                    );
                    prompt.system_text = translate_text(&prompt.system_text).into();
                    prompt.user_text = translate_text(&prompt.user_text);
                }
                EventKind::Fault(fault) => ensure!(
                    !matches!(
                        fault.action,
                        FaultAction::ChangeModel | FaultAction::ChangeTokenizer
                    ),
                    "workload line {}: only the stand-in can change its model or tokenizer",
                    event.line
                ),
            }
        }
        Ok(())
    }

    fn list_single_token_words(&self) -> Result<Vec<&'static str>> {
        let count_tokens = |text: String| {
            let prompt = self.tokenizer.encode_prompt(&Prompt::Raw(text));
            prompt.map_or(0, |prompt| prompt.tokens.len())
        };
        let words: BTreeSet<_> = CALIBRATION_TEXT
            .split(|character: char| !character.is_ascii_alphabetic())
            .filter(|word| word.len() == WORD_LETTERS)
            .filter(|word| count_tokens(format!("a {word}")) == count_tokens("a".into()) + 1)
            .collect();
        ensure!(
            words.len() >= MIN_WORD_COUNT,
            "only {} English words are single tokens of --model, but {MIN_WORD_COUNT} are required",
            words.len()
        );
        Ok(words.into_iter().collect())
    }
}
