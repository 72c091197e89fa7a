//! Compiles a request's output format and tools into a grammar, and follows an answer through it.

use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_engine::{OutputFormat, ToolCall, ToolSchema};
use llguidance::api::TopLevelGrammar;
use llguidance::toktrie::{ApproximateTokEnv, InferenceCapabilities, TokEnv, TokRxInfo, TokTrie};
use llguidance::{Matcher, ParserFactory};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::SchemaError;
use crate::escapes::{JsonPosition, accepts_text, allow_escapes, decode_escapes};
use crate::number_spellings::OpenNumber;

/// For a prefix that [`crate::SchemaProcess::start_answer`] refuses.
pub const INVALID_PREFIX_MESSAGE: &str = r#"the final assistant message must start the requested JSON or a call of an offered tool, with the separators ", " and ": " and no other whitespace"#;

/// One bit per token.
#[derive(Debug, Serialize, Deserialize)]
pub struct TokenMask(Vec<u32>);

impl TokenMask {
    pub fn is_allowed(&self, token: Token) -> bool {
        self.0[(token / u32::BITS) as usize] & (1 << (token % u32::BITS)) != 0
    }
}

/// The grammar is in llguidance's Lark syntax, whose string literals are those of JSON.
pub fn format_grammar(format: &OutputFormat, tools: &[ToolSchema]) -> Result<String, SchemaError> {
    let [opening_tag, closing_tag] =
        [ToolCall::OPENING_TAG, ToolCall::CLOSING_TAG].map(Value::from);
    let or_calls = if tools.is_empty() { "" } else { " | calls" };
    let start = match format {
        OutputFormat::Text => "(text_and_tag call)* TEXT".to_owned(),
        OutputFormat::Json => format_json_rule(&json!({"type": "object"}))? + or_calls,
        OutputFormat::JsonSchema(schema) => format_json_rule(schema)? + or_calls,
        OutputFormat::ToolCalls => "calls".to_owned(),
    };
    let mut rules = vec![format!("start: {start}")];
    if !tools.is_empty() {
        let functions = tools
            .iter()
            .map(format_function_rule)
            .collect::<Result<Vec<_>, _>>()?;
        rules.extend([
            "TEXT: /(?s:.*)/".to_owned(),
            format!("text_and_tag[lazy]: TEXT {opening_tag}"),
            format!(r#"calls: ({opening_tag} call "\n"?)+"#),
            format!(r#"call: /[ \n]/? function /[ \n]/? {closing_tag}"#),
            format!("function: {}", functions.join(" | ")),
        ]);
    }
    Ok(rules.join("\n"))
}

fn format_function_rule(tool: &ToolSchema) -> Result<String, SchemaError> {
    let start = format!(r#"{{"name": {}, "arguments": "#, json!(tool.name));
    let arguments = format_json_rule(&tool.parameters)?;
    Ok(format!(r#"{} {arguments} "}}""#, json!(start)))
}

fn format_json_rule(schema: &Value) -> Result<String, SchemaError> {
    if !schema.is_object() {
        return Err(SchemaError::Invalid("it is not an object".into()));
    }
    let mut schema = schema.clone();
    // With free whitespace, a small model can emit it until the token limit. `lenient` skips the
    // keywords that a grammar cannot express, such as `uniqueItems`. Validation enforces those.
    schema["x-guidance"] = json!({
        "whitespace_flexible": false, "item_separator": ", ", "key_separator": ": ", "lenient": true,
        "json_allow_general_unicode_escapes": true,
    });
    Ok(format!("%json {schema}"))
}

/// Exists only in a schema process, whose methods these implement.
#[derive(Default)]
pub struct GrammarState {
    factory: Option<ParserFactory>,
    /// In its initial state. A client repeats its tools, and compiling them delays the first token.
    compiled_grammar: Option<(String, Matcher)>,
    answer_matcher: Option<Matcher>,
    /// A final incomplete escape, which `answer_matcher` has not consumed.
    pending_text: Vec<u8>,
    /// The position before `pending_text`.
    position: JsonPosition,
    number: Option<OpenNumber>,
}

impl GrammarState {
    pub fn load_vocabulary(
        &mut self,
        mut token_bytes: Vec<Vec<u8>>,
        eos_token: Token,
    ) -> Result<(), String> {
        for (token, bytes) in token_bytes.iter_mut().enumerate() {
            if bytes.is_empty() {
                bytes.push(TokTrie::SPECIAL_TOKEN_MARKER);
                bytes.extend(format!("<{token}>").bytes());
            }
        }
        let trie = TokTrie::from(
            &TokRxInfo::new(token_bytes.len() as u32, eos_token),
            &token_bytes,
        );
        self.factory = Some(create_parser_factory(Arc::new(ApproximateTokEnv::new(
            trie,
        )))?);
        Ok(())
    }

    pub fn compile_grammar(&mut self, source: String) -> Result<(), String> {
        (self.answer_matcher, self.number) = (None, None);
        self.compiled_grammar
            .take_if(|(last_source, _)| *last_source != source);
        if self.compiled_grammar.is_none() {
            let parser = (self
                .get_factory()?
                .create_parser(TopLevelGrammar::from_lark(source.clone())))
            .map_err(summarize_error)?;
            self.compiled_grammar = Some((source, Matcher::new(Ok(parser))));
            crate::limits::release_free_memory();
        }
        Ok(())
    }

    /// Frees its memory for the next schema.
    pub fn discard_grammar(&mut self) {
        self.compiled_grammar = None;
    }

    pub fn start_answer(&mut self, prefix: &str) -> Result<bool, String> {
        (self.answer_matcher, self.number) = (None, None);
        let trie = self.get_factory()?.tok_env().tok_trie();
        let tokens = trie.greedy_tokenize(prefix.as_bytes());
        let (_, matcher) = self
            .compiled_grammar
            .as_ref()
            .ok_or("no grammar is compiled")?;
        self.answer_matcher = Some(matcher.deep_clone());
        self.pending_text.clear();
        self.position = JsonPosition::default();
        let has_token = |mask: TokenMask| mask.0.iter().any(|bits| *bits != 0);
        Ok(self.consume_tokens(&tokens).is_ok()
            && (self.pending_text.is_empty() || self.compute_mask(&[])?.is_some_and(has_token)))
    }

    pub fn compute_mask(&mut self, tokens: &[Token]) -> Result<Option<TokenMask>, String> {
        self.consume_tokens(tokens)?;
        let environment = self.get_factory()?.tok_env().clone();
        let trie = environment.tok_trie();
        let matcher = self.answer_matcher.as_mut().ok_or("no answer is started")?;
        if matcher.is_stopped() {
            return Ok(None);
        }
        let mask = if self.pending_text.is_empty() {
            matcher.compute_mask_or_eos()
        } else if accepts_text(matcher, trie, &self.pending_text) {
            let mut matcher = matcher.clone();
            (matcher.consume_tokens(&trie.greedy_tokenize(&self.pending_text)))
                .and_then(|()| matcher.compute_mask_or_eos())
        } else {
            Ok(trie.alloc_token_set())
        };
        let mut mask = mask.map_err(summarize_error)?;
        allow_escapes(matcher, trie, self.position, &self.pending_text, &mut mask);
        if let Some(number) = &mut self.number {
            number.adjust_mask(matcher, trie, &mut mask);
        }
        Ok(Some(TokenMask(mask.as_slice().to_vec())))
    }

    fn consume_tokens(&mut self, tokens: &[Token]) -> Result<(), String> {
        let environment = self.get_factory()?.tok_env().clone();
        let trie = environment.tok_trie();
        let matcher = self.answer_matcher.as_mut().ok_or("no answer is started")?;
        for &token in tokens {
            let mut text = [&self.pending_text, trie.token(token)].concat();
            if let Some(number) = &mut self.number
                && number.consume_suffix(matcher, trie, &text)?
            {
                continue;
            }
            let decoded = decode_escapes(&text, self.position);
            self.position = decoded.position;
            let number = self.number.take();
            if !text.contains(&b'\\') {
                if self.position != JsonPosition::InString {
                    self.number = OpenNumber::append_text(number, matcher, &text);
                }
                matcher.consume_token(token).map_err(summarize_error)?;
                continue;
            }
            self.pending_text = text.split_off(text.len() - decoded.pending_bytes);
            if !accepts_text(matcher, trie, &text) {
                text = decoded.bytes;
            }
            matcher
                .consume_tokens(&trie.greedy_tokenize(&text))
                .map_err(summarize_error)?;
        }
        Ok(())
    }

    fn get_factory(&mut self) -> Result<&ParserFactory, String> {
        match &mut self.factory {
            Some(factory) => Ok(factory),
            empty => Ok(empty.insert(create_parser_factory(ApproximateTokEnv::single_byte_env())?)),
        }
    }
}

fn create_parser_factory(environment: TokEnv) -> Result<ParserFactory, String> {
    let mut factory = ParserFactory::new(&environment, InferenceCapabilities::default(), &[])
        .map_err(|error| format!("cannot index the vocabulary: {error}"))?;
    factory.quiet().limits_mut().verbose_errors = false;
    Ok(factory)
}

/// Further lines quote the generated grammar.
fn summarize_error(error: impl std::fmt::Display) -> String {
    error
        .to_string()
        .lines()
        .next()
        .unwrap_or_default()
        .to_owned()
}
