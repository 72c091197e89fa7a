//! Predicts the household's next prompts. Other boxes learn nothing of this, and the prefixes reach
//! flash only encrypted. See journal/idle-preparation.md.

pub mod idle;
mod likelihood;
mod prefixes;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use futures::future::OptionFuture;
use kvmesh_core::budget::Budget;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::key::{BlockId, BlockKey, CacheSalt};
use kvmesh_core::layout::{Boundaries, Layout, count_common_tokens};
use kvmesh_engine::{Message, Prompt, Role, ToolCall, split_answer_prefix};
use kvmesh_platform::{commit_file, retry_until_success};
use kvmesh_store::Store;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use self::idle::REBUILD_LIMIT;
use self::prefixes::{Prefix, PrefixTable, Target, remove_last_word};
use crate::cache::BlockCache;
use crate::environment::Environment;
use crate::prompt::prefill::Prefiller;
use crate::scheduling::jobs::PromptJob;
use crate::scheduling::priority::LONG_ANSWER_TOKENS;
use crate::templates::TemplateRegistry;

const FILE_PATH: &str = "state/household";
const FORMAT_VERSION: u8 = 1;
/// Bounds the flash writes of a client whose prefixes keep changing.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(600);
/// A crash forgets at most this much of the time that rebuilding has spent.
const BUDGET_SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// A chat client follows each answer with up to three requests of its own.
const MAX_CONVERSATION_COUNT: usize = 6;
/// How long after an answer its conversation is expected to continue.
const FOLLOW_UP_PERIOD: Duration = Duration::from_secs(90);

#[derive(Default)]
pub struct State {
    prefixes: PrefixTable,
    rebuild_budget: Budget,
    /// The block and the duration in seconds of the latest steps that the budget paid for, oldest first.
    charged_steps: VecDeque<(BlockKey, f64)>,
    /// Newest first.
    conversations: Vec<Conversation>,
    /// The file is unreadable so far, and must not be overwritten.
    is_file_unread: bool,
}

struct Conversation {
    /// Ends where the next user message starts, or just before.
    next_turn: Target,
    answer_bytes: usize,
    follow_up_deadline: Instant,
    /// Someone read a long answer, so the preparation precedes longer prompts.
    is_urgent: bool,
}

impl Conversation {
    fn is_open(&self) -> bool {
        self.follow_up_deadline > Instant::now()
    }
}

#[derive(new)]
pub struct Household {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    cache: Arc<BlockCache>,
    prefiller: Arc<Prefiller>,
    #[new(into)]
    state: Mutex<State>,
    #[new(default)]
    prefixes_changed: Notify,
    #[new(default)]
    rebuild_budget_changed: Notify,
}

impl Household {
    /// The length of the longest recent conversation that `layout` continues.
    pub fn count_continued_tokens(&self, layout: &Layout) -> usize {
        (self.state.lock().conversations.iter())
            .map(|conversation| &conversation.next_turn.layout)
            .filter(|prefix| prefix.boundaries().cache_salt == layout.boundaries().cache_salt)
            .map(|prefix| prefix.tokens())
            .filter(|prefix| layout.tokens().starts_with(prefix))
            .fold(0, |count, prefix| count.max(prefix.len()))
    }

    pub async fn load_state(store: &Store) -> State {
        Self::read_state(store).await.unwrap_or_else(|_| State {
            is_file_unread: true,
            ..State::default()
        })
    }

    async fn read_state(store: &Store) -> io::Result<State> {
        let Some(content) = store.read_private_file(FILE_PATH).await? else {
            return Ok(State::default());
        };
        let Ok((FORMAT_VERSION, entries, rebuild_budget)) = decode(&content) else {
            tracing::warn!("ignoring {FILE_PATH}, which is damaged or newer");
            return Ok(State::default());
        };
        Ok(State {
            prefixes: PrefixTable { entries },
            rebuild_budget,
            ..State::default()
        })
    }

