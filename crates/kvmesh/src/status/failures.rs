//! The requests that this box refused or could not answer, by cause. It keeps none of their text.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A chat client follows each question with up to three requests of its own, which may succeed.
const RECENT_REQUEST_COUNT: usize = 12;
/// A single failure is usually a typing error.
const MIN_PROBLEM_COUNT: usize = 3;
/// A household that has given up sends nothing that would end the problem.
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);

/// The order of the variants is part of the encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureCause {
    ContextLengthExceeded,
    ModelNotFound,
    Unavailable,
    QueueFull,
    InvalidOutput,
    InvalidRequest,
    Unauthorized,
    Internal,
}

impl FailureCause {
    pub const ALL: [Self; 8] = [
        Self::ContextLengthExceeded,
        Self::ModelNotFound,
        Self::Unavailable,
        Self::QueueFull,
        Self::InvalidOutput,
        Self::InvalidRequest,
        Self::Unauthorized,
        Self::Internal,
    ];

    #[rustfmt::skip]
    pub fn describe(self) -> &'static str {
        match self {
            Self::ContextLengthExceeded => "the prompt exceeds the context; shorten the template, expose fewer devices, or raise model.context_tokens",
            Self::ModelNotFound => "the client selects a model or template that does not exist",
            Self::Unavailable => "the box lacks a template's current text, or cannot read its files",
            Self::QueueFull => "too many requests are waiting",
            Self::InvalidOutput => "the model's call or JSON answer does not fit its schema",
            Self::InvalidRequest => "the request is invalid, or has an unsupported field",
            Self::Unauthorized => "the client has a wrong API key, or may not connect",
            Self::Internal => "the engine failed; `sudo journalctl -u kvmesh` names the cause",
        }
    }
}

/// The failures among a box's latest requests.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecentFailures {
    pub failure_count: u8,
    pub request_count: u8,
    /// The most frequent.
    pub cause: FailureCause,
}

impl RecentFailures {
    pub fn describe_problem(&self) -> Option<String> {
        (usize::from(self.failure_count) >= MIN_PROBLEM_COUNT).then(|| {
            format!(
                "{} of the latest {} requests failed, most often because {}",
                self.failure_count,
                self.request_count,
                self.cause.describe()
            )
        })
    }
}

#[derive(Clone, Default)]
pub struct FailureLog {
    /// Since the start.
    pub total_counts: BTreeMap<FailureCause, u64>,
    /// Oldest first. `None` is a request that did not fail.
    recent_outcomes: VecDeque<(Instant, Option<FailureCause>)>,
}

impl FailureLog {
    pub fn record_outcome(&mut self, cause: Option<FailureCause>) {
        if let Some(cause) = cause {
            *self.total_counts.entry(cause).or_default() += 1;
        }
        // Anyone on the network could otherwise cause a problem, or hide one.
        if cause == Some(FailureCause::Unauthorized) {
            return;
        }
        if self.recent_outcomes.len() == RECENT_REQUEST_COUNT {
            self.recent_outcomes.pop_front();
        }
        self.recent_outcomes.push_back((Instant::now(), cause));
    }

    /// Returns `None` if no recent request has failed.
    pub fn summarize_recent(&self) -> Option<RecentFailures> {
        let outcomes = (self.recent_outcomes.iter()).filter(|(time, _)| time.elapsed() < MAX_AGE);
        let causes: Vec<_> = outcomes.clone().filter_map(|(_, cause)| *cause).collect();
        let count_cause = |cause: &&_| causes.iter().filter(|other| other == cause).count();
        Some(RecentFailures {
            cause: *causes.iter().max_by_key(count_cause)?,
            failure_count: causes.len() as u8,
            request_count: outcomes.count() as u8,
        })
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_failures_are_a_problem_until_requests_succeed_or_a_day_passes() {
    let has_problem = |log: &FailureLog| {
        (log.summarize_recent()).is_some_and(|failures| failures.describe_problem().is_some())
    };
    let mut log = FailureLog::default();
    for _ in 0..MIN_PROBLEM_COUNT {
        log.record_outcome(Some(FailureCause::Unauthorized));
        assert!(!has_problem(&log));
        log.record_outcome(Some(FailureCause::QueueFull));
    }
    assert!(has_problem(&log));
    let mut recovered = log.clone();
    (0..RECENT_REQUEST_COUNT).for_each(|_| recovered.record_outcome(None));
    assert!(!has_problem(&recovered));
    tokio::time::advance(MAX_AGE).await;
    assert!(!has_problem(&log));
    assert_eq!(log.total_counts[&FailureCause::QueueFull], 3);
}
