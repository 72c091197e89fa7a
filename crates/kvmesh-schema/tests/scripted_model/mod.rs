//! A model that follows scripts, so that a test states what it prefers and what it would write instead.

use std::collections::BTreeSet;

use kvmesh_core::Token;
use kvmesh_engine::{EngineError, OutputFormat, ToolSchema};
use kvmesh_schema::{Grammar, TokenSampler};

const END_TOKEN: Token = 0;
const MAX_ANSWER_TOKENS: usize = 2000;

pub struct ScriptedModel {
    /// In the order of preference.
    scripts: Vec<String>,
    prompt: String,
    vocabulary: Vec<Vec<u8>>,
    context: Vec<u8>,
}

impl ScriptedModel {
    /// The vocabulary has every byte, and the first script's parts of `token_bytes`.
    pub fn new(prompt: &str, scripts: Vec<String>, token_bytes: usize) -> Self {
        let mut vocabulary = BTreeSet::from_iter((0..=u8::MAX).map(|byte| vec![byte]));
        vocabulary.extend(scripts[0].as_bytes().chunks(token_bytes).map(Vec::from));
        vocabulary.insert(Vec::new());
        Self {
            scripts,
            prompt: prompt.into(),
            vocabulary: vocabulary.into_iter().collect(),
            context: Vec::new(),
        }
    }

    /// Returns the next token and the text for the client.
    pub fn generate_token(
        &mut self,
        grammar: &mut Grammar,
    ) -> Result<Option<(Token, Vec<u8>)>, EngineError> {
        let selection = grammar.select_token(self)?;
        if let Some((token, _)) = selection {
            self.context.extend(&self.vocabulary[token as usize]);
        }
        Ok(selection)
    }
}

impl TokenSampler for ScriptedModel {
    fn count_tokens(&self) -> usize {
        self.vocabulary.len()
    }

    fn get_token_bytes(&self, token: Token) -> Option<Vec<u8>> {
        (token != END_TOKEN).then(|| self.vocabulary[token as usize].clone())
    }

    fn get_prompt_bytes(&self) -> Vec<u8> {
        self.prompt.clone().into()
    }

    /// Takes the longest token of the first script that can continue.
    fn sample_token(&mut self, candidates: Option<&[Token]>) -> Result<Token, EngineError> {
        let tokens =
            candidates.map_or_else(|| (0..self.count_tokens() as Token).collect(), Vec::from);
        let get_bytes = |token: &Token| &self.vocabulary[*token as usize];
        let continue_script = |script: &String| {
            let remainder = script.as_bytes().strip_prefix(&self.context[..])?;
            let matches = tokens.iter().copied().filter(|token| {
                remainder.starts_with(get_bytes(token))
                    && remainder.is_empty() == (*token == END_TOKEN)
            });
            matches.max_by_key(|token| get_bytes(token).len())
        };
        let token = self.scripts.iter().find_map(continue_script);
        token.ok_or_else(|| EngineError::Internal("no script can continue".into()))
    }
}

/// The prompt is the first script.
#[allow(dead_code, reason = "the echo server generates token by token")]
pub fn generate_answer(
    format: &OutputFormat,
    tools: &[ToolSchema],
    scripts: &[&str],
    token_bytes: usize,
) -> Result<String, EngineError> {
    let texts = scripts.iter().copied().map(Into::into).collect();
    let mut model = ScriptedModel::new(scripts[0], texts, token_bytes);
    let (mut grammar, mut answer) = (Grammar::new(format, tools, "")?, Vec::new());
    for _ in 0..MAX_ANSWER_TOKENS {
        let Some((_, text)) = model.generate_token(&mut grammar)? else {
            return Ok(String::from_utf8(answer).unwrap());
        };
        answer.extend(text);
    }
    panic!("the answer has more than {MAX_ANSWER_TOKENS} tokens");
}
