//! `report.html`: one page without scripts or external resources.

use anyhow::Result;
use maud::{DOCTYPE, Markup, PreEscaped, Render, html};

use super::values::Report;
use super::{plot, table};
use crate::records::Records;
use crate::table::{Table, format_number};
use crate::timeline::Timeline;

/// Nodes below this utilization in both directions get no charts.
const MIN_PLOTTED_UTILIZATION: f64 = 0.1;

pub fn render_page(report: &Report, records: &Records) -> Result<String> {
    let experiment = &report.experiment;
    let timeline = Timeline::new(&experiment.scenario.phases);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (experiment.name) " - Finchway testnet" }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                h1 { (experiment.name) " " (render_verdict(report.passed)) }
                p { (experiment.scenario.description) }
                p.note { (experiment.format_variant()) }
                (render_latency(report, records, &timeline)?)
                @if report.network.is_some() {
                    h2 { "The whole network" }
                    (table::tabulate_saturation(report))
                    (table::tabulate_network(report))
                    (table::tabulate_outages(report))
                    @for table in table::tabulate_outliers(report) { (table) }
                }
                h2 { "Goodput and CPU" }
                .grid {
                    div { (table::tabulate_bulk(report)) (table::tabulate_roles(report)) }
                    (plot::plot_goodput(records, &timeline)?)
                    (table::tabulate_capacity(report))
                    (plot::plot_relay_memory(records, &timeline)?)
                }
                (render_queues(report, records, &timeline)?)
                h2 { "Checks" }
                table.checks {
                    @for check in &report.checks {
                        @if check.is_applicable {
                            tr { td { (render_verdict(check.passed)) } td { (check.name) } td { (check.detail) } }
                        } @else {
                            tr.note { td {} td { (check.name) } td { "nothing to check" } }
                        }
                    }
                }
                details {
                    summary { "Effective scenario" }
                    pre { (toml::to_string(&experiment.scenario)?) }
                }
            }
        }
    };
    Ok(page.into_string())
}

fn render_latency(report: &Report, records: &Records, timeline: &Timeline) -> Result<Markup> {
    Ok(html! {
        @if !report.latency.is_empty() {
            h2 { "Latency" }
            p.note {
                "From the request to the last byte of its response. Excess is every loaded exchange minus its flow's idle median. "
                "Added is the loaded percentile minus the idle one, without the exchanges that a fault hit. "
                "The bare path is plain TCP through the same hosts. A failed exchange is infinitely slow."
            }
            (table::tabulate_latency(report))
            .grid {
                @for name in report.latency.keys() {
                    (plot::plot_latency_cdf(name, &records.workloads[name], timeline)?)
                    (plot::plot_latency_history(name, &records.workloads[name], timeline)?)
                }
            }
        }
    })
}

fn render_queues(report: &Report, records: &Records, timeline: &Timeline) -> Result<Markup> {
    let busy_nodes = report.queues.iter().filter(|(_, queues)| {
        queues.uplink.utilization.max(queues.downlink.utilization) >= MIN_PLOTTED_UTILIZATION
    });
    let names: Vec<_> = busy_nodes.map(|(name, _)| name.as_str()).collect();
    Ok(html! {
        @if !report.queues.is_empty() {
            h2 { "Where the queues sit" }
            p.note {
                "Each length is the time that the link needs to drain the queue. A scheduler can reorder "
                "the daemon's queue, so only the kernel's send buffers and the FIFO delay interactive traffic."
            }
            (render_queue_bars(report, &names))
            (table::tabulate_queues(report))
            (table::tabulate_changes(report))
            (table::tabulate_faults(report))
            .grid {
                @for &name in &names {
                    (plot::plot_link_rates(name, &records.queues[name], timeline)?)
                    (plot::plot_fifo_delay(name, &records.queues[name], timeline)?)
                }
            }
        }
    })
}

/// Draws one stacked bar of median queue lengths for each of the nodes `names`.
fn render_queue_bars(report: &Report, names: &[&str]) -> Markup {
    const SEGMENTS: [(&str, &str); 4] = [
        ("daemon (Finchway only)", "--color: #56b4e9"),
        ("kernel, unsent", "--color: #e69f00"),
        ("uplink FIFO", "--color: #d55e00"),
        ("downlink FIFO", "--color: #cc79a7"),
    ];
    let get_medians = |name: &str| {
        let queues = &report.queues[name];
        [
            queues.daemon_queue_ms,
            queues.kernel_unsent_ms,
            queues.uplink.fifo_ms,
            queues.downlink.fifo_ms,
        ]
        .map(|distribution| distribution.p50.max(0.0))
    };
    let longest_ms = names
        .iter()
        .map(|name| get_medians(name).iter().sum())
        .fold(1.0, f64::max);
    html! {
        figure {
            figcaption { "Median queue lengths under load" }
            .bars {
                @for name in names {
                    span { (name) }
                    .bar {
                        @for ((_, color), median_ms) in SEGMENTS.iter().zip(get_medians(name)) {
                            span style={ (color) "; width: " (100.0 * median_ms / longest_ms) "%" } {}
                        }
                    }
                    span { (format_number(get_medians(name).iter().sum())) " ms" }
                }
            }
            ul.legend { @for (label, color) in SEGMENTS { li style=(color) { (label) } } }
        }
    }
}

fn render_verdict(passed: bool) -> Markup {
    let verdict = if passed { "passed" } else { "failed" };
    html! { span.verdict.(verdict) { (verdict) } }
}

impl Render for Table {
    fn render(&self) -> Markup {
        html! {
            @if !self.rows.is_empty() {
                .scroll {
                    table {
                        tr { @for cell in &self.header { th { (cell) } } }
                        @for row in &self.rows { tr { @for cell in row { td { (cell) } } } }
                    }
                }
            }
        }
    }
}
