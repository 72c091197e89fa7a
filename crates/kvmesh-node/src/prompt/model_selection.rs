//! Resolves the model that a request names, and inserts its template. The HTTP API and the
//! simulator both submit through this module.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use kvmesh_clients::ProfileMatch;
use kvmesh_core::template::normalize_text;
use kvmesh_core::trace::Event;
use kvmesh_engine::{Message, Prompt, Role};
use kvmesh_net::log::names::{ListedName, SelectedName, TextUnavailable};
use kvmesh_net::mesh::{Mesh, TextTimeout};
use tokio::time::Instant;

use super::request::{Completion, CompletionRequest, SubmitError};
use crate::node::Node;
use crate::templates::TemplateRegistry;
use crate::templates::profiles::{LoadedProfile, ProfileVersion};

#[derive(Debug, thiserror::Error)]
pub enum SelectError {
    #[error(
        "this box cannot read {directory}/ on its card, so it has no templates and no mesh; run `kvmesh doctor`"
    )]
    UnreadableFiles { directory: &'static str },
    #[error(
        "the template {name:?} has a newer text, which this box could not download within a minute; try again, or run `kvmesh doctor`"
    )]
    TextTimeout { name: String },
    #[error(
        "this box can neither read nor download the text of {name:?}; try again, or run `kvmesh doctor`"
    )]
    TextUnavailable { name: String },
    #[error(
        "this box has no model {name:?}, but could not check for newer templates; try again, or run `kvmesh doctor`; it has: {available_names}"
    )]
    NotCurrent {
        name: String,
        available_names: String,
    },
    #[error("model {name:?} not found; this box has: {available_names}")]
    NotFound {
        name: String,
        available_names: String,
    },
    #[error(
        "model {name:?} inserts a system message, which a raw prompt cannot have; use a chat request"
    )]
    RawPrompt { name: String },
    #[error(transparent)]
    Submit(#[from] SubmitError),
}

/// The loaded model, by itself or with a published or named template.
pub struct SelectedModel {
    pub name: String,
    /// [`Node::list_models`] omits that of a named template, which is on flash.
    pub template_text: Option<Arc<str>>,
    pub template_version: Option<u64>,
    /// Whether the box has read the quorum since its last start, pause or noticed outage, and has the
    /// template's text. `None` without a mesh, and in [`Node::list_models`].
    pub is_template_current: Option<bool>,
    /// Set by [`Node::submit_to_model`], if the request matches a client profile.
    pub client_profile: Option<ProfileVersion>,
    /// Concurrent edits give different profiles the same name and version.
    loaded_profile: Option<Arc<LoadedProfile>>,
    /// Whether selecting the model marks its text as shareable. A published text needs no mark.
    marks_text: bool,
    /// The text was named in another building, so no mark may include it.
    is_private: bool,
}

impl SelectedModel {
    fn has_same_prompt(&self, other: &Self) -> bool {
        // Equal profiles can differ in the order of their keys, which is rendered.
        let get_profile_pointer = |model: &Self| model.loaded_profile.as_ref().map(Arc::as_ptr);
        self.template_text == other.template_text
            && get_profile_pointer(self) == get_profile_pointer(other)
            && (self.marks_text, self.is_private) == (other.marks_text, other.is_private)
    }

    fn get_published_text(&self) -> Option<Arc<str>> {
        self.template_version.and(self.template_text.clone())
    }

    /// A profile applies only after a published template, and not to a text that the resident has marked.
    fn match_profile(
        &self,
        templates: &TemplateRegistry,
        messages: &[Message],
        tools: &[serde_json::Value],
    ) -> Option<(Arc<LoadedProfile>, ProfileMatch)> {
        let text = self.get_published_text()?;
        let found = templates.match_client_profile(messages, tools)?;
        let mut first_message = Vec::from_iter(messages.first().cloned());
        insert_template(&mut first_message, &text);
        (templates.count_registered_bytes(&first_message[0].content) == 0).then_some(found)
    }

    /// Also sets [`Self::client_profile`].
    fn apply_template(
        &mut self,
        templates: &TemplateRegistry,
        mut request: CompletionRequest,
    ) -> Result<CompletionRequest, SelectError> {
        let shared_prefix_bytes = &mut request.shared_prefix_bytes;
        match &mut request.prompt {
            Prompt::Chat { messages, tools } => {
                *shared_prefix_bytes = normalize_system_text(messages, *shared_prefix_bytes);
                if *shared_prefix_bytes == 0
                    && let Some((profile, found)) = self.match_profile(templates, messages, tools)
                {
                    found.arrange_chat(messages, tools);
                    self.client_profile = Some(profile.id.clone());
                    self.loaded_profile = Some(profile);
                }
                if let Some(text) = &self.template_text {
                    let inserted_bytes = insert_template(messages, text);
                    if self.is_private {
                        *shared_prefix_bytes = 0;
                    } else if *shared_prefix_bytes > 0 {
                        *shared_prefix_bytes += inserted_bytes;
                    } else if self.marks_text {
                        *shared_prefix_bytes = text.len();
                    }
                }
            }
            Prompt::Raw(_) if self.template_text.is_some() => {
                return Err(SelectError::RawPrompt {
                    name: self.name.clone(),
                });
            }
            Prompt::Raw(_) => {}
        }
        Ok(request)
    }
}

