//! The configuration file. Every key is optional, and an unknown key is an error.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use kvmesh_engine::EngineProfile;
pub use kvmesh_llama::{MIN_DEFAULT_CONTEXT_TOKENS, StateFormat};
use kvmesh_node::Policy;
use serde::{Deserialize, Deserializer, Serialize};

use crate::home_directory::{expand_home_directory, is_home_relative};
use crate::rollout::settings::{list_presets, list_resident_keys};
use crate::text_file::read_text_file;
use crate::web_names::{parse_host, parse_origin};

/// Read if it exists and no other file is named.
pub const DEFAULT_CONFIG_PATH: &str = "/etc/kvmesh/kvmesh.toml";
pub const DEFAULT_HTTP_PORT: u16 = 11435;
pub const DEFAULT_MESH_PORT: u16 = 11436;
pub(crate) const MAX_CONFIG_BYTES: u64 = 1 << 20;
const MIN_API_KEY_BYTES: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub data_directory: PathBuf,
    pub model: ModelConfig,
    pub cache: CacheConfig,
    pub http: HttpConfig,
    pub mesh: MeshSettings,
    pub lab: LabConfig,
    /// The keys in the file that a rollout could otherwise set.
    #[serde(skip)]
    pub resident_keys: Vec<&'static str>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ModelConfig {
    /// A GGUF file.
    pub path: Option<PathBuf>,
    /// The name that clients use. It lets a box change its file without breaking clients.
    pub name: Option<String>,
    /// The default is the longest of 12288, 8192 and 4096 that the box's memory holds with the model.
    pub context_tokens: Option<usize>,
    /// The default is the number of CPUs, at most 4.
    pub thread_count: Option<usize>,
    /// The default is `coded`, but `f16` on a box that was upgraded from 0.4.0 or earlier.
    pub state_format: Option<StateFormat>,
    /// Applies to requests without a temperature. 0 is greedy decoding.
    pub default_temperature: f32,
    /// With `false`, the box keeps `path` when the operator rolls out a model.
    pub follow_rollouts: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CacheConfig {
    pub budget_bytes: u64,
    /// See [`Policy::reuses_pasted_templates`]. A box that is not enrolled always does this.
    pub reuse_pasted_templates: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HttpConfig {
    /// Port 0 selects a free port, preferring that of the previous start.
    pub listen_address: SocketAddr,
    /// Required unless `listen_address` is a loopback address.
    pub api_key: Option<String>,
    /// Other machines may use plain HTTP only from these networks. TLS is accepted from all.
    #[serde(deserialize_with = "deserialize_networks")]
    pub plain_networks: Vec<IpNet>,
    /// Web origins, such as `https://chat.example`, whose pages may call the API.
    pub allowed_origins: Vec<String>,
    /// Names accepted in the `Host` header besides `localhost` and IP addresses.
    pub allowed_hosts: Vec<String>,
    /// Requests that may wait behind the running one.
    pub queue_capacity: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MeshSettings {
    /// A UDP address. A box that is not enrolled does not listen on it.
    pub listen_address: SocketAddr,
    #[serde(deserialize_with = "deserialize_join_addresses")]
    pub join_addresses: Vec<SocketAddr>,
    /// With `false`, the box neither fetches nor serves state. It still receives published templates.
    pub sharing: bool,
    pub neighbor_count: usize,
}

/// Settings for experiments. A box needs none of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LabConfig {
    /// Slows the prefill of a real model to this rate.
    pub throttle_tokens_per_s: Option<f64>,
    /// Sends every packet through the mesh emulator at this port.
    pub relay_port: Option<u16>,
    /// Replaces the minute for which a box that reaches no member delays prompts with a template.
    pub isolation_timeout_s: Option<u64>,
    /// `KEY=VALUE` for each setting of this file that is no resident's choice, so that rollouts override it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub presets: Vec<String>,
    pub trace_file: Option<PathBuf>,
    pub policy: Option<Policy>,
    /// Sets the stand-in's costs, slows a real model down to its times, and slows flash reads.
    pub engine_profile: Option<EngineProfile>,
    /// Selects the stand-in engine instead of `model.path`.
    pub stand_in: Option<StandInSettings>,
}

/// An absent value is that of the stand-in's calibration.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StandInSettings {
    pub model_version: Option<u32>,
    pub tokenizer_version: Option<u32>,
    /// 0 means no delay.
    pub prefill_tokens_per_s: Option<f64>,
    /// Per generated token.
    pub decode_time_s: Option<f64>,
    pub is_compact: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            data_directory: get_default_data_directory(),
            model: ModelConfig::default(),
            cache: CacheConfig::default(),
            http: HttpConfig::default(),
            mesh: MeshSettings::default(),
            lab: LabConfig::default(),
            resident_keys: Vec::new(),
        }
    }
}

