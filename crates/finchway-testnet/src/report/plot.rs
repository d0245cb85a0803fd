//! The report's line charts.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use maud::{Markup, PreEscaped, html};
use plotters::prelude::*;

use super::latency::{get_completion_ms, select_exchanges, split_phases};
use super::queue::get_fifo_ms;
use crate::records::{
    Exchange, GOODPUT_INTERVAL, LinkSample, QueueRecords, Records, WorkloadRecords,
};
use crate::statistics::{Distribution, sort_samples, to_megabits};
use crate::timeline::Timeline;

/// The Okabe-Ito palette, which stays distinguishable with color vision deficiency.
const COLORS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];
const CHART_WIDTH: u32 = 540;
const CHART_HEIGHT: u32 = 260;
const LEGEND_ROW_HEIGHT: u32 = 18;
const LEGEND_COLUMN_COUNT: usize = 2;
const FONT: (&str, u32) = ("sans-serif", 15);
const MAX_CDF_POINTS: usize = 500;
const LINK_SAMPLES_PER_POINT: usize = 4;

/// A label and its points.
pub type Series = (String, Vec<(f64, f64)>);

pub struct Axes {
    x_label: &'static str,
    y_label: &'static str,
    /// The range of x that is shaded as the warm-up.
    warm_up: Range<f64>,
}

impl Axes {
    pub fn for_latency_cdf(x_label: &'static str) -> Self {
        Self {
            x_label,
            y_label: "% of exchanges",
            warm_up: Range::default(),
        }
    }

    fn over_time(y_label: &'static str, timeline: &Timeline) -> Self {
        Self {
            x_label: "seconds from the start of the loaded phase",
            y_label,
            warm_up: convert_time(timeline.warm_up.start, timeline)..0.0,
        }
    }
}

pub fn plot_latency_cdf(
    name: &str,
    records: &WorkloadRecords,
    timeline: &Timeline,
) -> Result<Markup> {
    let [bare, idle, loaded] = split_phases(records, timeline).map(compute_latency_cdf);
    let series = [("idle", idle), ("loaded", loaded), ("bare path", bare)]
        .map(|(label, points)| (label.to_owned(), points));
    draw_chart(
        &format!("{name}: latency CDF"),
        Axes::for_latency_cdf("ms"),
        series.into(),
    )
}

/// The curve ends below 100% if exchanges failed.
pub fn compute_latency_cdf<'a>(exchanges: impl Iterator<Item = &'a Exchange>) -> Vec<(f64, f64)> {
    let samples = sort_samples(exchanges.map(get_completion_ms));
    let finite_count = samples.partition_point(|sample| sample.is_finite());
    let ranks = (1..=finite_count)
        .rev()
        .step_by(samples.len() / MAX_CDF_POINTS + 1);
    ranks
        .map(|rank| {
            (
                samples[rank - 1],
                100.0 * rank as f64 / samples.len() as f64,
            )
        })
        .collect()
}

pub fn plot_latency_history(
    name: &str,
    records: &WorkloadRecords,
    timeline: &Timeline,
) -> Result<Markup> {
    let mut exchanges: Vec<_> =
        select_exchanges(records, &(timeline.idle.start..timeline.loaded.end)).collect();
    exchanges.sort_unstable_by_key(|exchange| exchange.scheduled_time);
    let (mut medians, mut maxima) = (Vec::new(), Vec::new());
    for chunk in exchanges.chunk_by(|a, b| a.scheduled_time.as_secs() == b.scheduled_time.as_secs())
    {
        let latency: Distribution = chunk.iter().copied().map(get_completion_ms).collect();
        let time = convert_time(chunk[chunk.len() / 2].scheduled_time, timeline);
        medians.push((time, latency.p50));
        maxima.push((time, latency.max));
    }
    let series = vec![
        ("median".to_owned(), medians),
        ("maximum".to_owned(), maxima),
    ];
    draw_chart(
        &format!("{name}: latency in each second"),
        Axes::over_time("ms", timeline),
        series,
    )
}

pub fn plot_goodput(records: &Records, timeline: &Timeline) -> Result<Markup> {
    let series = records.workloads.iter().map(|(name, workload)| {
        let end_times = (1..)
            .map(|index| GOODPUT_INTERVAL * index)
            .take_while(|&time| time <= timeline.loaded.end);
        let points = end_times
            .zip(&workload.bytes_per_interval)
            .map(|(time, &byte_count)| {
                (
                    convert_time(time, timeline),
                    to_megabits(byte_count as f64) / GOODPUT_INTERVAL.as_secs_f64(),
                )
            });
        (name.clone(), points.collect())
    });
    draw_chart(
        "Verified payload",
        Axes::over_time("Mbit/s", timeline),
        series.collect(),
    )
}

