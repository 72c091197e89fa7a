//! Converts prompts to tokens. Only the chat template can produce a special token.

use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_core::layout::count_common_tokens;
use kvmesh_engine::{EncodedPrompt, Message, Prompt, PromptChange, PromptError, Role, Tokenizer};
use serde_json::Value;

use crate::chat_template::{CHATML_TOKENS, ChatTemplate, ToolStyle};
use crate::ffi::Weights;
use crate::plain_text::{PlainTextEncoder, find_last_boundary, is_word_end};
use crate::special_tokens::{SpecialTokens, quote_text, unescape_text};

/// Per token of the context; prose has about 4. Tokenizing 1 MB takes up to 4 s and 150 MB, so a
/// text that is far too long is refused by its size.
const MAX_BYTES_PER_TOKEN: usize = 32;
/// Tools are shortened if the prompt would leave less than this share of the context.
const MIN_CONVERSATION_SHARE: f64 = 0.125;
/// One of each character class that tokenizers distinguish.
const PROBE_CONTINUATIONS: [&str; 6] = ["", "s", "0", ".", " a", "\n\n\u{4e2d}"];
/// One sector of 512 bytes. Converters write no type 0.
const MIN_LOST_TOKEN_TYPES: usize = 128;
const LOST_TOKEN_TYPES_MESSAGE: &str = "tokenizer.ggml.token_type has a zero-filled range, as after \
    an interrupted download; copy the file again";
const MISSING_TEMPLATE_MESSAGE: &str = "it has no chat template (tokenizer.chat_template), and its \
    vocabulary lacks ChatML's tokens; convert the model again, or add its template with \
    `gguf-new-metadata --chat-template-file`";

pub struct LlamaTokenizer {
    weights: Arc<Weights>,
    template: ChatTemplate,
    context_tokens: usize,
    special_tokens: SpecialTokens,
    text_encoder: PlainTextEncoder,
}

impl LlamaTokenizer {
    pub fn new(weights: Arc<Weights>, context_tokens: usize) -> Result<Self, String> {
        let get_text = |token: Option<Token>| {
            let bytes = token
                .map(|token| weights.get_token_bytes(token, true))
                .unwrap_or_default();
            String::from_utf8_lossy(&bytes).into_owned()
        };
        let (bos_text, eos_text) = (
            get_text(weights.get_bos_token()),
            get_text(weights.get_eos_token()),
        );
        if weights.count_undefined_tokens() >= MIN_LOST_TOKEN_TYPES {
            return Err(LOST_TOKEN_TYPES_MESSAGE.into());
        }
        let (source, special_tokens) = (weights.get_chat_template(), weights.list_special_tokens());
        let is_special = |text| special_tokens.iter().any(|token| token.text == text);
        if source.is_none() && !CHATML_TOKENS.into_iter().all(is_special) {
            return Err(MISSING_TEMPLATE_MESSAGE.into());
        }
        let template = ChatTemplate::new(source, &bos_text, &eos_text)
            .map_err(|error| format!("its chat template cannot be rendered: {error}"))?;
        let reject_vocabulary = |error| format!("its special tokens cannot be indexed: {error}");
        let text_encoder =
            PlainTextEncoder::new(weights.clone(), &special_tokens).map_err(reject_vocabulary)?;
        Ok(Self {
            weights,
            template,
            context_tokens,
            special_tokens: SpecialTokens::new(special_tokens).map_err(reject_vocabulary)?,
            text_encoder,
        })
    }

    pub fn describe_template_corrections(&self) -> &str {
        self.template.describe_corrections()
    }

    fn encode_chat(
        &self,
        messages: &[Message],
        tools: &[Value],
        tool_style: ToolStyle,
    ) -> Result<EncodedPrompt, PromptError> {
        let text = (self
            .template
            .render_with_tool_style(messages, tools, tool_style, &|text| {
                self.special_tokens.escape_text(text)
            }))
        .map_err(|error| {
            PromptError(format!(
                "the model's chat template rejects these messages: {error}"
            ))
        })?;
        let mut encoded = self.tokenize_escaped(&text)?;
        if tool_style.uses_signatures {
            encoded.changes.push(PromptChange::ToolsShortened);
        }
        Ok(encoded)
    }

    /// Returns each run of plain text, unescaped, with the special token that follows it.
    fn split_escaped(&self, mut text: &str) -> Vec<(String, Option<Token>)> {
        let mut parts = Vec::new();
        while let Some((offset, special)) = self.special_tokens.find_token(text) {
            let (mut before, mut after) = (&text[..offset], &text[offset + special.text.len()..]);
            if special.strips_whitespace_before {
                before = before.trim_ascii_end();
            }
            if special.strips_whitespace_after {
                after = after.trim_ascii_start();
            }
            parts.push((unescape_text(before), Some(special.token)));
            text = after;
        }
        parts.push((unescape_text(text), None));
        parts
    }

