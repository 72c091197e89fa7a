//! The longest delay that each check with a deadline measured, so that a pass shows its margin.

use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Debug)]
pub struct WorstDelay {
    pub delay_s: f64,
    pub limit_s: f64,
    /// Names the nodes and the time.
    pub description: String,
}

/// By the name of the check. A check without cases has no entry.
#[derive(Clone, Debug, Default)]
pub struct WorstDelays(BTreeMap<&'static str, WorstDelay>);

impl WorstDelays {
    pub fn record(
        &mut self,
        check_name: &'static str,
        delay_s: f64,
        limit_s: f64,
        describe_case: impl FnOnce() -> String,
    ) {
        if (self.get(check_name)).is_none_or(|worst| delay_s > worst.delay_s) {
            let worst = WorstDelay {
                delay_s,
                limit_s,
                description: describe_case(),
            };
            self.0.insert(check_name, worst);
        }
    }

    /// Adds the delays of `other`, with `prefix` before their descriptions.
    pub fn merge(&mut self, other: &Self, prefix: &str) {
        for (check_name, worst) in &other.0 {
            self.record(check_name, worst.delay_s, worst.limit_s, || {
                format!("{prefix}{}", worst.description)
            });
        }
    }

    pub fn get(&self, check_name: &str) -> Option<&WorstDelay> {
        self.0.get(check_name)
    }
}

impl fmt::Display for WorstDelays {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let entries = self.0.iter().map(|(check_name, worst)| {
            format!(
                "{check_name} {:.1} s of {} ({})",
                worst.delay_s, worst.limit_s, worst.description
            )
        });
        formatter.write_str(&entries.collect::<Vec<_>>().join("; "))
    }
}