impl Default for ModelConfig {
    fn default() -> Self {
        Self {
            path: None,
            name: None,
            context_tokens: None,
            state_format: None,
            thread_count: None,
            default_temperature: 0.0,
            follow_rollouts: true,
        }
    }
}

impl Default for CacheConfig {
    fn default() -> Self {
        Self {
            budget_bytes: 1_000_000_000,
            reuse_pasted_templates: false,
        }
    }
}

impl Default for HttpConfig {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::LOCALHOST, DEFAULT_HTTP_PORT).into(),
            api_key: None,
            plain_networks: vec![Ipv4Net::default().into(), Ipv6Net::default().into()],
            allowed_origins: Vec::new(),
            allowed_hosts: Vec::new(),
            queue_capacity: 16,
        }
    }
}

impl HttpConfig {
    pub fn is_in_plain_networks(&self, ip: IpAddr) -> bool {
        let ip = ip.to_canonical();
        self.plain_networks
            .iter()
            .any(|network| network.contains(&ip))
    }
}

impl Default for MeshSettings {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::UNSPECIFIED, DEFAULT_MESH_PORT).into(),
            join_addresses: Vec::new(),
            sharing: true,
            neighbor_count: kvmesh_net::neighbors::NeighborConfig::default().neighbor_count,
        }
    }
}

impl MeshSettings {
    /// Turns `0.0.0.0` into `[::]`, which has both families, if all join addresses are IPv6. With
    /// any IPv4 join address, other boxes may be unable to reach an IPv6 address of this one.
    pub fn select_listen_address(&self) -> SocketAddr {
        let is_ipv6 = |address: &SocketAddr| address.ip().to_canonical().is_ipv6();
        let needs_ipv6 = !self.join_addresses.is_empty() && self.join_addresses.iter().all(is_ipv6);
        // Without IPv6 in the kernel, the box must still start and answer its household.
        let has_ipv6 = || UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok();
        match self.listen_address {
            address if needs_ipv6 && address.ip() == Ipv4Addr::UNSPECIFIED && has_ipv6() => {
                (Ipv6Addr::UNSPECIFIED, address.port()).into()
            }
            address => address,
        }
    }

    /// Describes why the socket cannot send to any join address, if its address family is the cause.
    pub fn describe_family_mismatch(&self) -> Option<String> {
        let listen_address = self.select_listen_address();
        let get_family = |address: &SocketAddr| match address.ip().to_canonical() {
            IpAddr::V4(_) => "IPv4",
            IpAddr::V6(_) => "IPv6",
        };
        let (family, join_address) = (get_family(&listen_address), self.join_addresses.first()?);
        let is_reachable = listen_address.ip() == Ipv6Addr::UNSPECIFIED
            || self
                .join_addresses
                .iter()
                .any(|address| get_family(address) == family);
        (!is_reachable).then(|| {
            format!(
                "mesh.listen_address {listen_address} is an {family} address, so this box cannot send to the {} join address {join_address}",
                get_family(join_address)
            )
        })
    }
}

