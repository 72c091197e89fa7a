//! The tokens and blocks of the prefixes that the client profiles name.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use kvmesh_clients::{ClientProfile, PreparedPrefix};
use kvmesh_core::Token;
use kvmesh_core::key::{BlockId, Scope};
use kvmesh_core::layout::{Boundaries, Layout, count_common_tokens};
use kvmesh_engine::{Prompt, PromptError, Tokenizer};

use crate::environment::Environment;
use crate::prompt::model_selection::insert_template;
use crate::templates::TemplateRegistry;
use crate::templates::profiles::LoadedProfile;
use crate::templates::published::PublishedText;

/// Of the cache. Pinned templates outrank these blocks, and all others yield to them.
const PROFILE_BUDGET_SHARE: f64 = 0.5;

/// A request of a household whose public parts are exactly one prefix.
pub struct SamplePrompt {
    /// Those that do not depend on the household.
    pub public_tokens: Vec<Token>,
    /// With private text of the usual size.
    pub token_count: usize,
}

impl SamplePrompt {
    pub fn encode(
        tokenizer: &dyn Tokenizer,
        template_text: &str,
        profile: &ClientProfile,
        prefix: &PreparedPrefix,
    ) -> Result<Self, PromptError> {
        let encode_variant = |first_character| {
            let (mut messages, mut tools) = profile.create_sample_chat(prefix, first_character);
            if let Some(found) = profile.match_chat(&messages, &tools) {
                found.arrange_chat(&mut messages, &mut tools);
            }
            insert_template(&mut messages, template_text);
            let encoded = tokenizer.encode_prompt(&Prompt::Chat { messages, tools });
            encoded.map(|encoded| encoded.tokens)
        };
        let (mut public_tokens, other_tokens) = (encode_variant('a')?, encode_variant('0')?);
        public_tokens.truncate(count_common_tokens(&public_tokens, &other_tokens));
        Ok(Self {
            public_tokens,
            token_count: other_tokens.len(),
        })
    }
}

/// One profile on one text of a template.
pub struct PlanSource {
    pub profile: Arc<LoadedProfile>,
    pub template: Arc<PublishedText>,
}

pub struct PlannedBlock {
    pub id: BlockId,
    pub layout: Arc<Layout>,
    pub source_index: usize,
}

#[derive(Default)]
pub struct Plan {
    pub sources: Vec<PlanSource>,
    pub layouts: Vec<Arc<Layout>>,
    /// Most valuable first, and each after its parent.
    pub blocks: Vec<PlannedBlock>,
}

impl Plan {
    /// Takes the first prefix of every source, then the second, and so on, as far as the budget
    /// allows. Tokenizing them blocks for seconds.
    pub fn create(
        env: &Environment,
        templates: &TemplateRegistry,
        sources: Vec<PlanSource>,
    ) -> Self {
        let (mut plan, mut keys) = (Self::default(), BTreeSet::new());
        let mut free_tokens =
            PROFILE_BUDGET_SHARE * env.convert_to_tokens(env.store.get_budget_bytes() as f64);
        let prefixes = (sources.iter().enumerate())
            .flat_map(|(source_index, source)| {
                let prefixes = source.profile.content.prefixes.iter().enumerate();
                prefixes.map(move |(rank, prefix)| (rank, source, source_index, prefix))
            })
            .sorted_by_key(|(rank, source, ..)| (*rank, source.template.is_staged));
        for (_, source, source_index, prefix) in prefixes {
            let Some(layout) = lay_out_prefix(env, templates, source, prefix) else {
                continue;
            };
            for id in layout.list_chain() {
                if id.scope == Scope::Private && keys.insert(id.key) {
                    free_tokens -= f64::from(id.token_count);
                    plan.blocks
                        .extend((free_tokens >= 0.0).then(|| PlannedBlock {
                            id,
                            layout: layout.clone(),
                            source_index,
                        }));
                }
            }
            plan.layouts.push(layout);
            if free_tokens <= 0.0 {
                break;
            }
        }
        Self { sources, ..plan }
    }
}

/// Returns `None` if no request with `prefix` fits the context.
fn lay_out_prefix(
    env: &Environment,
    templates: &TemplateRegistry,
    source: &PlanSource,
    prefix: &PreparedPrefix,
) -> Option<Arc<Layout>> {
    let (text, profile) = (&source.template.text, &source.profile.content);
    let sample = SamplePrompt::encode(&*env.tokenizer, text, profile, prefix).ok()?;
    let mut tokens = sample.public_tokens;
    (tokens.len() < env.model_info.context_tokens).then_some(())?;
    let boundaries = Boundaries {
        published: templates.count_published_tokens(&tokens),
        ..Boundaries::default()
    };
    tokens.truncate(env.key_space.align_down(tokens.len()));
    Some(Arc::new(Layout::new(&env.key_space, tokens, boundaries)))
}
