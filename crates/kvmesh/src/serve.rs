//! `kvmesh serve`: starts the node and its HTTP server, and stops them on a signal.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::KeyPair;
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_engine::Model;
use kvmesh_log::rollouts::RolloutKind;
use kvmesh_net::mesh::{Credentials, Mesh, MeshConfig, derive_non_sharing_fingerprint, load_view};
use kvmesh_net::neighbors::{NeighborConfig, Neighbors};
use kvmesh_node::rollouts::{LocalRollouts, RolloutView};
use kvmesh_node::{Node, NodeConfig, Policy};
use kvmesh_platform::os::{
    DEFAULT_MAX_FILE_BYTES, OsConfig, create_platform_with_file_limit, open_disk,
};
use kvmesh_platform::{Disk, Platform, commit_file, read_optional_file};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag::register_conditional_shutdown;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::api;
use crate::config::{Config, StateFormat, parse_join_address};
use crate::config_options::ConfigOptions;
use crate::connection_gate::ConnectionGate;
use crate::data_directory::{DirectoryLock, Endpoint, ModelFile, OPERATOR_PATH};
use crate::http_server::{HttpServer, serve_connections};
use crate::operator::{enrol_from_image, load_join_addresses};
use crate::restart::{Restarter, is_replacement_process, take_inherited_listener};
use crate::rollout::status::SharedStatus;
use crate::rollout::{
    Driver, NodeHost, OsMachine, Startup, Switch, refuse_prompts, wait_for_switch,
};
use crate::state_format::load_default_state_format;
use crate::terminal::Output;
use crate::tls::ServerCertificate;

/// The key of a box that is not enrolled. It salts the keys of private blocks.
const LOCAL_KEY_PATH: &str = "state/local-key.v1";
const FLUSH_TIMEOUT: Duration = Duration::from_secs(20);
const START_ATTEMPT_COUNT: u32 = 3;
const START_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Between the reads of an identity or of records that were unreadable at the start.
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Exceeds what a block file holds besides its state.
const BLOCK_FILE_MARGIN_BYTES: u64 = 16 << 20;

pub type ConfigureHook = Box<dyn FnOnce(&mut NodeConfig, &Platform, Option<&Mesh>)>;
pub type StartHook = Box<dyn FnOnce(&Node, &Platform)>;

/// Lets another program, such as the lab, run `serve` with its own additions.
#[derive(Default)]
pub struct Customization {
    /// Called after the mesh has started and before the node starts.
    pub configure_node: Option<ConfigureHook>,
    /// Called after the node has started and before it accepts requests.
    pub on_start: Option<StartHook>,
}

/// Each option overrides the configuration file.
#[derive(Args, Clone)]
pub struct ServeOptions {
    #[command(flatten)]
    config_options: ConfigOptions,
    /// The model, a GGUF file
    #[arg(long, value_name = "FILE")]
    model: Option<PathBuf>,
    /// Use the stand-in engine of the lab, whose answers are meaningless
    #[arg(long, conflicts_with = "model")]
    stand_in: bool,
    /// The address of the HTTP API [default: 127.0.0.1:11435]
    #[arg(long, value_name = "IP:PORT")]
    http_address: Option<SocketAddr>,
    /// The UDP address for other boxes [default: 0.0.0.0:11436]
    #[arg(long, value_name = "IP:PORT")]
    mesh_address: Option<SocketAddr>,
    /// The UDP address of any enrolled box; may be repeated
    #[arg(long, value_name = "HOST[:PORT]", value_parser = parse_join_address)]
    join_address: Vec<SocketAddr>,
    /// The least severe messages to log: error, warn, info, debug or trace
    #[arg(long, env = "KVMESH_LOG", value_name = "LEVEL", default_value = "info")]
    log_level: tracing::Level,
}

impl ServeOptions {
    fn into_config(self) -> anyhow::Result<Config> {
        let mut config = self.config_options.load_config()?;
        if self.model.is_some() {
            config.model.path = self.model;
            config.lab.stand_in = None;
        }
        if self.stand_in {
            config.lab.stand_in.get_or_insert_default();
        }
        config.http.listen_address = self.http_address.unwrap_or(config.http.listen_address);
        config.mesh.listen_address = self.mesh_address.unwrap_or(config.mesh.listen_address);
        config.mesh.join_addresses.extend(self.join_address);
        config.validate()?;
        Ok(config)
    }
}

