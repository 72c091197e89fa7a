//! Resolves the model that a request names, and inserts its template. The HTTP API and the
//! simulator both submit through this module.

use std::sync::Arc;

use kvmesh_core::template::normalize_text;
use kvmesh_engine::{Message, Prompt, Role};
use kvmesh_net::mesh::{Mesh, NamedTemplateEntry};

use super::request::{Completion, CompletionRequest, SubmitError};
use crate::node::Node;

#[derive(Debug, thiserror::Error)]
pub enum SelectError {
    #[error(
        "this box cannot read {directory}/ on its card, so it has no templates and no mesh; run `kvmesh doctor`"
    )]
    UnreadableFiles { directory: &'static str },
    #[error(
        "another box may have newer templates, which this box could not get within a minute; try again, or run `kvmesh doctor`"
    )]
    TemplatesOutdated,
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
    pub template_text: Option<Arc<str>>,
    pub template_version: Option<u64>,
    /// Whether selecting the model marks its text as shareable. A published text needs no mark.
    marks_text: bool,
    /// The text was named in another building, so no mark may include it.
    is_private: bool,
}

impl SelectedModel {
    fn apply_template(&self, request: &mut CompletionRequest) -> Result<(), SelectError> {
        let shared_prefix_bytes = &mut request.shared_prefix_bytes;
        match &mut request.prompt {
            Prompt::Chat { messages, .. } => {
                *shared_prefix_bytes = normalize_system_text(messages, *shared_prefix_bytes);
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
        Ok(())
    }
}

impl From<&NamedTemplateEntry> for SelectedModel {
    fn from(entry: &NamedTemplateEntry) -> Self {
        let template = &entry.template;
        Self {
            name: template.name().to_owned(),
            template_text: Some(template.text().into()),
            template_version: None,
            marks_text: !entry.is_private,
            is_private: entry.is_private,
        }
    }
}

impl Node {
    /// Selects the model `name`, inserts its template into `request`, and submits that.
    /// `request.shared_prefix_bytes` refers to the client's own system message, and must be a
    /// character boundary of it.
    pub async fn submit_to_model(
        &self,
        name: Option<&str>,
        mut request: CompletionRequest,
    ) -> Result<(SelectedModel, Completion), SelectError> {
        let model = self.select_model(name).await?;
        model.apply_template(&mut request)?;
        Ok((model, self.submit(request)?))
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
    pub fn list_models(&self) -> Vec<SelectedModel> {
        let mut models = self.list_base_and_published_models();
        if is_base_hidden(&models) {
            models.remove(0);
        }
        models.extend(self.list_named_templates().iter().map(SelectedModel::from));
        models
    }

    /// Each usable name once.
    fn list_named_templates(&self) -> Vec<NamedTemplateEntry> {
        let mut templates: Vec<_> = (self.mesh().into_iter().flat_map(Mesh::list_named_templates))
            .filter(|entry| !entry.is_removed)
            .collect();
        templates.dedup_by(|left, right| left.template.name() == right.template.name());
        templates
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
                marks_text: false,
                is_private: false,
            });
        std::iter::once(SelectedModel {
            name: base_name.clone(),
            template_text: None,
            template_version: None,
            marks_text: false,
            is_private: false,
        })
        .chain(template_models)
        .collect()
    }

    /// An absent or empty `name` selects the base model. Ollama's clients may append `:latest`.
    pub async fn select_model(&self, name: Option<&str>) -> Result<SelectedModel, SelectError> {
        let name = name.unwrap_or_default();
        let is_requested = |model_name: &str| {
            name.is_empty()
                || model_name == name
                || name.strip_suffix(":latest") == Some(model_name)
        };
        let mut models = self.list_base_and_published_models();
        if name.is_empty() || is_requested(&models[0].name) && !is_base_hidden(&models) {
            return Ok(models.swap_remove(0));
        }
        self.check_mesh_files()?;
        let request_time = tokio::time::Instant::now();
        let published_name = name.strip_suffix(":latest").unwrap_or(name);
        if let Some(mesh) = self.mesh()
            && !(mesh.wait_for_first_sync().await
                && (mesh.wait_for_pending_edit(published_name, request_time)).await)
        {
            return Err(SelectError::TemplatesOutdated);
        }
        if let Some(mesh) = self.mesh() {
            let is_present = || {
                (self.list_base_and_published_models().iter())
                    .any(|model| is_requested(&model.name))
                    || (self.list_named_templates().iter())
                        .any(|entry| is_requested(entry.template.name()))
            };
            mesh.wait_for_recent_publication(request_time, is_present)
                .await;
        }
        models = self.list_base_and_published_models();
        if let Some(index) = models.iter().rposition(|model| is_requested(&model.name)) {
            return Ok(models.swap_remove(index));
        }
        let templates = self.list_named_templates();
        let template = templates
            .iter()
            .find(|entry| is_requested(entry.template.name()));
        template.map(SelectedModel::from).ok_or_else(|| {
            let names: Vec<&str> = (models.iter().map(|model| model.name.as_str()))
                .chain(templates.iter().map(|entry| entry.template.name()))
                .collect();
            SelectError::NotFound {
                name: name.to_owned(),
                available_names: names.join(", "),
            }
        })
    }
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
fn insert_template(messages: &mut Vec<Message>, text: &str) -> usize {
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
