//! Starts boxes, and calls them as a client does.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};

use futures::executor::block_on;
use kvmesh::config::{Config, StandInSettings};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::KeyPair;
use kvmesh_core::key::BlockId;
use kvmesh_core::trace::Event;
use kvmesh_engine::stand_in::{self, StandInConfig};
use kvmesh_engine::{Message, Prompt, Role, generate_uncached};
use kvmesh_log::Change;
use kvmesh_log::templates::{EditBase, TemplateEdit};
use kvmesh_net::mesh::{Credentials, Invitation, Operator};
use kvmesh_net::operator::{self, ChangeError, ChangeTarget, fetch_snapshot};
use kvmesh_platform::os::{OsDisk, TraceRecord};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::common::{TIMEOUT, create_config, wait_for_server};
pub use crate::common::{find_free_udp_address, open_terminal, wait_until};

pub const CHAT_PATH: &str = "/v1/chat/completions";
/// Part of the progress line of a change that waits for its copies.
pub const SAVE_MESSAGE: &str = "have saved the change";
pub const ANSWER_TOKENS: usize = 8;

pub struct TestBox {
    pub config: Config,
    pub url: String,
    pub directory: TempDir,
    process: Option<Child>,
}

pub struct Response {
    pub status: u16,
    pub headers: ureq::http::HeaderMap,
    pub text: String,
}

impl Response {
    #[track_caller]
    pub fn parse_json(&self) -> Value {
        serde_json::from_str(&self.text)
            .unwrap_or_else(|_| panic!("status {}: {:?}", self.status, self.text))
    }

    /// The JSON values of an NDJSON or SSE stream.
    pub fn parse_events(&self) -> Vec<Value> {
        let lines = self
            .text
            .lines()
            .map(|line| line.trim_start_matches("data: "));
        lines
            .filter(|line| line.starts_with('{'))
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    }
}

