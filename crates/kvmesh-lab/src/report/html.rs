//! `report.html`: one page without scripts or external assets.

use std::collections::BTreeMap;

use super::chart::render_chart;
use super::control_traffic::{ControlTraffic, iterate_window_rates};
use super::prompts::{iterate_measured_prompts, sort_ttfts};
use super::{MeshRates, NodeLoad, Report};
use crate::checker::count_promise_cases;
use crate::evidence::{CONTROL_WINDOW_S, Evidence};

const STYLE: &str = "\
:root{color-scheme:light dark}\
body{font:15px/1.5 system-ui,sans-serif;max-width:66rem;margin:2rem auto;padding:0 1rem;overflow-wrap:break-word}\
table{display:block;overflow-x:auto;border-collapse:collapse;font-variant-numeric:tabular-nums}\
td,th{padding:.15rem .7rem;text-align:right;border-bottom:1px solid #8884}\
td:first-child,th:first-child{text-align:left}\
figure{display:inline-block;width:31rem;max-width:100%;margin:1rem 1rem 0 0}\
figcaption{font-weight:600}svg text{font-size:11px;fill:currentColor}svg path{stroke:#8884}\
polyline{fill:none;stroke:#2b7bd6;stroke-width:1.5}pre{white-space:pre-wrap}";

pub fn render_page(report: &Report, evidence: &Evidence) -> String {
    let title = escape_text(&format!("{}, {}", report.scenario.name, report.policy));
    let mode = if report.is_simulated {
        "simulated"
    } else {
        "real processes"
    };
    let warning = report
        .invalid_reason
        .as_ref()
        .map_or(String::new(), |reason| {
            format!(
                "<p><strong>Invalid run: {}</strong></p>",
                escape_text(reason)
            )
        });
    format!(
        "<!doctype html><html lang=en><meta charset=utf-8><meta name=viewport content='width=device-width'>\
         <title>{title}</title><style>{STYLE}</style><h1>{title}</h1>{warning}\
         <p>{} nodes, {mode}, seed {}, {:.0} s measured.</p><pre>{}</pre>\n\
         <h2>Time to first token (TTFT)</h2>{}\n<h2>Airtime</h2>{}\n<h2>Control traffic</h2>{}\n\
         <h2>Load per node</h2>{}\n<h2>Promises</h2>{}</html>\n",
        report.scenario.node_count,
        report.scenario.seed,
        report.measured_duration_s,
        escape_text(&report.format_summary()),
        render_ttft(report, evidence),
        render_airtime(evidence),
        render_control_traffic(&report.mesh.control, evidence),
        render_load(&report.nodes),
        render_promises(report),
    )
}

fn render_ttft(report: &Report, evidence: &Evidence) -> String {
    let rows = report.prompts.iter().filter_map(|(tag, totals)| {
        let ttft_s = totals.ttft_s.as_ref()?;
        let mut cells = vec![tag.clone(), totals.answered_count.to_string()];
        cells.extend(
            [ttft_s.p50, ttft_s.p95, ttft_s.p99, ttft_s.max].map(|value| format!("{value:.2}")),
        );
        let sources = totals.sources;
        cells.extend(
            [
                sources.local_tokens,
                sources.fetched_tokens,
                sources.computed_tokens,
            ]
            .map(|count| count.to_string()),
        );
        Some(cells)
    });
    let headings = [
        "Tag",
        "Answered",
        "p50 (s)",
        "p95 (s)",
        "p99 (s)",
        "Maximum (s)",
        "Local tokens",
        "Fetched",
        "Computed",
    ];
    let ttfts_s = sort_ttfts(iterate_measured_prompts(evidence));
    let points = (ttfts_s.iter().zip(1..))
        .map(|(&ttft_s, rank)| (ttft_s, 100.0 * f64::from(rank) / ttfts_s.len() as f64));
    render_table(&headings, rows)
        + &render_chart(
            "Answered prompts with at most this TTFT (%)",
            "TTFT (s)",
            points,
        )
}