pub async fn run_server(
    options: ServeOptions,
    output: Output,
    customization: Customization,
) -> anyhow::Result<()> {
    // Loading cannot be interrupted and leaves nothing to flush, so the handler itself calls `_exit(0)`.
    let is_loading = Arc::new(AtomicBool::new(true));
    let has_signal = Arc::new(AtomicBool::new(false));
    for signal_number in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal_number, has_signal.clone())?;
        register_conditional_shutdown(signal_number, 0, is_loading.clone())?;
    }
    // The embedding program may have installed a subscriber already.
    let _ = tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        // It would report a failed write with `eprintln!`, which panics.
        .log_internal_errors(false)
        .with_max_level(options.log_level)
        .try_init();
    let restarter = Restarter::new();
    let mut config = options.clone().into_config()?;
    let lock = DirectoryLock::acquire_with_timeout(&config.data_directory).await?;
    if let Some(error) = &lock.sync_error {
        tracing::warn!("a new data directory may not survive a power cut: {error:#}");
    }
    if let Err(error) =
        retry_at_start(async || enrol_from_image(&config.data_directory).await).await
    {
        tracing::warn!("cannot use the invitation in the data directory: {error:#}");
    }
    let disk = open_disk(&config.data_directory);
    let identity = retry_at_start(async || load_identity(&disk).await).await;
    let expects_mesh = !matches!(identity, Ok((None, _)));
    let (credentials, join_addresses) =
        identity.inspect_err(warn_of_local_mode).unwrap_or_default();
    config.mesh.join_addresses.extend(join_addresses);
    if let Some(credentials) = &credentials
        && let Err(error) = update_operator_file(&disk, credentials).await
    {
        tracing::warn!("cannot update {OPERATOR_PATH}: {error}");
    }
    let default_state_format = load_default_state_format(&config.data_directory).await;
    let is_format_known = default_state_format.or(config.model.state_format).is_some();
    let state_format =
        *(config.model.state_format).get_or_insert(default_state_format.unwrap_or_default());
    let operator = credentials.as_ref().map(Credentials::operator);
    let assumed_format = (!is_format_known).then_some(state_format);
    let machine = OsMachine::new(
        config.clone(),
        restarter.program_path.clone(),
        Box::new(move || options.clone().into_config()),
    );
    let mut startup = Startup::new(machine, config.clone(), operator, assumed_format).await;
    let switch = Switch::read_variable();
    // Other boxes may be waiting for this one's vote, so the mesh does not wait for the model.
    // A first start does, because a changed fingerprint is a record that every box must receive.
    let previous_endpoint = Endpoint::load_with_timeout(&config.data_directory)
        .await
        .ok();
    let previous_port = (previous_endpoint.as_ref()).map(|endpoint| endpoint.address.port());
    let previous_fingerprint =
        (previous_endpoint.as_ref()).and_then(|endpoint| endpoint.fingerprint);
    let (services, (model, config)) = match previous_fingerprint {
        Some(fingerprint) => {
            let services = Services::start(&config, fingerprint, credentials).await?;
            services.restore_nearby_peers(&config).await;
            let read_view = |kind| RolloutView::read(services.mesh.as_ref()?, kind);
            let result = startup.load_model(switch, read_view).await?;
            (services, result)
        }
        None => {
            let (model, config) = startup.load_model(switch, |_| None).await?;
            let services = Services::start(&config, model.info.fingerprint, credentials).await?;
            (services, (model, config))
        }
    };
    let listener = bind_http_listener(&config, previous_port).await?;
    let listener_descriptor = listener.as_fd().try_clone_to_owned()?;
    let certificate = ServerCertificate::derive(&services.key_pair, &config.http)
        .context("cannot create the TLS certificate")?;
    let tls_router = api::create_tls_router(&certificate, services.key_pair.clone(), &config.http);
    let mut terminate_signal = signal(SignalKind::terminate())?;
    let mut interrupt_signal = signal(SignalKind::interrupt())?;
    is_loading.store(false, Ordering::SeqCst);
    let local_rollouts = watch::Sender::new(startup.get_local_rollouts());
    let (node, platform) = services
        .start_node(
            &config,
            model,
            &startup,
            local_rollouts.subscribe(),
            customization,
        )
        .await;
    let lacks_mesh = expects_mesh && node.mesh().is_none();
    if lacks_mesh && !(platform.disk.list_unreadable_directories()).contains("records") {
        platform.disk.mark_unreadable("identity/");
    }
    if let Some((mesh, timeout_s)) = node.mesh().zip(config.lab.isolation_timeout_s) {
        mesh.set_isolation_timeout(Duration::from_secs(timeout_s));
    }

    let mut endpoint = create_endpoint(
        &config,
        listener.local_addr()?,
        // An assumed format must not become the default of a box that has blocks of another one.
        default_state_format.or((!node.store().has_retained_blocks()).then(StateFormat::default)),
        node.model_info().fingerprint,
    );
    if startup.load_error.is_some() {
        endpoint.fingerprint = previous_fingerprint;
    }
    // A local command may have read the token, and be waiting in the inherited socket.
    if let Some(previous) = previous_endpoint.filter(|_| is_replacement_process()) {
        endpoint.owner_token = previous.owner_token;
    }
    let (shutdown, rollout_status) = (api::Shutdown::default(), SharedStatus::default());
    let mut router = api::create_router_with_rollouts(
        node.clone(),
        platform.clone(),
        &config,
        endpoint.owner_token.clone(),
        rollout_status.clone(),
    )
    .await;
    if startup.load_error.is_some() {
        router = refuse_prompts(router);
    }
    startup.commit_attempt().await;
    let host = NodeHost::new(node.clone(), shutdown.clone(), local_rollouts);
    let rollout_driver = Driver::new(startup, host);
    let (url, pid) = (endpoint.url.clone(), endpoint.pid);
    if let Err(error) = endpoint.save(&config.data_directory).await {
        tracing::warn!(
            "cannot write the endpoint file, so local commands will not find this server: {error}"
        );
        let retries = endpoint.retry_save(config.data_directory.clone(), error);
        platform.spawn(retries);
    }
    tracing::info!("serving {} at {url}", node.model_info().name);
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!("cannot notify the service manager at NOTIFY_SOCKET: {error}");
    }
    if output.is_json {
        output.print_result(serde_json::json!({"url": url, "pid": pid}), "")?;
    }
    let gate = ConnectionGate::default();
    let server = HttpServer {
        router: shutdown.wrap_router(router.merge(tls_router)),
        tls_acceptor: certificate.acceptor,
        config: config.http.clone(),
        gate: gate.clone(),
    };
    let serve_until_switch = async {
        let (switch, _hold) = tokio::select! {
            biased;
            result = wait_for_switch(rollout_driver, rollout_status, &gate) => result,
            () = serve_connections(listener, server) => unreachable!("it never resolves"),
        };
        tracing::info!("restarting for {}", switch.describe_purpose());
        switch
    };
    let (mut should_restart, mut next_switch) = (false, None);
    tokio::select! {
        biased;
        _ = terminate_signal.recv() => tracing::info!("stopping after SIGTERM"),
        _ = interrupt_signal.recv() => tracing::info!("stopping after SIGINT"),
        () = wait_for_mesh_files(&disk, &shutdown), if lacks_mesh => {
            tracing::info!("restarting to join the mesh, because its files are readable again");
            should_restart = true;
        }
        switch = serve_until_switch => (should_restart, next_switch) = (true, Some(switch)),
    }
    // A box that stops must refuse connections.
    let listener_descriptor = should_restart.then_some(listener_descriptor);
    shutdown.fail_open_requests().await;
    let flush_result = (tokio::time::timeout(FLUSH_TIMEOUT, node.flush()).await)
        .with_context(|| format!("the node's state was not written within {FLUSH_TIMEOUT:?}"));
    // Nothing is left to flush, and `exec` would discard a signal that was only recorded.
    is_loading.store(should_restart, Ordering::SeqCst);
    let Some(listener_descriptor) =
        listener_descriptor.filter(|_| !has_signal.load(Ordering::SeqCst))
    else {
        return flush_result;
    };
    if let Err(error) = flush_result {
        tracing::warn!("{error:#}");
    }
    (restarter.replace_process(listener_descriptor, next_switch)).context("cannot restart")
}

