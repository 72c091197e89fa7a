//! The [`Machine`] of `kvmesh serve`.

use std::io;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use axum::Router;
use axum::extract::Request;
use axum::http::{Method, StatusCode};
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use kvmesh_core::identity::PublicKey;
use kvmesh_engine::Model;
use kvmesh_engine::stand_in::{self, StandInConfig};
use kvmesh_log::rollouts::Target;
use kvmesh_platform::os::open_disk;

use super::health_check::check_in_child;
use super::host::Machine;
use super::model_files::{delete_other_models, link_files, verify_files};
use super::published_prompt::PublishedPrompt;
use super::state::{Failure, SwitchState};
use crate::admin_messages::{COMMAND_PATH, FILES_PATH, GRANT_PATH};
use crate::api::ApiError;
use crate::config::{Config, StateFormat};
use crate::data_directory::ModelFile;
use crate::model::integrity::verify_model_files;
use crate::model::load_model;
use crate::state_format::load_default_state_format;

/// Returns the configuration that a new process would have, without the rollouts.
pub type ConfigLoader = Box<dyn Fn() -> anyhow::Result<Config>>;

pub struct OsMachine {
    base_config: Config,
    program_path: PathBuf,
    load_next_config: ConfigLoader,
    /// Of the box's own model, if this process has loaded it.
    own_files: Option<Vec<ModelFile>>,
}

impl OsMachine {
    pub fn new(base_config: Config, program_path: PathBuf, load_next_config: ConfigLoader) -> Self {
        Self {
            base_config,
            program_path,
            load_next_config,
            own_files: None,
        }
    }

    async fn verify_own_model(&self) -> anyhow::Result<()> {
        let mut config = (self.load_next_config)()?;
        config.model.state_format = self.base_config.model.state_format;
        if config.lab.stand_in.is_some() {
            return Ok(());
        }
        let path = config.model.path.clone().context("model.path is not set")?;
        let is_same_path = config.model.path == self.base_config.model.path;
        let loaded_files = self.own_files.clone().filter(|_| is_same_path);
        run_blocking(move || {
            ensure!(path.is_file(), "{} no longer exists", path.display());
            // Only a load could tell an incomplete copy from a replacement.
            ensure!(
                loaded_files.is_none_or(|files| files == ModelFile::inspect_model(&path)),
                "{} has changed since the start; restart the box if the file is complete",
                path.display()
            );
            verify_own_files(&config)
        })
        .await
    }
}

fn verify_own_files(config: &Config) -> anyhow::Result<()> {
    let disk = open_disk(&config.data_directory);
    tokio::runtime::Handle::current().block_on(verify_model_files(config, &disk))
}

impl Machine for OsMachine {
    type Model = Model;

    async fn load_state(&self, operator: Option<PublicKey>) -> io::Result<SwitchState> {
        SwitchState::load(&self.base_config.data_directory, operator).await
    }

    async fn save_state(&self, state: &SwitchState) -> io::Result<()> {
        (state.save(&open_disk(&self.base_config.data_directory))).await
    }

    async fn load_default_state_format(&self) -> Option<StateFormat> {
        load_default_state_format(&self.base_config.data_directory).await
    }

    async fn verify_model(&self, target: &Target) -> anyhow::Result<()> {
        if target.is_empty() {
            return self.verify_own_model().await;
        }
        let (data_directory, target) = (self.base_config.data_directory.clone(), target.clone());
        run_blocking(move || verify_files(&data_directory, &target)).await
    }

    async fn link_files(&self, target: &Target) -> anyhow::Result<()> {
        let (data_directory, target) = (self.base_config.data_directory.clone(), target.clone());
        run_blocking(move || link_files(&data_directory, &target)).await
    }

    async fn delete_other_models(&self, kept_target: &Target) -> io::Result<()> {
        let data_directory = self.base_config.data_directory.clone();
        let kept_target = kept_target.clone();
        run_blocking(move || delete_other_models(&data_directory, &kept_target)).await
    }

    async fn check_model(&self, config: &Config) -> Result<(), Failure> {
        if config.lab.stand_in.is_some() {
            return Ok(());
        }
        let (program_path, config) = (self.program_path.clone(), config.clone());
        run_blocking(move || check_in_child(&program_path, &config).map(drop)).await
    }

    async fn load_model(&mut self, config: &Config) -> anyhow::Result<Model> {
        tracing::info!("loading and checking the model");
        let is_own_model = config.model.path == self.base_config.model.path;
        let config = config.clone();
        let load = run_blocking(move || {
            let own_path = config.model.path.as_deref().filter(|_| is_own_model);
            let own_files = own_path.map(ModelFile::inspect_model);
            if is_own_model {
                verify_own_files(&config)?;
            }
            anyhow::Ok((load_model(&config)?, own_files))
        });
        let model;
        (model, self.own_files) = load.await?;
        Ok(model)
    }

    fn check_prompt(model: &Model, prompt: &PublishedPrompt) -> Result<(), Failure> {
        prompt.check_model(model)
    }

    fn create_placeholder_model() -> Model {
        let mut model = stand_in::load_model(StandInConfig::default());
        model.info.name = "none".to_owned();
        model
    }

    fn check_restart(&self) -> anyhow::Result<()> {
        ensure!(
            self.program_path.is_file(),
            "the program {} no longer exists",
            self.program_path.display()
        );
        (self.load_next_config)().map(drop)
    }
}

/// For a box with the placeholder model. Leaves it only the routes that need no model.
pub fn refuse_prompts(router: Router) -> Router {
    router.layer(from_fn(async |request: Request, next: Next| {
        let path = request.uri().path();
        let is_allowed = match *request.method() {
            Method::GET | Method::HEAD => path != "/healthz",
            _ => [COMMAND_PATH, GRANT_PATH].contains(&path) || path.starts_with(FILES_PATH),
        };
        if is_allowed {
            return next.run(request).await;
        }
        let message = "the box has no intact model until it has downloaded its rolled-out one again; `kvmesh status` has the details";
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message).into_response()
    }))
}

/// Uses another thread, so that a running mesh keeps responding.
pub(super) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> T + Send + 'static,
) -> T {
    (tokio::task::spawn_blocking(operation).await)
        .unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