/// A request with the template of its model.
pub struct Selection {
    model: SelectedModel,
    request: CompletionRequest,
    /// Set if the same prompt began to run while the selection waited.
    early_completion: Option<Completion>,
}

impl From<SelectedName> for SelectedModel {
    fn from(selected: SelectedName) -> Self {
        Self {
            name: selected.template.name().to_owned(),
            template_text: Some(selected.template.text().clone()),
            template_version: None,
            is_template_current: None,
            client_profile: None,
            loaded_profile: None,
            marks_text: !selected.is_private,
            is_private: selected.is_private,
        }
    }
}

impl From<&ListedName> for SelectedModel {
    fn from(listed: &ListedName) -> Self {
        Self {
            name: listed.name.to_string(),
            template_text: None,
            template_version: None,
            is_template_current: None,
            client_profile: None,
            loaded_profile: None,
            marks_text: false,
            is_private: false,
        }
    }
}

impl Node {
    /// Selects the model `name`, inserts its template into `request`, and submits that.
    /// `request.shared_prefix_bytes` refers to the client's own system message, and must be a
    /// character boundary of it.
    ///
    /// While the selection waits, the request already runs with the text that the box has. Its
    /// events stay in the completion, which is discarded if the text then differs, or if a signer
    /// of its state is no longer trusted.
    pub async fn submit_to_model(
        &self,
        name: Option<&str>,
        request: CompletionRequest,
    ) -> Result<(SelectedModel, Completion), SelectError> {
        let selection = self.select_model_for_request(name, request).await?;
        self.submit_selection(selection).await
    }

    /// The part of [`Self::submit_to_model`] that waits for the mesh.
    pub async fn select_model_for_request(
        &self,
        name: Option<&str>,
        request: CompletionRequest,
    ) -> Result<Selection, SelectError> {
        let name = name.unwrap_or_default();
        // Without a permit, so that requests that wait for templates exclude none for the base model.
        if let Some(mesh) = self
            .mesh()
            .filter(|mesh| self.is_unused_default_name(mesh, name))
        {
            mesh.currency().wait_for_first_read().await;
        }
        let has_tools = matches!(&request.prompt, Prompt::Chat { tools, .. } if !tools.is_empty());
        let mut wait = pin!(self.wait_for_model_and_profiles(name, has_tools));
        let (early_submission, is_template_current) = match futures::poll!(&mut wait) {
            Poll::Ready(result) => (None, result),
            Poll::Pending => {
                let _permit = self.submitter().admit_wait()?;
                let start_time = Instant::now();
                let results = futures::join!(self.submit_early(name, &request), wait);
                let duration_s = start_time.elapsed().as_secs_f64();
                self.record_event(Event::TemplateAwaited { duration_s });
                results
            }
        };
        let mut model = self.resolve_model(name, is_template_current?).await?;
        let request = model.apply_template(self.templates(), request)?;
        let early_completion = early_submission
            .filter(|(early_model, _)| early_model.has_same_prompt(&model))
            .map(|(_, completion)| completion);
        Ok(Selection {
            model,
            request,
            early_completion,
        })
    }

    /// The rest of [`Self::submit_to_model`].
    pub async fn submit_selection(
        &self,
        selection: Selection,
    ) -> Result<(SelectedModel, Completion), SelectError> {
        let is_trusted = |completion: &Completion| {
            let provenances = completion.monitor.list_provenances();
            (provenances.iter()).all(|provenance| self.trust().is_trusted(provenance))
        };
        let completion = match selection.early_completion.filter(is_trusted) {
            Some(completion) => {
                completion.monitor.release_answer();
                completion
            }
            None => {
                self.submitter()
                    .submit_without_blocking(
                        selection.request,
                        selection.model.get_published_text(),
                    )
                    .await?
            }
        };
        Ok((selection.model, completion))
    }