    /// Fails if `byte_count` exceeds `margin_factor` times the limit.
    fn check_size(&self, byte_count: usize, margin_factor: usize) -> Result<(), PromptError> {
        let context_tokens = self.context_tokens;
        let max_bytes = MAX_BYTES_PER_TOKEN * context_tokens;
        if byte_count > margin_factor * max_bytes {
            return Err(PromptError(format!(
                "the prompt has {byte_count} bytes, but a context of {context_tokens} tokens allows at most {max_bytes}"
            )));
        }
        Ok(())
    }

    /// The result has no preamble.
    fn tokenize_escaped(&self, text: &str) -> Result<EncodedPrompt, PromptError> {
        let context_tokens = self.context_tokens;
        self.check_size(unescape_text(text).len(), 1)?;
        let replaced_text = self.text_encoder.replace_missing_controls(text);
        let parts = self.split_escaped(&replaced_text);
        let segment_lists: Vec<_> = (parts.iter())
            .map(|(text, _)| self.text_encoder.split_text(text))
            .collect();
        // Bounds the calls of llama.cpp, which compiles its regular expressions for each segment.
        let min_token_count = parts.len() - 1 + segment_lists.iter().map(Vec::len).sum::<usize>();
        if min_token_count > context_tokens {
            return Err(PromptError(format!(
                "the prompt has more than the {context_tokens} tokens that the context holds"
            )));
        }
        let mut tokens = Vec::new();
        for (segments, (_, special_token)) in segment_lists.iter().zip(&parts) {
            tokens.extend(self.text_encoder.encode_segments(segments)?);
            tokens.extend(special_token);
        }
        if let Some(bos_token) = self.weights.get_bos_token()
            && (tokens.is_empty() || self.weights.requires_bos_token() && tokens[0] != bos_token)
        {
            tokens.insert(0, bos_token);
        }
        if tokens.is_empty() {
            return Err(PromptError("the prompt has no tokens".into()));
        }
        let change = (replaced_text != text).then_some(PromptChange::ControlCharactersReplaced);
        Ok(EncodedPrompt {
            tokens,
            preamble_token_count: 0,
            changes: Vec::from_iter(change),
        })
    }
}

impl Tokenizer for LlamaTokenizer {
    fn encode_with_tool_offset(
        &self,
        prompt: &Prompt,
        tool_offset: usize,
    ) -> Result<EncodedPrompt, PromptError> {
        match prompt {
            // The client has applied a template itself, so special tokens are recognized.
            Prompt::Raw(text) => self.tokenize_escaped(&quote_text(text)),
            Prompt::Chat { messages, tools } => {
                // Rendering makes several copies of a text. The margin is for what a template trims.
                self.check_size(
                    messages.iter().map(|message| message.content.len()).sum(),
                    2,
                )?;
                let mut preamble: Vec<_> = messages
                    .iter()
                    .take_while(|message| message.role == Role::System)
                    .cloned()
                    .collect();
                preamble.push(Message::new(Role::User, "~"));
                let mut tool_style = ToolStyle {
                    offset: tool_offset,
                    uses_signatures: false,
                };
                let mut encoded_preamble = self.encode_chat(&preamble, tools, tool_style);
                let mut encoded = self.encode_chat(messages, tools, tool_style);
                // The style ignores the turns while they fit, so that a conversation keeps its prefix.
                let max_count = self.context_tokens as f64 * (1.0 - MIN_CONVERSATION_SHARE);
                let fits = |encoded: &EncodedPrompt| encoded.tokens.len() as f64 <= max_count;
                let has_room =
                    encoded_preamble.as_ref().is_ok_and(fits) && encoded.as_ref().is_ok_and(fits);
                if !tools.is_empty() && !has_room && !self.template.supports_tools() {
                    tool_style.uses_signatures = true;
                    encoded_preamble = self.encode_chat(&preamble, tools, tool_style);
                    encoded = self.encode_chat(messages, tools, tool_style);
                }
                let mut encoded = encoded?;
                encoded.preamble_token_count = encoded_preamble.map_or(0, |other| {
                    count_common_tokens(&encoded.tokens, &other.tokens)
                });
                Ok(encoded)
            }
        }
    }

    fn encode_template(&self, text: &str) -> Result<Vec<Token>, PromptError> {
        let encode_system_text = |system_text: &str| {
            self.encode_chat(
                &[
                    Message::new(Role::System, system_text),
                    Message::new(Role::User, "~"),
                ],
                &[],
                ToolStyle::default(),
            )
            .map(|encoded| encoded.tokens)
        };
        // Merges stay within a word, so only the tokens of the last word can change. The probes
        // cover tokenizers for which that does not hold.
        let stable_text = &text[..find_last_boundary(text, is_word_end).unwrap_or(0)];
        let mut tokens = encode_system_text(stable_text)?;
        let probes = PROBE_CONTINUATIONS.map(|continuation| format!("{text}{continuation}"));
        for probe in probes
            .into_iter()
            .chain([format!("{stable_text} a"), format!("{stable_text}\n\na")])
        {
            tokens.truncate(count_common_tokens(&tokens, &encode_system_text(&probe)?));
        }
        Ok(tokens)
    }
}
