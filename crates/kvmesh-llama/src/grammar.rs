//! Compiles a request's output format and tools into a grammar.

use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_engine::EngineError::{self, Internal, InvalidRequest};
use kvmesh_engine::{OutputFormat, Sampling, ToolCall, ToolSchema};
use llguidance::api::TopLevelGrammar;
use llguidance::toktrie::{ApproximateTokEnv, InferenceCapabilities, TokEnv, TokRxInfo, TokTrie};
use llguidance::{Matcher, ParserFactory};
use serde_json::{Value, json};

use crate::ffi::Weights;

pub struct GrammarCompiler {
    weights: Arc<Weights>,
    /// Holds a trie of the vocabulary, so it is built on first use.
    factory: Option<ParserFactory>,
    /// In its initial state. A client repeats its tools, and compiling them delays the first token.
    last_grammar: Option<(String, Matcher)>,
}

impl GrammarCompiler {
    pub fn new(weights: Arc<Weights>) -> Self {
        Self {
            weights,
            factory: None,
            last_grammar: None,
        }
    }

    /// Returns `None` if the output is unconstrained.
    pub fn compile_grammar(&mut self, sampling: &Sampling) -> Result<Option<Matcher>, EngineError> {
        let Sampling {
            format,
            tools,
            answer_prefix,
            ..
        } = sampling;
        if *format == OutputFormat::Text && tools.is_empty() {
            return Ok(None);
        }
        let factory = match &mut self.factory {
            Some(factory) => factory,
            empty => empty.insert(create_parser_factory(&self.weights)?),
        };
        // Unlike `Value`'s equality, the text includes the order of properties.
        let key = format!("{format:?} {tools:?}");
        let initial_matcher = match self
            .last_grammar
            .take()
            .filter(|(last_key, _)| *last_key == key)
        {
            Some((_, matcher)) => matcher,
            None => match create_matcher(factory, format, tools) {
                Err(_) if !tools.is_empty() => {
                    create_matcher(factory, format, &relax_unsupported_tools(factory, tools)?)
                }
                result => result,
            }?,
        };
        let mut matcher = initial_matcher.deep_clone();
        self.last_grammar = Some((key, initial_matcher));
        let trie = factory.tok_env().tok_trie();
        matcher.consume_tokens(&trie.greedy_tokenize(answer_prefix.as_bytes())).map_err(|_| {
            InvalidRequest(
                r#"the final assistant message must start the requested JSON or a call of an offered tool, with the separators ", " and ": " and no other whitespace"#.into(),
            )
        })?;
        Ok(Some(matcher))
    }
}

/// Clients generate `parameters` from source code, and one invalid schema must not fail every chat.
fn relax_unsupported_tools(
    factory: &ParserFactory,
    tools: &[ToolSchema],
) -> Result<Vec<ToolSchema>, EngineError> {
    let mut tools = tools.to_vec();
    for tool in &mut tools {
        match create_matcher(
            factory,
            &OutputFormat::ToolCalls,
            std::slice::from_ref(tool),
        ) {
            Ok(_) => {}
            Err(error) if tool.is_strict => {
                return Err(InvalidRequest(format!(
                    "parameters of the tool {:?}: {error}",
                    tool.name
                )));
            }
            Err(_) => tool.parameters = json!({"type": "object"}),
        }
    }
    Ok(tools)
}

/// The grammar is in llguidance's Lark syntax, whose string literals are those of JSON.
fn create_matcher(
    factory: &ParserFactory,
    format: &OutputFormat,
    tools: &[ToolSchema],
) -> Result<Matcher, EngineError> {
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
    let parser = factory
        .create_parser(TopLevelGrammar::from_lark(rules.join("\n")))
        .map_err(reject_schema)?;
    Ok(Matcher::new(Ok(parser)))
}

fn format_function_rule(tool: &ToolSchema) -> Result<String, EngineError> {
    let start = format!(r#"{{"name": {}, "arguments": "#, json!(tool.name));
    let arguments = format_json_rule(&tool.parameters)?;
    Ok(format!(r#"{} {arguments} "}}""#, json!(start)))
}

fn format_json_rule(schema: &Value) -> Result<String, EngineError> {
    if !schema.is_object() {
        return Err(reject_schema("it is not an object"));
    }
    let mut schema = schema.clone();
    // With free whitespace, a small model can emit it until the token limit. `lenient` skips the
    // keywords that a grammar cannot express, such as `uniqueItems`, as llama-server does.
    schema["x-guidance"] = json!({
        "whitespace_flexible": false, "item_separator": ", ", "key_separator": ": ", "lenient": true,
    });
    Ok(format!("%json {schema}"))
}

fn create_parser_factory(weights: &Weights) -> Result<ParserFactory, EngineError> {
    let eos_token = (weights.get_eos_token()).ok_or_else(|| {
        InvalidRequest("tools and JSON output require a model with an end-of-sequence token".into())
    })?;
    let vocabulary_size = weights.vocabulary_size() as Token;
    let get_trie_entry = |token| match weights.get_answer_bytes(token) {
        bytes if !bytes.is_empty() && !weights.is_end_of_answer(token) => bytes,
        _ => [
            vec![TokTrie::SPECIAL_TOKEN_MARKER],
            format!("<{token}>").into_bytes(),
        ]
        .concat(),
    };
    let entries: Vec<_> = (0..vocabulary_size).map(get_trie_entry).collect();
    let trie = TokTrie::from(&TokRxInfo::new(vocabulary_size, eos_token), &entries);
    let environment: TokEnv = Arc::new(ApproximateTokEnv::new(trie));
    let mut factory = ParserFactory::new(&environment, InferenceCapabilities::default(), &[])
        .map_err(|error| Internal(format!("cannot index the vocabulary: {error}")))?;
    factory.quiet().limits_mut().verbose_errors = false;
    Ok(factory)
}

pub fn reject_schema(reason: impl std::fmt::Display) -> EngineError {
    // Further lines quote the generated grammar.
    let reason = reason.to_string();
    let reason = reason.lines().next().unwrap_or_default();
    InvalidRequest(format!("unsupported JSON schema: {reason}"))
}