impl TestBox {
    /// Returns a box that is not running yet, with no compute delay.
    pub fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let mut config = create_config(directory.path().join("data"));
        config.lab.trace_file = Some(directory.path().join("trace.jsonl"));
        Self {
            config,
            url: String::new(),
            directory,
            process: None,
        }
    }

    pub fn start_with(configure: impl FnOnce(&mut Self)) -> Self {
        let mut test_box = Self::new();
        configure(&mut test_box);
        test_box.start_process();
        test_box
    }

    /// Starts an enrolled box that joins through `first_box`.
    pub fn start_member(label: &str, first_box: Option<&Self>) -> Self {
        Self::start_with(|test_box| test_box.enrol_box(label, first_box))
    }

    pub fn start_default() -> Self {
        Self::start_with(|_| {})
    }

    pub fn get_stand_in(&mut self) -> &mut StandInSettings {
        self.config.lab.stand_in.as_mut().unwrap()
    }

    pub fn use_real_model(&mut self) {
        let path = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../models/SmolLM2-135M-Instruct-Q8_0.gguf"
        );
        self.config.lab.stand_in = None;
        self.config.model.path = Some(path.into());
        self.config.model.thread_count = Some(1);
    }

    pub fn enrol_box(&mut self, label: &str, first_box: Option<&Self>) {
        let credentials = create_credentials(label);
        std::fs::create_dir_all(&self.config.data_directory).unwrap();
        run_future(credentials.save(&OsDisk::new(self.config.data_directory.clone()))).unwrap();
        self.config
            .mesh
            .join_addresses
            .extend(first_box.map(|first_box| first_box.config.mesh.listen_address));
    }

    /// Makes the signatures of the boxes with `labels` count. They may join later.
    pub fn close_invitation(&self, labels: &[&str]) {
        let ids = (labels.iter()).map(|label| create_credentials(label).key_pair.public_key());
        let closure =
            create_operator().sign_closure_with_boxes(create_invitation().id(), ids.collect());
        run_future(kvmesh::operator::apply_change(
            &self.url,
            &create_operator(),
            closure.unwrap(),
        ))
        .unwrap();
    }

    pub fn start_process(&mut self) {
        assert!(self.process.is_none());
        self.start_command(self.create_command(&["serve", "--log-level", "warn"]));
    }

    pub fn start_command(&mut self, mut command: Command) {
        let process = self.process.insert(command.spawn().unwrap());
        self.url = wait_for_server(process, &self.config.data_directory);
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.process.as_ref().unwrap()), signal).unwrap();
    }

    pub fn stop_process(&mut self, signal: Signal) {
        self.send_signal(signal);
        let status = self.process.take().unwrap().wait().unwrap();
        assert!(status.success() || signal == Signal::KILL, "{status}");
    }

    pub fn run_command(&self, arguments: &[&str]) -> Output {
        self.create_command(arguments).output().unwrap()
    }

    #[track_caller]
    pub fn run_json_command(&self, arguments: &[&str]) -> Value {
        let output = self.run_command(&[arguments, &["--json"]].concat());
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Returns the standard output and the standard error of a command that succeeds.
    #[track_caller]
    pub fn run_text_command(&self, arguments: &[&str]) -> (String, String) {
        let output = self.run_command(arguments);
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(output.status.success(), "{stderr}");
        (stdout, stderr)
    }

    #[track_caller]
    pub fn assert_failure(&self, arguments: &[&str], expected_message: &str) {
        let output = self.run_command(arguments);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && stderr.contains(expected_message),
            "{stderr}"
        );
    }

    /// Publishes `text` as the template "house".
    #[track_caller]
    pub fn publish_text(&self, text: &str, options: &[&str]) -> Value {
        let path = self.write_file("house.txt", text);
        self.run_json_command(&[&["template", "publish", &path, "--yes"], options].concat())
    }

    /// Runs the command `arguments` until it prints `message`, and kills it.
    #[track_caller]
    pub fn abort_command(&self, arguments: &[&str], message: &str) {
        let mut process = self
            .create_command(arguments)
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
        let mut output = String::new();
        while !output.contains(message) {
            let line = lines
                .next()
                .unwrap_or_else(|| panic!("no {message:?} in {output:?}"));
            output += &format!("{}\n", line.unwrap());
        }
        process.kill().unwrap();
        assert!(!process.wait().unwrap().success());
    }

    /// Submits `change` as a command does, but without a read of the quorum.
    pub fn submit_change(
        &self,
        change: &Change,
        base: Option<EditBase>,
    ) -> Result<(), ChangeError> {
        block_on(create_operator().submit_change(self, change, base)).map(drop)
    }

    /// Signs `edit` for the box's version of the template `name`.
    pub fn sign_edit(&self, name: &str, edit: TemplateEdit) -> (Change, EditBase) {
        let snapshot = block_on(fetch_snapshot(self)).unwrap();
        let change = create_operator().sign_edit(&snapshot, name, edit).unwrap();
        (change, EditBase::new(&snapshot.register, name))
    }

    pub fn write_file(&self, name: &str, content: &str) -> String {
        let path = self.directory.path().join(name);
        std::fs::write(&path, content).unwrap();
        path.into_os_string().into_string().unwrap()
    }

    /// Returns the option that names the key file.
    pub fn write_operator_key(&self) -> String {
        self.write_operator_key_as("operator.key")
    }

    /// Each `file_name` has its own journal, as the key on another computer does.
    pub fn write_operator_key_as(&self, file_name: &str) -> String {
        let path = self.directory.path().join(file_name);
        kvmesh::operator::write_key_file(&path, &create_operator().key_pair().seed()).unwrap();
        format!("--operator-key={}", path.display())
    }

    /// Waits for `member_count` boxes, and names them as the quorum set from a computer of its own.
    pub fn name_quorum_set(&self, member_count: usize) {
        self.wait_for_members(member_count);
        self.update_quorum(&self.write_operator_key_as("quorum.key"));
    }

    pub fn update_quorum(&self, key_option: &str) {
        self.run_json_command(&["quorum", "update", "--yes", "--accept-members", key_option]);
    }

    pub fn wait_for_members(&self, member_count: usize) {
        wait_until("all have joined", || {
            (self.get_json("/status")["membership"]["member_count"] == member_count).then_some(())
        });
    }

    pub fn create_command(&self, arguments: &[&str]) -> Command {
        // An earlier command may still be reading the file.
        let temporary_path = self.write_file("kvmesh.tmp", &self.config.to_toml().unwrap());
        let config_path = self.directory.path().join("kvmesh.toml");
        std::fs::rename(temporary_path, &config_path).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_kvmesh"));
        command
            .args(arguments)
            .env_clear()
            .env("KVMESH_CONFIG", config_path)
            .stdin(Stdio::null());
        command
    }

    pub fn send_request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: impl AsRef<[u8]>,
    ) -> Response {
        let config = ureq::Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .timeout_global(Some(TIMEOUT));
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.url));
        let request = headers.iter().fold(request, |request, (name, value)| {
            request.header(*name, *value)
        });
        let response = config
            .build()
            .new_agent()
            .run(request.body(body.as_ref()).unwrap())
            .unwrap();
        let (parts, mut body) = response.into_parts();
        Response {
            status: parts.status.as_u16(),
            headers: parts.headers,
            text: body.read_to_string().unwrap(),
        }
    }

    pub fn get_json(&self, path: &str) -> Value {
        self.send_request("GET", path, &[], "").parse_json()
    }

    pub fn post_json(&self, path: &str, body: &Value) -> Response {
        self.send_request("POST", path, &[], body.to_string())
    }

    /// Checks the answer against one computed without a cache, and returns the token sources.
    #[track_caller]
    pub fn check_answer(
        &self,
        system_text: &str,
        question: &str,
        is_marked: bool,
    ) -> kvmesh_node::TokenSources {
        let prefix_bytes = if is_marked { system_text.len() } else { 0 }.to_string();
        let body = create_chat_request(system_text, question).to_string();
        let response = self
            .send_request(
                "POST",
                CHAT_PATH,
                &[("Kvmesh-Shared-Prefix-Bytes", &prefix_bytes)],
                body,
            )
            .parse_json();
        assert_eq!(
            response["choices"][0]["message"]["content"],
            self.compute_expected_answer(system_text, question),
            "{response}"
        );
        serde_json::from_value(response["kvmesh"].clone()).unwrap()
    }

    pub fn compute_expected_answer(&self, system_text: &str, question: &str) -> String {
        let settings = self.config.lab.stand_in.as_ref().unwrap();
        let mut model = stand_in::load_model(StandInConfig {
            model_version: settings.model_version.unwrap_or_default(),
            tokenizer_version: settings.tokenizer_version.unwrap_or_default(),
            ..StandInConfig::default().without_delay()
        });
        let messages = vec![
            Message::new(Role::System, system_text),
            Message::new(Role::User, question),
        ];
        run_future(generate_uncached(
            &mut model,
            &Prompt::Chat {
                messages,
                tools: Vec::new(),
            },
            ANSWER_TOKENS,
        ))
        .unwrap()
    }

    pub fn read_events(&self) -> Vec<Event> {
        let text = std::fs::read_to_string(self.config.lab.trace_file.as_ref().unwrap())
            .unwrap_or_default();
        text.lines()
            .filter_map(|line| serde_json::from_str::<TraceRecord>(line).ok())
            .map(|record| record.event)
            .collect()
    }

    /// Returns the saved blocks once they hold at least `token_count` tokens.
    pub fn wait_until_saved(&self, token_count: usize) -> Vec<BlockId> {
        wait_until("the blocks are saved", || {
            let get_block = |event| {
                if let Event::BlockSaved { id } = event {
                    Some(id)
                } else {
                    None
                }
            };
            let blocks: Vec<BlockId> = self
                .read_events()
                .into_iter()
                .filter_map(get_block)
                .collect();
            (blocks
                .iter()
                .map(|id| usize::from(id.token_count))
                .sum::<usize>()
                >= token_count)
                .then_some(blocks)
        })
    }

    /// Waits until this box has stored the signature of the box `label` for `text_count` templates.
    pub fn wait_for_attestations(&self, label: &str, text_count: usize) {
        let signer = create_credentials(label).key_pair.public_key();
        let directory = self
            .config
            .data_directory
            .join(kvmesh_node::TEMPLATE_DIRECTORY);
        wait_until("the verifier has signed", || {
            let signed_count = std::fs::read_dir(&directory)
                .ok()?
                .filter_map(|entry| {
                    Some(entry.ok()?.path()).filter(|path| path.extension().is_none())
                })
                .filter_map(|path| std::fs::read(path).ok())
                .filter(|content| {
                    content
                        .windows(signer.0.len())
                        .any(|bytes| bytes == signer.0)
                })
                .count();
            (signed_count >= text_count).then_some(())
        });
    }

    /// The box stays a member and a source of records, but no longer offers its blocks.
    pub fn restart_without_peers(&mut self) {
        self.stop_process(Signal::TERM);
        self.config.lab.policy = Some(kvmesh_node::Policy::LOCAL_ONLY);
        self.start_process();
    }

    /// Whether this box has held a summary of the box `label` with all of `blocks`.
    pub fn has_seen_blocks(&self, label: &str, blocks: &[BlockId]) -> bool {
        let holder = create_credentials(label).key_pair.public_key();
        self.read_events().iter().any(|event| {
        matches!(event, Event::SummaryUpdated { neighbor, summary }
            if *neighbor == holder && blocks.iter().all(|id| summary.contains(id.key.to_key_hash())))
    })
    }

    pub fn wait_for_summary(&self, label: &str, blocks: &[BlockId]) {
        wait_until("the summary arrives", || {
            self.has_seen_blocks(label, blocks).then_some(())
        });
    }

    /// Runs `action` while the subdirectory `name` of the data directory cannot be read or written.
    pub fn run_without_directory(&mut self, name: &str, action: impl FnOnce(&mut Self)) {
        let path = self.config.data_directory.join(name);
        let moved_path = path.with_extension("moved");
        // Atomic, because a running box creates the directory whenever it is absent.
        let exchange_paths = || renameat_with(CWD, &path, CWD, &moved_path, RenameFlags::EXCHANGE);
        std::fs::write(&moved_path, "").unwrap();
        wait_until("the directory exists", || exchange_paths().ok());
        action(self);
        exchange_paths().unwrap();
        std::fs::remove_file(moved_path).unwrap();
    }

    pub fn list_block_files(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(
            self.config
                .data_directory
                .join(kvmesh_store::BLOCK_DIRECTORY),
        );
        entries
            .into_iter()
            .flatten()
            .map(|entry| entry.unwrap().path())
            .collect()
    }
}