/// Returns the credentials and the join addresses of their invitation.
async fn load_identity(disk: &dyn Disk) -> std::io::Result<(Option<Credentials>, Vec<SocketAddr>)> {
    let Some(credentials) = Credentials::load(disk).await? else {
        return Ok((None, load_join_addresses(disk).await.unwrap_or_default()));
    };
    let join_addresses = match retry_at_start(async || load_join_addresses(disk).await).await {
        Ok(addresses) => addresses,
        Err(error) => {
            // Without any address or other member, the box would pass for the first of a new mesh.
            let view = load_view(disk, &credentials).await;
            if !view.is_ok_and(|view| view.get_members().len() > 1) {
                return Err(error);
            }
            tracing::warn!("contacting only the listed members: {error}");
            Vec::new()
        }
    };
    Ok((Some(credentials), join_addresses))
}

/// A box that release 0.6.0 or earlier has enrolled lacks the file.
async fn update_operator_file(disk: &dyn Disk, credentials: &Credentials) -> std::io::Result<()> {
    let expected_content = serde_json::to_vec(&credentials.operator())?;
    match read_optional_file(disk, OPERATOR_PATH).await? {
        Some(content) if content == expected_content => return Ok(()),
        Some(_) => tracing::warn!("replacing {OPERATOR_PATH}, which is damaged"),
        None => {}
    }
    commit_file(disk, OPERATOR_PATH, vec![expected_content.into()]).await
}

