//! Converts prompts to tokens. Only the chat template can produce a control token.
//!
//! Before rendering, [`MARKER`] is inserted into whatever could spell a control token in a client's
//! text. After rendering, the text is split at the intact control tokens, the markers are removed,
//! and each part is tokenized as plain text.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_core::layout::count_common_tokens;
use kvmesh_engine::{EncodedPrompt, Message, Prompt, PromptError, Role, Tokenizer};
use serde_json::Value;

use crate::chat_template::ChatTemplate;
use crate::ffi::{ControlToken, Weights};

/// A Unicode noncharacter. In escaped text, a pair stands for the character itself.
const MARKER: char = '\u{fdd0}';
/// Per token of the context; prose has about 4. Tokenizing runs on the node's only thread, and
/// 1 MB takes up to 4 s and 150 MB, so a text that is far too long is refused by its size.
const MAX_BYTES_PER_TOKEN: usize = 32;
/// One of each character class that tokenizers distinguish.
const PROBE_CONTINUATIONS: [&str; 6] = ["", "s", "0", ".", " a", "\n\n\u{4e2d}"];

pub struct LlamaTokenizer {
    weights: Arc<Weights>,
    template: ChatTemplate,
    context_tokens: usize,
    /// By first character, the longest first.
    control_tokens: BTreeMap<char, Vec<ControlToken>>,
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
        let template = ChatTemplate::new(weights.get_chat_template(), &bos_text, &eos_text)
            .map_err(|error| format!("its chat template cannot be rendered: {error}"))?;
        let mut sorted_tokens = weights.list_control_tokens();
        sorted_tokens.sort_by_key(|control| Reverse(control.text.len()));
        let mut control_tokens = BTreeMap::<_, Vec<_>>::new();
        for control in sorted_tokens {
            // A marker cannot split a single character, so such a token is never recognized.
            let mut characters = control.text.chars();
            if let (Some(first), Some(_)) = (characters.next(), characters.next()) {
                control_tokens.entry(first).or_default().push(control);
            }
        }
        Ok(Self {
            weights,
            template,
            context_tokens,
            control_tokens,
        })
    }

    fn encode_chat(
        &self,
        messages: &[Message],
        tools: &[Value],
    ) -> Result<Vec<Token>, PromptError> {
        let text = (self
            .template
            .render(messages, tools, &|text| self.escape_text(text)))
        .map_err(|error| {
            PromptError(format!(
                "the model's chat template rejects these messages: {error}"
            ))
        })?;
        self.tokenize_escaped(&text)
    }

    fn list_candidates(&self, first_character: char) -> &[ControlToken] {
        self.control_tokens
            .get(&first_character)
            .map_or(&[], Vec::as_slice)
    }

    fn escape_text(&self, text: &str) -> String {
        let mut escaped = String::with_capacity(text.len());
        // A template may trim the text, and what follows it may complete a control token.
        let trimmed = text.trim_end();
        for (offset, character) in text.char_indices() {
            escaped.push(character);
            let rest = trimmed.get(offset..).unwrap_or_default();
            let could_match = |control: &ControlToken| {
                text[offset..].starts_with(&control.text) || control.text.starts_with(rest)
            };
            if character == MARKER || self.list_candidates(character).iter().any(could_match) {
                escaped.push(MARKER);
            }
        }
        escaped
    }

    fn find_control_token(&self, text: &str) -> Option<(usize, &ControlToken)> {
        text.char_indices().find_map(|(offset, character)| {
            let mut candidates = self.list_candidates(character).iter();
            Some((
                offset,
                candidates.find(|control| text[offset..].starts_with(&control.text))?,
            ))
        })
    }

    fn tokenize_escaped(&self, mut text: &str) -> Result<Vec<Token>, PromptError> {
        let max_bytes = MAX_BYTES_PER_TOKEN * self.context_tokens;
        if text.len() > max_bytes {
            return Err(PromptError(format!(
                "the prompt has {} bytes, but a context of {} tokens allows at most {max_bytes}",
                text.len(),
                self.context_tokens
            )));
        }
        let mut tokens = Vec::new();
        while let Some((offset, control)) = self.find_control_token(text) {
            let (before, after) = (&text[..offset], &text[offset + control.text.len()..]);
            let before = if control.strips_whitespace_before {
                before.trim_ascii_end()
            } else {
                before
            };
            tokens.extend(self.weights.tokenize_text(&unescape_text(before)));
            tokens.push(control.token);
            text = if control.strips_whitespace_after {
                after.trim_ascii_start()
            } else {
                after
            };
        }
        tokens.extend(self.weights.tokenize_text(&unescape_text(text)));
        if let Some(bos_token) = self.weights.get_bos_token()
            && (tokens.is_empty() || self.weights.requires_bos_token() && tokens[0] != bos_token)
        {
            tokens.insert(0, bos_token);
        }
        if tokens.is_empty() {
            return Err(PromptError("the prompt has no tokens".into()));
        }
        Ok(tokens)
    }
}

impl Tokenizer for LlamaTokenizer {
    fn encode_prompt(&self, prompt: &Prompt) -> Result<EncodedPrompt, PromptError> {
        match prompt {
            // The client has applied a template itself, so control tokens are recognized.
            Prompt::Raw(text) => {
                let tokens =
                    self.tokenize_escaped(&text.replace(MARKER, &String::from_iter([MARKER; 2])))?;
                Ok(EncodedPrompt {
                    tokens,
                    preamble_token_count: 0,
                })
            }
            Prompt::Chat { messages, tools } => {
                let tokens = self.encode_chat(messages, tools)?;
                let mut preamble: Vec<_> = messages
                    .iter()
                    .take_while(|message| message.role == Role::System)
                    .cloned()
                    .collect();
                preamble.push(Message::new(Role::User, "~"));
                let preamble_token_count = (self.encode_chat(&preamble, tools))
                    .map_or(0, |other_tokens| {
                        count_common_tokens(&tokens, &other_tokens)
                    });
                Ok(EncodedPrompt {
                    tokens,
                    preamble_token_count,
                })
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
            )
        };
        // Merges stay within a word, so only the tokens of the last word can change. The probes
        // cover tokenizers for which that does not hold.
        let stable_text = &text[..find_last_word_end(text)];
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

/// Returns the offset of the last separator that directly follows a letter or a digit, or 0.
fn find_last_word_end(text: &str) -> usize {
    let is_separator =
        |character| " \n.,:;!?)\"\u{3001}\u{3002}\u{ff0c}\u{ff01}\u{ff1f}".contains(character);
    let mut pairs = text.char_indices().rev().zip(text.chars().rev().skip(1));
    let pair = pairs
        .find(|&((_, character), previous)| is_separator(character) && previous.is_alphanumeric());
    pair.map_or(0, |((offset, _), _)| offset)
}

fn unescape_text(text: &str) -> String {
    let mut characters = text.chars().peekable();
    let mut unescaped = String::with_capacity(text.len());
    while let Some(character) = characters.next() {
        if character != MARKER || characters.next_if_eq(&MARKER).is_some() {
            unescaped.push(character);
        }
    }
    unescaped
}