    /// Adds the prefixes and the spending of a file that was unreadable at the start.
    async fn merge_unread_state(&self) -> io::Result<()> {
        if self.state.lock().is_file_unread {
            let saved_state = Self::read_state(&self.env.store).await?;
            let mut state = self.state.lock();
            if std::mem::take(&mut state.is_file_unread) {
                state.prefixes.merge_table(saved_state.prefixes);
                let now_s = self.env.get_uptime_s();
                let debt_s = saved_state.rebuild_budget.get_debt(REBUILD_LIMIT, now_s);
                state.rebuild_budget.spend(REBUILD_LIMIT, debt_s, now_s);
            }
        }
        Ok(())
    }

    /// Learns from a prompt that has ended. Its answer may be incomplete.
    pub async fn record_conversation(&self, job: &PromptJob) {
        let Prompt::Chat { messages, tools } = &job.prompt else {
            return;
        };
        let answer = String::from_utf8_lossy(&job.state.answer);
        let shared_prefix_bytes = job.shared_prefix_bytes;
        let cache_salt = job.layout.boundaries().cache_salt;
        if self.env.key_space.alignment_tokens == usize::MAX {
            return;
        }
        let prefix = self.extract_prefix(messages, tools, shared_prefix_bytes);
        // A client sends a call back in another form, and at once.
        let is_continuable = !answer.is_empty() && !answer.contains(ToolCall::OPENING_TAG);
        let next_turn = (self.env.policy.prepares_next_turn && is_continuable).then(|| {
            let (history, answer_prefix) = split_answer_prefix(messages);
            // Some clients send an answer back without its trailing whitespace.
            let (answer, open_index) = match answer.trim_end() {
                trimmed if trimmed == answer => (trimmed, history.len() + 1),
                trimmed => (remove_last_word(trimmed), history.len()),
            };
            let answer = Message::new(Role::Assistant, format!("{answer_prefix}{answer}"));
            let messages = [history, &[answer, Message::new(Role::User, "")]].concat();
            self.lay_out_until_message_end(
                messages,
                open_index,
                tools.clone(),
                shared_prefix_bytes,
                cache_salt,
            )
        });
        let next_turn = OptionFuture::from(next_turn).await;
        let mut state = self.state.lock();
        // A prefix is rebuilt without a salt, which would expose it to other clients.
        if cache_salt.is_none()
            && (prefix.text.is_some() || !tools.is_empty())
            && state.prefixes.record_use(prefix)
        {
            self.prefixes_changed.notify_one();
        }
        if let Some(layout) = next_turn.flatten() {
            state.conversations.insert(
                0,
                Conversation {
                    next_turn: Target::new(layout, false),
                    answer_bytes: answer.len(),
                    follow_up_deadline: Instant::now() + FOLLOW_UP_PERIOD,
                    is_urgent: job.is_streamed && job.state.generated_tokens >= LONG_ANSWER_TOKENS,
                },
            );
            state.conversations.truncate(MAX_CONVERSATION_COUNT);
        }
    }

    /// Has the prefixes that extend one of the templates `names` tokenized and computed again.
    pub fn invalidate_prefixes(&self, names: &BTreeSet<String>) {
        for entry in &mut self.state.lock().prefixes.entries {
            if entry
                .prefix
                .base_name
                .as_ref()
                .is_some_and(|name| names.contains(name))
            {
                entry.targets = None;
            }
        }
    }

    /// Has the prefixes computed again for whose blocks `is_lost` holds.
    pub fn rebuild_prefixes_with(&self, is_lost: impl Fn(&[BlockId]) -> bool) {
        for entry in &mut self.state.lock().prefixes.entries {
            let targets = entry.targets.iter_mut().flatten();
            for target in targets.filter(|target| is_lost(&target.layout.list_blocks())) {
                target.offered_tokens = 0;
            }
        }
    }

    /// Saves the recurring prefixes. A wholly marked one has nothing private to rebuild.
    pub async fn save_prefixes(&self) {
        let _writer = self.env.lock_state_files().await;
        if self.merge_unread_state().await.is_err() {
            return;
        }
        let content = {
            let state = self.state.lock();
            let entries: Vec<_> = (state.prefixes.entries.iter())
                .filter(|entry| entry.is_recurring && !entry.prefix.is_wholly_marked())
                .collect();
            encode(&(FORMAT_VERSION, entries, state.rebuild_budget))
        };
        let save = async {
            commit_file(
                &*self.env.platform.disk,
                FILE_PATH,
                self.env.store.encrypt(&content).await?,
            )
            .await
        };
        if let Err(error) = save.await {
            tracing::warn!("cannot save {FILE_PATH}: {error}");
        }
    }