    /// An error is left to the submission after the wait, because a newer text may avoid it.
    async fn submit_early(
        &self,
        name: &str,
        request: &CompletionRequest,
    ) -> Option<(SelectedModel, Completion)> {
        let mut model = self.find_model(name).await.ok()??;
        // An old card can lack this box's own withdrawal, and a mark would serve the text again.
        let is_own_name = |listed: &ListedName| {
            *listed.name == *model.name && Some(listed.author) == self.mesh().map(Mesh::local_id)
        };
        if model.marks_text && self.mesh()?.names().list_names().iter().any(is_own_name) {
            return None;
        }
        let request = model
            .apply_template(self.templates(), request.clone())
            .ok()?;
        let completion = self
            .submitter()
            .submit_without_blocking(request, model.get_published_text())
            .await
            .ok()?;
        completion.monitor.withhold_answer();
        Some((model, completion))
    }

    /// Fails if the box runs without its mesh because it could not read the files.
    pub fn check_mesh_files(&self) -> Result<(), SelectError> {
        let directories = self.store().disk().list_unreadable_directories();
        match ["identity", "records"]
            .into_iter()
            .find(|name| directories.contains(*name))
        {
            Some(directory) if self.mesh().is_none() => {
                Err(SelectError::UnreadableFiles { directory })
            }
            _ => Ok(()),
        }
    }

    /// The base model first, unless a published template has its name.
    pub async fn list_models(&self) -> Vec<SelectedModel> {
        if let Some(mesh) = self.mesh() {
            mesh.wait_for_arriving_texts().await;
        }
        self.list_available_models()
    }

    fn list_available_models(&self) -> Vec<SelectedModel> {
        let mut models = self.list_base_and_published_models();
        if is_base_hidden(&models) {
            models.remove(0);
        }
        models.extend(self.list_named_templates().iter().map(SelectedModel::from));
        models
    }

    /// Each usable name once.
    fn list_named_templates(&self) -> Vec<ListedName> {
        let names = self.mesh().map(|mesh| mesh.names().list_names());
        let mut names = names.unwrap_or_default();
        names.retain(|listed| !listed.is_removed);
        names.dedup_by(|left, right| left.name == right.name);
        names
    }

    fn list_base_and_published_models(&self) -> Vec<SelectedModel> {
        let base_name = &self.model_info().name;
        let templates = self
            .mesh()
            .map(|mesh| mesh.get_published_templates())
            .unwrap_or_default();
        let template_models = templates
            .into_iter()
            .filter(|template| template.text.is_some())
            .map(|template| SelectedModel {
                name: template.name,
                template_text: template.text,
                template_version: Some(template.version),
                is_template_current: None,
                client_profile: None,
                loaded_profile: None,
                marks_text: false,
                is_private: false,
            });
        std::iter::once(SelectedModel {
            name: base_name.clone(),
            template_text: None,
            template_version: None,
            is_template_current: None,
            client_profile: None,
            loaded_profile: None,
            marks_text: false,
            is_private: false,
        })
        .chain(template_models)
        .collect()
    }

    /// An empty `name` selects the base model. Ollama's clients may append `:latest`.
    fn find_base_or_published_model(&self, name: &str) -> Option<SelectedModel> {
        let is_requested = |model_name: &str| model_name == name || strip_tag(name) == model_name;
        let mut models = self.list_base_and_published_models();
        if name.is_empty() {
            return Some(models.swap_remove(0));
        }
        let index = models.iter().rposition(|model| is_requested(&model.name))?;
        Some(models.swap_remove(index))
    }

    async fn find_model(&self, name: &str) -> Result<Option<SelectedModel>, SelectError> {
        match (self.find_base_or_published_model(name), self.mesh()) {
            (None, Some(mesh)) => match mesh.names().read_template(strip_tag(name)).await {
                Ok(selected) => Ok(selected.map(SelectedModel::from)),
                Err(TextUnavailable) => Err(SelectError::TextUnavailable {
                    name: name.to_owned(),
                }),
            },
            (model, _) => Ok(model),
        }
    }

    /// Waits until the box has the current template of `name`, or may answer without it.
    pub async fn select_model(&self, name: Option<&str>) -> Result<SelectedModel, SelectError> {
        let name = name.unwrap_or_default();
        let is_template_current = self.wait_for_model(name).await?;
        self.resolve_model(name, is_template_current).await
    }

    /// Whether `name` is derived from the model file, and no known template has it. Only a box with
    /// another name publishes under it.
    fn is_unused_default_name(&self, mesh: &Mesh, name: &str) -> bool {
        let info = self.model_info();
        !info.has_custom_name
            && [name, strip_tag(name)].contains(&&*info.name)
            && !mesh.has_template(&info.name)
    }

