//! Shows on stderr how far a long simulation has come.

use std::time::{Duration, Instant};

use kvmesh_sim::Site;

use crate::links::convert_counters;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// In real time.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

pub async fn report_progress(site: Site) {
    let start_time = Instant::now();
    let mut next_report_time = start_time + REPORT_INTERVAL;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if Instant::now() >= next_report_time {
            next_report_time = Instant::now() + REPORT_INTERVAL;
            let traffic = convert_counters(&site.get_counters());
            eprintln!(
                "simulated {:.0?} in {:.0?}: {} control packets, {} block packets",
                site.get_elapsed_time(),
                start_time.elapsed(),
                traffic.control_packets,
                traffic.block_packets,
            );
        }
    }
}