impl Config {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = read_text_file(path, MAX_CONFIG_BYTES)?;
        Self::parse(&text)
            .and_then(|config| config.expand_paths(path == Path::new(DEFAULT_CONFIG_PATH)))
            .with_context(|| format!("invalid configuration file {}", path.display()))
    }

    /// Expands a leading `~`. The service and `sudo` would disagree on it if `is_system_file`.
    fn expand_paths(mut self, is_system_file: bool) -> anyhow::Result<Self> {
        for (key, path) in [
            ("data_directory", Some(&mut self.data_directory)),
            ("model.path", self.model.path.as_mut()),
            ("lab.trace_file", self.lab.trace_file.as_mut()),
        ] {
            let Some(path) = path else { continue };
            ensure!(
                !(is_system_file && is_home_relative(path)),
                "{key} starts with ~, but the service and sudo have different home directories; write the full path"
            );
            *path = expand_home_directory(std::mem::take(path)).context(key)?;
        }
        Ok(self)
    }

    /// The error quotes no value and no line, because any of them could be a misplaced API key.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let describe_error = |error: &toml::de::Error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line_number = text
                .bytes()
                .take(offset)
                .filter(|byte| *byte == b'\n')
                .count()
                + 1;
            format!(
                "line {line_number}: {}",
                remove_quoted_value(error.message())
            )
        };
        let deserializer =
            toml::Deserializer::parse(text).map_err(|error| anyhow!(describe_error(&error)))?;
        let mut config: Self = serde_path_to_error::deserialize(deserializer)
            .map_err(|error| anyhow!("{} in {}", error.path(), describe_error(error.inner())))?;
        config.resident_keys = list_resident_keys(text, &config);
        Ok(config)
    }

    /// Lets rollouts override the current settings, although [`Self::to_toml`] writes them all.
    pub fn mark_settings_as_presets(&mut self) {
        self.lab.presets = list_presets(self);
    }

    pub fn to_toml(&self) -> anyhow::Result<String> {
        Ok(toml::to_string(self)?)
    }

    /// Checks the values that a type alone does not constrain.
    pub fn validate(&self) -> anyhow::Result<()> {
        let listen_address = self.http.listen_address;
        match &self.http.api_key {
            Some(api_key) => ensure!(
                api_key.len() >= MIN_API_KEY_BYTES
                    && api_key.bytes().all(|byte| byte.is_ascii_graphic()),
                "http.api_key must be at least {MIN_API_KEY_BYTES} ASCII characters without spaces"
            ),
            None => ensure!(
                listen_address.ip().is_loopback(),
                "http.listen_address {listen_address} is not a loopback address, so http.api_key must be set"
            ),
        }
        ensure!(
            self.model.name.as_deref() != Some(""),
            "model.name must not be empty"
        );
        for (index, host) in self.http.allowed_hosts.iter().enumerate() {
            parse_host(host).map_err(|error| anyhow!("http.allowed_hosts[{index}]: {error}"))?;
        }
        for (index, origin) in self.http.allowed_origins.iter().enumerate() {
            parse_origin(origin)
                .map_err(|error| anyhow!("http.allowed_origins[{index}]: {error}"))?;
        }
        if let Some(profile) = &self.lab.engine_profile {
            profile.validate().context("invalid lab.engine_profile")?;
        }
        let stand_in = self.lab.stand_in.clone().unwrap_or_default();
        for (key, value, range) in [
            (
                "model.context_tokens",
                self.model.context_tokens.map(|count| count as f64),
                256.0..=1_048_576.0,
            ),
            (
                "model.thread_count",
                self.model.thread_count.map(|count| count as f64),
                1.0..=kvmesh_llama::MAX_THREAD_COUNT as f64,
            ),
            (
                "model.default_temperature",
                Some(self.model.default_temperature.into()),
                0.0..=2.0,
            ),
            (
                "http.queue_capacity",
                Some(self.http.queue_capacity as f64),
                1.0..=4096.0,
            ),
            (
                "mesh.neighbor_count",
                Some(self.mesh.neighbor_count as f64),
                1.0..=1000.0,
            ),
            (
                "lab.throttle_tokens_per_s",
                self.lab.throttle_tokens_per_s,
                0.01..=1e12,
            ),
            (
                "lab.stand_in.prefill_tokens_per_s",
                stand_in.prefill_tokens_per_s.filter(|rate| *rate != 0.0),
                0.01..=1e12,
            ),
            (
                "lab.stand_in.decode_time_s",
                stand_in.decode_time_s,
                0.0..=3600.0,
            ),
        ] {
            if let Some(value) = value {
                ensure!(
                    range.contains(&value),
                    "{key} is {value}, but must be from {} to {}",
                    range.start(),
                    range.end()
                );
            }
        }
        Ok(())
    }
}