    /// Returns [`SelectedModel::is_template_current`].
    async fn wait_for_model(&self, name: &str) -> Result<Option<bool>, SelectError> {
        let base_model = self
            .find_base_or_published_model(name)
            .filter(|model| model.template_text.is_none());
        let is_template_current = match self.mesh() {
            // An enrolled box with unreadable files may have a template of this name.
            None if base_model.is_some() => self.check_mesh_files().err().map(|_| false),
            None => self.check_mesh_files().map(|()| None)?,
            Some(mesh) if name.is_empty() || self.is_unused_default_name(mesh, name) => {
                Some(mesh.currency().are_templates_current())
            }
            Some(mesh) => {
                let is_base = base_model.is_some();
                let result = mesh.wait_for_template(strip_tag(name), is_base).await;
                Some(result.map_err(|TextTimeout| SelectError::TextTimeout {
                    name: name.to_owned(),
                })?)
            }
        };
        Ok(is_template_current)
    }

    /// Like [`Self::wait_for_model`]. A profile changes only a prompt with tools and a published template.
    async fn wait_for_model_and_profiles(
        &self,
        name: &str,
        has_tools: bool,
    ) -> Result<Option<bool>, SelectError> {
        let is_current = self.wait_for_model(name).await?;
        let is_published =
            |mesh: &Mesh| mesh.log().get_published_template(strip_tag(name)).is_some();
        match self.mesh().filter(|mesh| has_tools && is_published(mesh)) {
            Some(mesh) if !mesh.wait_for_client_profiles().await => Ok(Some(false)),
            _ => Ok(is_current),
        }
    }

    async fn resolve_model(
        &self,
        name: &str,
        is_template_current: Option<bool>,
    ) -> Result<SelectedModel, SelectError> {
        if let Some(model) = self.find_model(name).await? {
            return Ok(SelectedModel {
                is_template_current,
                ..model
            });
        }
        let names = self
            .list_available_models()
            .into_iter()
            .map(|model| model.name);
        let available_names = Vec::from_iter(names).join(", ");
        let name = name.to_owned();
        Err(match is_template_current {
            Some(false) => SelectError::NotCurrent {
                name,
                available_names,
            },
            _ => SelectError::NotFound {
                name,
                available_names,
            },
        })
    }
}

fn strip_tag(name: &str) -> &str {
    name.strip_suffix(":latest").unwrap_or(name)
}

/// `models` starts with the base model. A template of the same name takes precedence.
fn is_base_hidden(models: &[SelectedModel]) -> bool {
    models[1..].iter().any(|model| model.name == models[0].name)
}

/// Lets the bytes of a template's file match the template. Returns the new length of the first
/// `prefix_bytes` bytes.
fn normalize_system_text(messages: &mut [Message], prefix_bytes: usize) -> usize {
    let Some(message) = messages
        .first_mut()
        .filter(|message| message.role == Role::System)
    else {
        return 0;
    };
    let prefix_bytes = normalize_text(&message.content[..prefix_bytes]).len();
    message.content = normalize_text(&message.content);
    prefix_bytes
}

/// Puts `text` at the start of the system message, and returns the number of inserted bytes.
pub(crate) fn insert_template(messages: &mut Vec<Message>, text: &str) -> usize {
    match messages.first_mut() {
        Some(message) if message.role == Role::System => {
            let prefix = if message.content.is_empty() {
                text.to_owned()
            } else {
                format!("{text}\n")
            };
            message.content.insert_str(0, &prefix);
            prefix.len()
        }
        _ => {
            messages.insert(0, Message::new(Role::System, text));
            text.len()
        }
    }
}

#[test]
fn normalization_never_extends_the_shared_prefix() {
    for (public_text, private_text) in [("\u{feff}a\r\nb\r\n", "secret"), ("a\rb\r", "\nsecret")] {
        let mut messages = [Message::new(
            Role::System,
            format!("{public_text}{private_text}"),
        )];
        let prefix_bytes = normalize_system_text(&mut messages, public_text.len());
        assert_eq!(
            messages[0].content.split_at(prefix_bytes),
            ("a\nb\n", "secret")
        );
    }
}

#[test]
fn profiles_of_the_same_name_and_version_give_different_prompts() {
    let create_model = |profile: &Arc<LoadedProfile>| SelectedModel {
        name: "house".into(),
        template_text: Some("Rules".into()),
        template_version: Some(1),
        is_template_current: None,
        client_profile: Some(profile.id.clone()),
        loaded_profile: Some(profile.clone()),
        marks_text: false,
        is_private: false,
    };
    let [first, second] = ["first", "second"].map(|paragraph| {
        Arc::new(LoadedProfile {
            id: ProfileVersion {
                name: "voice".into(),
                version: 1,
            },
            content: kvmesh_clients::ClientProfile {
                paragraphs: vec![paragraph.into()],
                ..Default::default()
            },
        })
    });
    assert!(create_model(&first).has_same_prompt(&create_model(&first)));
    assert!(!create_model(&first).has_same_prompt(&create_model(&second)));
}
