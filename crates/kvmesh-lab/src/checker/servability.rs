//! When each saved block had the signatures that a requester needs, according to its holder.
//! `fuzz::serving` compares these claims with what the holder serves.

use std::collections::BTreeMap;

use kvmesh_core::trace::Event;

use super::holdings::Holding;
use super::{Intervals, Run, subtract_periods};

/// The holdings of `node`, without the periods in which it withheld their blocks.
pub(super) fn list_servable_holdings(run: &Run, node: usize) -> Vec<Holding> {
    let mut withheld_periods = BTreeMap::<_, Intervals>::new();
    for event in &run.evidence.traces[node] {
        if let Event::BlockWithheld { key } | Event::BlockServable { key } = event.value {
            let is_withheld = matches!(event.value, Event::BlockWithheld { .. });
            (withheld_periods.entry(key).or_default()).set_active(event.time_s, is_withheld);
        }
    }
    let mut holdings = Vec::new();
    for holding in &run.holdings[node] {
        let excluded = (withheld_periods.get(&holding.id.key).into_iter())
            .flat_map(|periods| periods.iter().cloned());
        let periods = subtract_periods([holding.period.clone()].into(), excluded);
        holdings.extend((periods.into_iter()).map(|period| Holding { period, ..*holding }));
    }
    holdings
}