/// Turns serde's "invalid type: integer `7`, expected a string" into "invalid type, expected a string".
fn remove_quoted_value(message: &str) -> String {
    match (message.split_once(':'), message.rfind(", expected ")) {
        (Some((kind @ ("invalid type" | "invalid value"), _)), Some(index)) => {
            format!("{kind}{}", &message[index..])
        }
        _ => message.to_owned(),
    }
}

/// Accepts an IP address, with or without a port.
fn parse_ip_join_address(text: &str) -> anyhow::Result<SocketAddr> {
    let text = text.trim();
    text.parse()
        .or_else(|_| format!("{text}:{DEFAULT_MESH_PORT}").parse())
        .or_else(|_| format!("[{text}]:{DEFAULT_MESH_PORT}").parse())
        .map_err(|_| anyhow!("expected an address such as 192.0.2.1, got {text:?}"))
}

/// Also resolves a host name, once.
pub fn parse_join_address(text: &str) -> anyhow::Result<SocketAddr> {
    let text = text.trim();
    let result = parse_ip_join_address(text);
    // The resolver would complete a mistyped 192.0.2 to 192.0.0.2, and read fd00::1:2 as port 2 of fd00::1.
    if result.is_ok() || !text.contains(char::is_alphabetic) {
        return result;
    }
    let addresses = (text.to_socket_addrs())
        .or_else(|_| (text, DEFAULT_MESH_PORT).to_socket_addrs())
        .map_err(|error| anyhow!("{error}; expected an address such as 192.0.2.1"))?;
    // Boxes listen on IPv4 by default.
    addresses
        .min_by_key(SocketAddr::is_ipv6)
        .context("the host has no address")
}

/// Host names are refused, because a box must start without a name server.
fn deserialize_join_addresses<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<SocketAddr>, D::Error> {
    let texts = Vec::<String>::deserialize(deserializer)?;
    let addresses = texts.iter().map(|text| parse_ip_join_address(text));
    addresses
        .collect::<Result<_, _>>()
        .map_err(serde::de::Error::custom)
}

/// An address without a prefix length stands for that machine alone.
fn deserialize_networks<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<IpNet>, D::Error> {
    let parse_network = |text: &String| {
        let text = text.trim();
        text.parse()
            .or_else(|_| text.parse::<IpAddr>().map(IpNet::from))
            .map_err(|_| {
                serde::de::Error::custom(
                    "expected a network such as 192.168.1.0/24, or one address",
                )
            })
    };
    Vec::<String>::deserialize(deserializer)?
        .iter()
        .map(parse_network)
        .collect()
}