impl ChangeTarget for TestBox {
    async fn send_request(
        &self,
        request: operator::Request,
    ) -> Result<operator::Response, ChangeError> {
        let request = json!({"message_hex": hex::encode(encode(&request))});
        let response = self.post_json("/admin/mesh/command", &request).parse_json();
        decode(&hex::decode(response["message_hex"].as_str().unwrap()).unwrap()).unwrap()
    }
}

impl Drop for TestBox {
    fn drop(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill();
            let _ = process.wait();
        }
    }
}

pub fn create_operator() -> Operator {
    Operator::new(KeyPair::from_seed([1; 32]))
}

/// The key depends on `label` alone.
pub fn create_credentials(label: &str) -> Credentials {
    let key_pair = KeyPair::from_seed(Digest::compute(label.as_bytes()).0);
    Credentials::enrol(&create_invitation(), key_pair, label)
}

fn create_invitation() -> Invitation {
    create_operator().create_invitation([2; 32])
}

pub fn create_chat_request(system_text: &str, question: &str) -> Value {
    json!({
        "model": "stand-in",
        "messages": [{"role": "system", "content": system_text}, {"role": "user", "content": question}],
        "max_tokens": ANSWER_TOKENS,
    })
}

/// Returns a text of `token_count` stand-in tokens that shares none with another `topic`.
pub fn create_text(topic: &str, token_count: usize) -> String {
    (0..token_count)
        .map(|index| format!("{topic}{index}"))
        .collect::<Vec<_>>()
        .join(" ")
}

pub fn run_future<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap()
        .block_on(future)
}
