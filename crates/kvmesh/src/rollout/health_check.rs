//! Loads a model and lets it answer in a child process. A corrupt file can abort llama.cpp, and a
//! large one can call the out-of-memory killer, and a box may have no service manager to restart it.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use kvmesh_engine::{Message, Prompt, Role, generate_uncached};
use kvmesh_llama::LoadError;
use kvmesh_log::rollouts::FailureCause;
use rustix::process::{Signal, set_parent_process_death_signal};

use super::state::Failure;
use crate::config::Config;
use crate::model::load_model;

/// Has the configuration to check. With it, the program ignores its arguments.
const CHECK_VARIABLE: &str = "KVMESH_CHECK_CONFIG";
/// Reading and probing a large model from an SD card takes minutes.
const CHECK_TIMEOUT: Duration = Duration::from_secs(900);
const ANSWER_TOKENS: usize = 4;

/// Why the model's state is not coded, if it passes the check.
type CheckResult = Result<Option<String>, Failure>;

fn load_and_answer(config: &Config) -> CheckResult {
    let mut model = load_model(config).map_err(classify_load_error)?;
    let prompt = Prompt::Chat {
        messages: vec![Message::new(Role::User, "Hello")],
        tools: Vec::new(),
    };
    futures::executor::block_on(generate_uncached(&mut model, &prompt, ANSWER_TOKENS)).map_err(
        |error| {
            let message = format!("the model cannot answer a chat request: {error}");
            Failure::new(FailureCause::InvalidModel, message)
        },
    )?;
    Ok(model.info.uncoded_state_reason)
}

pub fn classify_load_error(error: anyhow::Error) -> Failure {
    let cause = match error.downcast_ref() {
        Some(LoadError::InsufficientMemory(_)) => FailureCause::InsufficientMemory,
        Some(LoadError::InvalidConfig { .. }) => FailureCause::InvalidSettings,
        _ => FailureCause::InvalidModel,
    };
    Failure::new(cause, error)
}

/// Runs this process's command line again, for the check alone. Blocks until that has ended.
pub fn check_in_child(program_path: &Path, config: &Config) -> CheckResult {
    let mut config = config.clone();
    config.http.api_key = None;
    let run_child = || {
        let output = Command::new(program_path)
            .args(std::env::args_os().skip(1))
            .env(CHECK_VARIABLE, config.to_toml()?)
            // llama.cpp would attach a debugger.
            .env("GGML_NO_BACKTRACE", "1")
            .stdin(Stdio::null())
            .stderr(Stdio::inherit())
            .output()?;
        anyhow::Ok(output)
    };
    let output = run_child().map_err(|error| {
        Failure::new(
            FailureCause::Crashed,
            error.context("cannot start the check"),
        )
    })?;
    let text = String::from_utf8_lossy(&output.stdout);
    serde_json::from_str(text.lines().last().unwrap_or_default()).unwrap_or_else(|_| {
        let message = format!(
            "the process that loaded the model {} ended with {}, as after a crash or without enough memory",
            config.model.path.clone().unwrap_or_default().display(),
            output.status
        );
        Err(Failure::new(FailureCause::Crashed, message))
    })
}

/// In the child of [`check_in_child`], prints the result and exits. Returns in any other process.
pub fn run_requested_check() {
    fn exit_with_result(result: CheckResult) -> ! {
        println!("\n{}", serde_json::json!(result));
        // Exit handlers could wait for a thread that hangs.
        signal_hook::low_level::exit(0)
    }
    let Ok(config_text) = std::env::var(CHECK_VARIABLE) else {
        return;
    };
    // Without these, the check still works.
    let _ = set_parent_process_death_signal(Some(Signal::KILL));
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    std::thread::spawn(|| {
        std::thread::sleep(CHECK_TIMEOUT);
        let message = format!("the model has not answered within {CHECK_TIMEOUT:?}");
        exit_with_result(Err(Failure::new(FailureCause::Timeout, message)))
    });
    exit_with_result(
        Config::parse(&config_text)
            .map_err(|error| Failure::new(FailureCause::InvalidSettings, error))
            .and_then(|mut config| {
                // A delay needs the runtime's timer, and proves nothing.
                (config.lab.throttle_tokens_per_s, config.lab.engine_profile) = (None, None);
                load_and_answer(&config)
            }),
    )
}