fn get_default_data_directory() -> PathBuf {
    let get_path = |name| {
        std::env::var_os(name)
            .filter(|value| !value.is_empty())
            .map(PathBuf::from)
    };
    get_path("XDG_DATA_HOME")
        .and_then(|path| expand_home_directory(path.join("kvmesh")).ok())
        .or_else(|| get_path("HOME").map(|home| home.join(".local/share/kvmesh")))
        .unwrap_or_else(|| PathBuf::from("/var/lib/kvmesh"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serialized_config_loads_unchanged() {
        let mut config = Config::default();
        config.lab.policy = Some(Policy::TEXTBOOK);
        config.lab.stand_in = Some(StandInSettings::default());
        assert_eq!(
            toml::from_str::<Config>(&config.to_toml().unwrap()).unwrap(),
            config
        );
        config.validate().unwrap();
    }

    #[test]
    fn join_address_has_a_default_port_and_must_be_complete() {
        let config: Config =
            toml::from_str("mesh.join_addresses = ['192.0.2.1', '192.0.2.2:7']").unwrap();
        assert_eq!(
            format!("{:?}", config.mesh.join_addresses),
            "[192.0.2.1:11436, 192.0.2.2:7]"
        );
        assert!(parse_join_address("192.0.2").is_err());
    }

    #[test]
    fn wildcard_listener_has_the_family_of_the_join_addresses() {
        for (listen_ip, join_addresses, expected_ip, has_mismatch) in [
            ("0.0.0.0", "", "0.0.0.0", false),
            ("0.0.0.0", "'::1'", "::", false),
            ("0.0.0.0", "'::1', '127.0.0.1'", "0.0.0.0", false),
            ("[::]", "'127.0.0.1'", "::", false),
            ("127.0.0.1", "'::1'", "127.0.0.1", true),
            ("[::1]", "'127.0.0.1'", "::1", true),
        ] {
            let text = format!(
                "[mesh]\nlisten_address = '{listen_ip}:7'\njoin_addresses = [{join_addresses}]"
            );
            let mesh = Config::parse(&text).unwrap().mesh;
            assert_eq!(mesh.select_listen_address().ip().to_string(), expected_ip);
            assert_eq!(
                mesh.describe_family_mismatch().is_some(),
                has_mismatch,
                "{text}"
            );
        }
    }

    #[test]
    fn home_directory_is_refused_in_the_system_file() {
        let config = Config::parse("model.path = '~/model.gguf'").unwrap();
        let error = config.expand_paths(true).unwrap_err().to_string();
        assert!(error.starts_with("model.path starts with ~"), "{error}");
    }

    #[test]
    fn last_group_of_an_ipv6_join_address_is_no_port() {
        for (text, expected_address) in [
            ("fd00::1:2", "[fd00::1:2]:11436"),
            (" [fd00::1:2]\r", "[fd00::1:2]:11436"),
            ("[fd00::1]:2", "[fd00::1]:2"),
        ] {
            assert_eq!(
                parse_join_address(text).unwrap().to_string(),
                expected_address
            );
        }
    }

    #[test]
    fn plain_network_may_be_one_address() {
        let config = Config::parse("http.plain_networks = ['192.0.2.6', ' fd00::/64']").unwrap();
        let results = ["192.0.2.6", "192.0.2.7", "fd00::7"]
            .map(|ip| config.http.is_in_plain_networks(ip.parse().unwrap()));
        assert_eq!(results, [true, false, true]);
    }

    #[test]
    fn unknown_key_is_named() {
        let error = toml::from_str::<Config>("[mesh]\nshareing = false").unwrap_err();
        assert!(error.to_string().contains("unknown field `shareing`"));
    }

    #[test]
    fn non_loopback_address_requires_api_key() {
        let mut config = Config::default();
        config.http.listen_address = (Ipv4Addr::UNSPECIFIED, 0).into();
        assert!(
            config
                .validate()
                .unwrap_err()
                .to_string()
                .contains("http.api_key")
        );
        config.http.api_key = Some("short".into());
        assert!(config.validate().is_err());
        config.http.api_key = Some("0123456789abcdef".into());
        config.validate().unwrap();
    }
}