/// Keeps a brief disk error from costing a restart.
pub(crate) async fn retry_at_start<T, E>(
    mut operation: impl AsyncFnMut() -> Result<T, E>,
) -> Result<T, E> {
    for _ in 1..START_ATTEMPT_COUNT {
        if let Ok(value) = operation().await {
            return Ok(value);
        }
        tokio::time::sleep(START_RETRY_DELAY).await;
    }
    operation().await
}

fn warn_of_local_mode(error: &impl std::fmt::Display) {
    tracing::warn!("answering without the mesh and its templates until this is fixed: {error}");
}

/// Resolves once the mesh could start, and a restart would cut off no answer.
async fn wait_for_mesh_files(disk: &dyn Disk, shutdown: &api::Shutdown) {
    loop {
        tokio::time::sleep(RECOVERY_POLL_INTERVAL).await;
        if let Ok((Some(credentials), _)) = load_identity(disk).await
            && load_view(disk, &credentials).await.is_ok()
        {
            return shutdown.wait_until_idle().await;
        }
    }
}

fn select_policy(config: &Config) -> Policy {
    match config.mesh.sharing {
        true => config.lab.policy.unwrap_or(Policy::DEFAULT),
        false => Policy::LOCAL_PRECOMPUTE,
    }
}

/// The part of a box that needs no model.
struct Services {
    platform: Platform,
    max_file_bytes: Arc<AtomicU64>,
    key_pair: KeyPair,
    mesh: Option<Mesh>,
}

impl Services {
    async fn start(
        config: &Config,
        fingerprint: Fingerprint,
        credentials: Option<Credentials>,
    ) -> anyhow::Result<Self> {
        let listen_address = match credentials {
            Some(_) => config.mesh.select_listen_address(),
            None => (Ipv4Addr::LOCALHOST, 0).into(),
        };
        let max_file_bytes = Arc::new(AtomicU64::new(DEFAULT_MAX_FILE_BYTES));
        let os_config = OsConfig {
            data_directory: config.data_directory.clone(),
            listen_address,
            relay_port: config.lab.relay_port,
            trace_file: config.lab.trace_file.clone(),
        };
        let mut platform = create_platform_with_file_limit(os_config, max_file_bytes.clone())
            .with_context(|| format!("cannot start with mesh.listen_address {listen_address}"))?;
        crate::model::throttle_flash(config, &mut platform);

        let (key_pair, mesh) = match credentials {
            Some(credentials) => {
                let key_pair = credentials.key_pair.clone();
                let mesh_config = MeshConfig {
                    credentials,
                    join_addresses: config.mesh.join_addresses.clone(),
                    // Verifiers and rendezvous boxes are chosen among the members with equal fingerprints.
                    fingerprint: match config.mesh.sharing {
                        true => fingerprint,
                        false => derive_non_sharing_fingerprint(&key_pair.public_key()),
                    },
                };
                let mesh =
                    retry_at_start(async || Mesh::start(&platform, mesh_config.clone()).await);
                match mesh.await.inspect_err(warn_of_local_mode) {
                    Ok(mesh) => (key_pair, Some(mesh)),
                    // Without a mesh, a node trusts the blocks of 0.4.0 that its key has signed.
                    Err(_) => (KeyPair::from_seed(rand::random()), None),
                }
            }
            None => {
                tracing::info!(
                    "this box is not enrolled, so it uses only its own cache; see `kvmesh join --help`"
                );
                (load_local_key(&*platform.disk).await, None)
            }
        };
        Ok(Self {
            platform,
            max_file_bytes,
            key_pair,
            mesh,
        })
    }