    fn extract_prefix(
        &self,
        messages: &[Message],
        tools: &[serde_json::Value],
        shared_prefix_bytes: usize,
    ) -> Prefix {
        let mut texts = (messages.iter())
            .take_while(|message| message.role == Role::System)
            .map(|message| &message.content);
        let text = texts.next();
        let base = text.and_then(|text| self.templates.get_published_index().find_base(text));
        let base_bytes = base.as_ref().map_or(0, |base| base.text.len());
        Prefix {
            base_name: base.map(|base| base.name.clone()),
            text: text.map(|text| text[base_bytes..].to_owned()),
            marked_bytes: text.map_or(0, |_| shared_prefix_bytes.saturating_sub(base_bytes)),
            further_messages: Some(texts.cloned().collect()),
            tools: serde_json::Value::from(tools).to_string(),
        }
    }

    /// Returns `None` if the base of `prefix` has no such text, or the result exceeds the context.
    async fn lay_out_prefix(&self, prefix: &Prefix, is_staged: bool) -> Option<Layout> {
        let base_text = match &prefix.base_name {
            Some(name) => self
                .templates
                .get_published_index()
                .get(&(is_staged, name.clone()))?
                .text
                .clone(),
            None if is_staged => return None,
            None => Arc::default(),
        };
        let first_text = prefix.text.iter().map(|text| format!("{base_text}{text}"));
        let mut messages: Vec<_> = (first_text
            .chain(prefix.further_messages.iter().flatten().cloned()))
        .map(|text| Message::new(Role::System, text))
        .collect();
        let last_index = if prefix.further_messages.is_some() {
            messages.len()
        } else {
            0
        };
        messages.push(Message::new(Role::User, ""));
        let shared_prefix_bytes = match prefix.marked_bytes {
            0 => 0,
            marked_bytes => base_text.len() + marked_bytes,
        };
        let tools: Vec<_> = serde_json::from_str(&prefix.tools).ok()?;
        self.lay_out_until_message_end(messages, last_index, tools, shared_prefix_bytes, None)
            .await
    }

    /// Lays out the tokens that stay the same however `messages[index]` continues.
    async fn lay_out_until_message_end(
        &self,
        messages: Vec<Message>,
        index: usize,
        tools: Vec<serde_json::Value>,
        shared_prefix_bytes: usize,
        cache_salt: Option<CacheSalt>,
    ) -> Option<Layout> {
        let templates = self.templates.clone();
        let lay_out_variant = move |continuation| {
            let (mut messages, tools) = (messages.clone(), tools.clone());
            messages[index].content.push(continuation);
            (templates.lay_out_prompt(&Prompt::Chat { messages, tools }, shared_prefix_bytes)).ok()
        };
        let lay_out_variants = move || Some((lay_out_variant('a')?, lay_out_variant('0')?));
        let (layout, other) = self.env.run_blocking(lay_out_variants).await??;
        let end = self
            .env
            .key_space
            .align_down(count_common_tokens(layout.tokens(), other.tokens()));
        let boundaries = layout.boundaries();
        let boundaries = Boundaries {
            preamble: boundaries.preamble.min(end),
            cache_salt,
            ..boundaries
        };
        Some(Layout::new(
            &self.env.key_space,
            layout.tokens()[..end].to_vec(),
            boundaries,
        ))
    }

    pub async fn run_prefix_saver(self: Arc<Self>) {
        retry_until_success("read the recurring prefixes", || self.merge_unread_state()).await;
        let shared = self.clone();
        self.env.platform.spawn(async move {
            loop {
                shared.rebuild_budget_changed.notified().await;
                shared.save_prefixes().await;
                tokio::time::sleep(BUDGET_SAVE_INTERVAL).await;
            }
        });
        loop {
            self.prefixes_changed.notified().await;
            self.save_prefixes().await;
            tokio::time::sleep(MIN_SAVE_INTERVAL).await;
        }
    }
}
