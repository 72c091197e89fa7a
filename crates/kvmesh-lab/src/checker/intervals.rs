//! The periods in which a condition held.

use std::ops::{Deref, Range};

/// In order of time. A period that has not ended has an infinite end.
#[derive(Clone, Default)]
pub struct Intervals(Vec<Range<f64>>);

impl Intervals {
    /// Begins or ends a period at `time_s`, unless the condition already has that value.
    pub fn set_active(&mut self, time_s: f64, is_active: bool) {
        match self.0.last_mut().filter(|last| last.end.is_infinite()) {
            Some(open) if !is_active => open.end = time_s,
            None if is_active => self.0.push(time_s..f64::INFINITY),
            _ => {}
        }
    }

    pub fn is_active(&self) -> bool {
        self.0.last().is_some_and(|last| last.end.is_infinite())
    }

    pub fn overlaps(&self, period: &Range<f64>) -> bool {
        self.0.iter().any(|interval| overlaps(interval, period))
    }
}

impl Deref for Intervals {
    type Target = [Range<f64>];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// Touching ends count, because events of one virtual instant have equal times.
pub(super) fn overlaps(left: &Range<f64>, right: &Range<f64>) -> bool {
    left.start <= right.end && right.start <= left.end
}

/// Returns the parts of `periods` that are in none of `excluded`.
pub fn subtract_periods(
    mut periods: Vec<Range<f64>>,
    excluded: impl IntoIterator<Item = Range<f64>>,
) -> Vec<Range<f64>> {
    for gap in excluded {
        let split_period = |period: Range<f64>| {
            let before = period.start..period.end.min(gap.start);
            [before, period.start.max(gap.end)..period.end]
        };
        periods = periods.into_iter().flat_map(split_period).collect();
        periods.retain(|period| !period.is_empty());
    }
    periods
}