    async fn restore_nearby_peers(&self, config: &Config) {
        if let Some(mesh) = self
            .mesh
            .as_ref()
            .filter(|_| select_policy(config).uses_peers)
        {
            Neighbors::restore_nearby_peers(&self.platform, mesh).await;
        }
    }

    async fn start_node(
        self,
        config: &Config,
        model: Model,
        startup: &Startup<OsMachine>,
        local_rollouts: watch::Receiver<LocalRollouts>,
        customization: Customization,
    ) -> (Node, Platform) {
        let Self {
            platform,
            max_file_bytes,
            key_pair,
            mesh,
        } = self;
        let max_state_bytes = (BLOCK_TOKENS * model.info.uncoded_state_bytes_per_token) as u64;
        max_file_bytes.fetch_max(max_state_bytes + BLOCK_FILE_MARGIN_BYTES, Ordering::Relaxed);
        let has_model = startup.load_error.is_none();
        if let Some(mesh) = mesh.as_ref().filter(|_| config.mesh.sharing && has_model) {
            mesh.set_fingerprint(model.info.fingerprint);
        }
        let mut node_config = NodeConfig {
            key_pair,
            policy: match has_model {
                true => select_policy(config),
                false => Policy::LOCAL_ONLY,
            },
            cache_budget_bytes: config.cache.budget_bytes,
            queue_capacity: config.http.queue_capacity,
            neighbors: NeighborConfig {
                neighbor_count: config.mesh.neighbor_count,
                fixed_neighbors: None,
            },
            locator: None,
        };
        node_config.policy.reuses_pasted_templates |=
            config.cache.reuse_pasted_templates || mesh.is_none();
        node_config.policy.retains_other_models = startup.is_fallback();
        node_config.policy.suspends_eviction = !startup.knows_selection(RolloutKind::Config);
        if let Some(configure_node) = customization.configure_node {
            configure_node(&mut node_config, &platform, mesh.as_ref());
        }
        let node =
            Node::start_with_rollouts(&platform, node_config, model, mesh, local_rollouts).await;
        if let Some(on_start) = customization.on_start {
            on_start(&node, &platform);
        }
        (node, platform)
    }
}

/// Losing this key only costs the private cache, so a disk error is not fatal.
async fn load_local_key(disk: &dyn Disk) -> KeyPair {
    let content = retry_at_start(async || read_optional_file(disk, LOCAL_KEY_PATH).await).await;
    if let Ok(Some(bytes)) = &content
        && let Ok(seed) = bytes[..].try_into()
    {
        return KeyPair::from_seed(seed);
    }
    let seed: [u8; 32] = rand::random();
    if let Err(error) = content {
        tracing::warn!(
            "cannot read {LOCAL_KEY_PATH}; using another key until the next start: {error}"
        );
    } else if let Err(error) = commit_file(disk, LOCAL_KEY_PATH, vec![seed.to_vec().into()]).await {
        tracing::warn!(
            "cannot save {LOCAL_KEY_PATH}, so the private cache will not survive a restart: {error}"
        );
    }
    KeyPair::from_seed(seed)
}

async fn bind_http_listener(
    config: &Config,
    previous_port: Option<u16>,
) -> anyhow::Result<TcpListener> {
    let address = config.http.listen_address;
    if let Some(listener) = take_inherited_listener(address) {
        return Ok(listener);
    }
    if address.port() == 0
        && let Some(port) = previous_port
        && let Ok(listener) = TcpListener::bind((address.ip(), port)).await
    {
        return Ok(listener);
    }
    TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on http.listen_address {address} (if another program uses it, pass --http-address)"))
}

fn create_endpoint(
    config: &Config,
    mut address: SocketAddr,
    default_state_format: Option<StateFormat>,
    fingerprint: Fingerprint,
) -> Endpoint {
    match address.ip() {
        IpAddr::V4(ip) if ip.is_unspecified() => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(ip) if ip.is_unspecified() => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    Endpoint {
        url: format!("http://{address}"),
        address,
        pid: std::process::id(),
        model_files: (config.model.path.as_deref()).map_or_else(Vec::new, ModelFile::inspect_model),
        default_state_format,
        fingerprint: Some(fingerprint),
        owner_token: hex::encode(rand::random::<[u8; 32]>()),
        start_id: rand::random(),
    }
}
