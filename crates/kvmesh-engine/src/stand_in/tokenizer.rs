//! One token per whitespace-separated word, and two marker tokens per message.

use kvmesh_core::Token;

use super::hash::hash_bytes;
use crate::{
    EncodedPrompt, Message, Prompt, PromptError, Role, Tokenizer, split_answer_prefix,
    split_at_tool_offset,
};

const RAW_MARKER: Token = 0;
const END_MARKER: Token = 1;
const TOOLS_MARKER: Token = 2;
const TOOL_CALL_MARKER: Token = 3;
/// No word has a token below this, so text never becomes a marker.
const FIRST_WORD_TOKEN: Token = 8;

fn get_role_marker(role: Role) -> Token {
    match role {
        Role::System => 4,
        Role::User => 5,
        Role::Assistant => 6,
        Role::Tool => 7,
    }
}

#[derive(Clone, Copy)]
pub(super) struct WordTokenizer {
    pub(super) version: u32,
}

impl WordTokenizer {
    pub(super) fn encode_word(&self, word: &str) -> Token {
        (hash_bytes(self.version.into(), word.as_bytes()) as Token).max(FIRST_WORD_TOKEN)
    }

    fn append_text(&self, tokens: &mut Vec<Token>, marker: Token, text: &str) {
        tokens.push(marker);
        tokens.extend(text.split_whitespace().map(|word| self.encode_word(word)));
    }

    fn append_message(&self, tokens: &mut Vec<Token>, message: &Message) {
        self.append_text(tokens, get_role_marker(message.role), &message.content);
        for call in &message.tool_calls {
            let text = format!("{} {}", call.name, call.arguments);
            self.append_text(tokens, TOOL_CALL_MARKER, &text);
        }
        tokens.push(END_MARKER);
    }
}

impl Tokenizer for WordTokenizer {
    fn encode_with_tool_offset(
        &self,
        prompt: &Prompt,
        tool_offset: usize,
    ) -> Result<EncodedPrompt, PromptError> {
        let mut tokens = Vec::new();
        let mut preamble_token_count = 0;
        match prompt {
            Prompt::Raw(text) => self.append_text(&mut tokens, RAW_MARKER, text),
            Prompt::Chat { messages, tools } => {
                let (messages, answer_prefix) = split_answer_prefix(messages);
                let has_system = (messages.first()).is_some_and(|first| first.role == Role::System);
                let (system_messages, turns) = messages.split_at(has_system.into());
                for message in system_messages {
                    self.append_message(&mut tokens, message);
                }
                let mut tool_tokens = Vec::new();
                for tool in tools {
                    self.append_text(&mut tool_tokens, TOOLS_MARKER, &tool.to_string());
                }
                let system_text = system_messages
                    .first()
                    .map_or("", |message| &message.content);
                let position = match split_at_tool_offset(system_text, tool_offset) {
                    (_, "") => tokens.len(),
                    (head, _) => 1 + head.split_whitespace().count(),
                };
                tokens.splice(position..position, tool_tokens);
                preamble_token_count = tokens.len();
                for message in turns {
                    self.append_message(&mut tokens, message);
                }
                self.append_text(&mut tokens, get_role_marker(Role::Assistant), answer_prefix);
            }
        }
        Ok(EncodedPrompt {
            changes: Vec::new(),
            tokens,
            preamble_token_count,
        })
    }

    fn encode_template(&self, text: &str) -> Result<Vec<Token>, PromptError> {
        // A continuation can extend a last word that no whitespace follows.
        let complete_words = text.trim_end_matches(|character: char| !character.is_whitespace());
        let mut tokens = Vec::new();
        self.append_text(&mut tokens, get_role_marker(Role::System), complete_words);
        Ok(tokens)
    }
}