fn render_airtime(evidence: &Evidence) -> String {
    let rates: Vec<(f64, MeshRates)> = (evidence.traffic_samples.windows(2))
        // The last interval can be too short for a meaningful rate.
        .filter(|pair| pair[1].time_s - pair[0].time_s >= 1.0)
        .map(|pair| {
            (
                pair[1].time_s,
                MeshRates::new(
                    &pair[0].value,
                    &pair[1].value,
                    pair[1].time_s - pair[0].time_s,
                ),
            )
        })
        .collect();
    let render_rate = |title, get_value: fn(&MeshRates) -> f64| {
        render_chart(
            title,
            "Time (s)",
            rates
                .iter()
                .map(|(time_s, rates)| (*time_s, get_value(rates))),
        )
    };
    [
        render_rate("Airtime on all links (s per s)", |rates| {
            rates.airtime_s_per_s
        }),
        render_rate("All traffic (KB/s)", |rates| rates.bytes_per_s / 1e3),
        render_rate("Control traffic (packets/s)", |rates| {
            rates.control_packets_per_s
        }),
        render_rate("Control traffic (KB/s)", |rates| {
            rates.control_bytes_per_s / 1e3
        }),
    ]
    .concat()
}

fn render_load(nodes: &[NodeLoad]) -> String {
    let render_value = |title, get_value: fn(&NodeLoad) -> f64| {
        render_chart(
            title,
            "Node index",
            nodes
                .iter()
                .zip(0..)
                .map(|(load, node)| (f64::from(node), get_value(load))),
        )
    };
    [
        render_value("Tokens computed for prompts", |load| {
            load.computed_tokens as f64
        }),
        render_value("Background compute (s)", |load| load.background_compute_s),
        render_value("Lookups received", |load| load.received_lookup_count as f64),
        render_value("Data sent (MB)", |load| load.sent_bytes as f64 / 1e6),
    ]
    .concat()
}

fn render_control_traffic(traffic: &ControlTraffic, evidence: &Evidence) -> String {
    let rows = traffic
        .measured_control_packets
        .iter()
        .map(|(name, measured_count)| {
            let format_airtime = |airtimes_s: &BTreeMap<String, f64>| {
                format!("{:.1}", airtimes_s.get(name).unwrap_or(&0.0))
            };
            vec![
                name.clone(),
                traffic
                    .history_control_packets
                    .get(name)
                    .unwrap_or(&0)
                    .to_string(),
                format_airtime(&traffic.history_control_airtime_s),
                measured_count.to_string(),
                format_airtime(&traffic.measured_control_airtime_s),
            ]
        });
    render_table(
        &[
            "Message type",
            "Packets in the history",
            "Their airtime (s)",
            "Measured packets",
            "Their airtime (s)",
        ],
        rows,
    ) + &render_chart(
        "Airtime of the last five minutes in the busiest collision domain (%)",
        "Time, history included (s)",
        evidence.control_intervals.iter().map(|interval| {
            (
                interval.time_s - evidence.control_intervals[0].time_s,
                100.0 * interval.value.window_airtime_s / CONTROL_WINDOW_S,
            )
        }),
    ) + &render_chart(
        "Mean of the last five minutes (packets/s)",
        "Time, history included (s)",
        iterate_window_rates(&evidence.control_intervals)
            .map(|(end_s, rate)| (end_s - evidence.control_intervals[0].time_s, rate)),
    )
}

fn render_promises(report: &Report) -> String {
    let rows = report.violations.iter().map(|(&kind, &violation_count)| {
        let case_count = count_promise_cases(&report.checked_cases, kind);
        let result = match (case_count, violation_count) {
            (0, 0) => "not checked".into(),
            _ => violation_count.to_string(),
        };
        vec![kind.get_name(), case_count.to_string(), result]
    });
    render_table(&["Kind", "Cases", "Violations"], rows)
}

fn render_table(headings: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let render_row = |cells: Vec<String>| {
        let cells: Vec<String> = cells.iter().map(|cell| escape_text(cell)).collect();
        format!("<tr><td>{}", cells.join("<td>"))
    };
    format!(
        "<table><tr><th>{}{}</table>",
        headings.join("<th>"),
        rows.map(render_row).collect::<String>()
    )
}

fn escape_text(text: &str) -> String {
    text.replace('&', "&amp;")
        .replace('<', "&lt;")
        .replace('>', "&gt;")
}