pub fn plot_link_rates(name: &str, records: &QueueRecords, timeline: &Timeline) -> Result<Markup> {
    let mut series = map_directions(records, |samples| {
        let points = samples
            .array_windows::<LINK_SAMPLES_PER_POINT>()
            .map(|[first, .., last]| {
                let megabits = to_megabits((last.total_sent_bytes - first.total_sent_bytes) as f64);
                (
                    convert_time(last.time, timeline),
                    megabits / (last.time - first.time).as_secs_f64(),
                )
            });
        points.collect()
    });
    let estimates = records.host.iter().filter_map(|sample| {
        Some((
            convert_time(sample.time, timeline),
            to_megabits(sample.uplink_estimate_bytes_per_second?),
        ))
    });
    series.push((
        "the daemon's uplink estimate".to_owned(),
        estimates.collect(),
    ));
    draw_chart(
        &format!("{name}: throughput"),
        Axes::over_time("Mbit/s", timeline),
        series,
    )
}

pub fn plot_fifo_delay(name: &str, records: &QueueRecords, timeline: &Timeline) -> Result<Markup> {
    let series = map_directions(records, |samples| {
        samples
            .iter()
            .map(|sample| (convert_time(sample.time, timeline), get_fifo_ms(sample)))
            .collect()
    });
    draw_chart(
        &format!("{name}: FIFO delay"),
        Axes::over_time("ms", timeline),
        series,
    )
}

pub fn plot_relay_memory(records: &Records, timeline: &Timeline) -> Result<Markup> {
    let samples = records.capacity.samples.iter();
    let points = samples.map(|sample| {
        (
            convert_time(sample.time, timeline),
            super::capacity::get_rss_mib(sample),
        )
    });
    draw_chart(
        "Relay memory",
        Axes::over_time("MiB", timeline),
        vec![("RSS".to_owned(), points.collect())],
    )
}

fn map_directions(
    records: &QueueRecords,
    compute_points: impl Fn(&[LinkSample]) -> Vec<(f64, f64)>,
) -> Vec<Series> {
    let directions = [("uplink", &records.uplink), ("downlink", &records.downlink)];
    directions
        .map(|(label, samples)| (label.to_owned(), compute_points(samples)))
        .into()
}

fn convert_time(time: Duration, timeline: &Timeline) -> f64 {
    time.as_secs_f64() - timeline.loaded.start.as_secs_f64()
}

/// Returns a figure, or nothing if no series has a finite point.
fn draw_chart(title: &str, axes: Axes, mut series: Vec<Series>) -> Result<Markup> {
    series.retain_mut(|(_, points)| {
        points.retain(|(x, y)| x.is_finite() && y.is_finite());
        !points.is_empty()
    });
    Ok(html! {
        @if !series.is_empty() {
            figure {
                figcaption { (title) }
                (PreEscaped(draw_svg(axes, &series)?))
            }
        }
    })
}

pub fn draw_svg(axes: Axes, series: &[Series]) -> Result<String> {
    let (mut min_x, mut max_x, mut max_y) = (f64::MAX, f64::MIN, 1.0_f64);
    for &(x, y) in series.iter().flat_map(|(_, points)| points) {
        (min_x, max_x, max_y) = (min_x.min(x), max_x.max(x), max_y.max(y));
    }
    let mut svg = String::new();
    {
        let row_count = series.len().div_ceil(LEGEND_COLUMN_COUNT);
        let size = (
            CHART_WIDTH,
            CHART_HEIGHT + LEGEND_ROW_HEIGHT * row_count as u32,
        );
        let area = SVGBackend::with_string(&mut svg, size).into_drawing_area();
        area.fill(&WHITE)?;
        let (chart_area, legend_area) = area.split_vertically(CHART_HEIGHT);
        let legend_cells = legend_area
            .margin(0, 0, 64, 0)
            .split_evenly((row_count, LEGEND_COLUMN_COUNT));
        let mut chart = ChartBuilder::on(&chart_area)
            .margin(10)
            .x_label_area_size(38)
            .y_label_area_size(54)
            .build_cartesian_2d(min_x.floor()..max_x.floor() + 1.0, 0.0..max_y * 1.03)?;
        let format_tick = |value: &f64| (*value as f32).to_string();
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.08))
            .axis_style(BLACK.mix(0.4))
            .label_style(("sans-serif", 15))
            .x_label_formatter(&format_tick)
            .y_label_formatter(&format_tick)
            .y_labels(7)
            .x_desc(axes.x_label)
            .y_desc(axes.y_label)
            .draw()?;
        let (start, end) = (axes.warm_up.start.max(min_x.floor()), axes.warm_up.end);
        if start < end {
            let (top, canvas) = (chart.y_range().end, chart.plotting_area());
            canvas.draw(&Rectangle::new(
                [(start, top), (end, 0.0)],
                BLACK.mix(0.07).filled(),
            ))?;
            canvas.draw(&Text::new(
                "warm-up",
                (start, top),
                FONT.into_font().color(&BLACK.mix(0.6)),
            ))?;
        }
        for (((label, points), color), cell) in
            series.iter().zip(COLORS.iter().cycle()).zip(legend_cells)
        {
            cell.draw(&Rectangle::new([(0, 3), (10, 13)], color.filled()))?;
            cell.draw_text(label, &FONT.into(), (16, 3))?;
            chart.draw_series(LineSeries::new(
                points.iter().copied(),
                color.stroke_width(2),
            ))?;
        }
        area.present()?;
    }
    Ok(svg)
}
