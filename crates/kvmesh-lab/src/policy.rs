//! The policies that the lab compares.

use anyhow::{Context, bail};
use clap::ValueEnum;
use kvmesh_node::Policy;
use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum LabPolicy {
    /// The product as shipped
    #[default]
    Default,
    /// `default` without background compute
    NoReplication,
    /// `default` without block transfers
    NoFetch,
    /// A persistent local cache and no peers
    LocalOnly,
    /// `local-only`, and published templates are computed while idle
    LocalPrecompute,
    /// Neighbors' summaries, whole blocks, fetch and then compute
    Textbook,
    /// One store with unlimited flash at the best-connected node
    Central,
    /// Probe every peer for every prompt
    Flood,
    /// `textbook`, resending 64 KB filters every 10 s
    FullResend,
}

impl LabPolicy {
    /// Returns the node's switches. Injected baselines add their own behavior to them.
    pub fn to_node_policy(self) -> Policy {
        match self {
            Self::Default => Policy::DEFAULT,
            Self::NoReplication => Policy::NO_REPLICATION,
            Self::NoFetch => Policy::NO_FETCH,
            Self::LocalOnly => Policy::LOCAL_ONLY,
            Self::LocalPrecompute => Policy::LOCAL_PRECOMPUTE,
            Self::Textbook | Self::Flood | Self::FullResend => Policy::TEXTBOOK,
            // The published design matches prefixes of any length.
            Self::Central => Policy {
                uses_partial_blocks: true,
                ..Policy::TEXTBOOK
            },
        }
    }

    /// Whether the policy needs code that is not in the box's binary.
    pub fn is_injected(self) -> bool {
        matches!(self, Self::Central | Self::Flood | Self::FullResend)
    }

    /// Whether the policy overloads the mesh by design. It then behaves as `textbook` during the
    /// history, and its violations are reported as expected ones.
    pub fn expects_violations(self) -> bool {
        matches!(self, Self::Flood | Self::FullResend)
    }
}

impl std::fmt::Display for LabPolicy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let value = self.to_possible_value().expect("no variant is skipped");
        formatter.pad(value.get_name())
    }
}

/// Applies assignments of the form `FIELD=VALUE`. `VALUE` is JSON, or else a string.
pub fn apply_overrides(policy: Policy, assignments: &[String]) -> anyhow::Result<Policy> {
    let mut fields = serde_json::to_value(policy)?;
    for assignment in assignments {
        let (name, value) = assignment
            .split_once('=')
            .with_context(|| format!("--set {assignment}: expected FIELD=VALUE"))?;
        let Some(field) = fields.get_mut(name) else {
            bail!("--set {assignment}: unknown field `{name}`; the policy is {fields}");
        };
        *field = serde_json::from_str(value).unwrap_or_else(|_| Value::from(value));
        Policy::deserialize(&fields).with_context(|| format!("--set {assignment}"))?;
    }
    Ok(serde_json::from_value(fields)?)
}

#[cfg(test)]
mod tests {
    use kvmesh_node::FetchMode;

    use super::*;

    #[test]
    fn overrides_replace_only_the_named_fields() {
        let assignments = ["fetch_mode=Overlapped".into(), "attests=true".into()];
        let expected = Policy {
            fetch_mode: FetchMode::Overlapped,
            attests: true,
            ..Policy::TEXTBOOK
        };
        assert_eq!(
            apply_overrides(Policy::TEXTBOOK, &assignments).unwrap(),
            expected
        );
    }

    #[test]
    fn invalid_overrides_are_named() {
        for assignment in ["attests", "unknown=1", "attests=3"] {
            let error = apply_overrides(Policy::TEXTBOOK, &[assignment.into()]).unwrap_err();
            assert!(error.to_string().contains(assignment), "{error}");
        }
    }
}
