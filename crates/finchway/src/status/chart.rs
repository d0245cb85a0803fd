//! The charts of `top`: throughput against the uplink estimate, and p99 delay by class.

use std::collections::VecDeque;

use finchway_config::Rate;
use finchway_metrics::Metrics;
use ratatui::{
    Frame,
    layout::{Constraint, Layout, Rect},
    style::{Color, Stylize},
    symbols::Marker,
    text::Line,
    widgets::{Axis, Block, Chart, Dataset, GraphType},
};

use super::{interval::Interval, summary::get_uplink_estimate};

const MAX_SAMPLE_AGE: usize = 60;
const MIN_CHART_HEIGHT: u16 = 6;
/// The decimal logarithms of the delays, in seconds, at the ends of `DELAY_LABELS`.
const DELAY_BOUNDS: [f64; 2] = [-4.0, 0.0];
const DELAY_LABELS: [&str; 3] = ["0.1 ms", "10 ms", "1 s"];

#[derive(Default)]
pub struct ChartHistory {
    /// The newest comes first, so that an index is an age in seconds.
    samples: VecDeque<Sample>,
}

struct Sample {
    throughput: Rate,
    uplink_estimate: Rate,
    interactive_delay: Option<f64>,
    bulk_delay: Option<f64>,
}

struct Series {
    name: &'static str,
    color: Color,
    points: Vec<(f64, f64)>,
}

impl ChartHistory {
    pub fn add_sample(&mut self, metrics: &Metrics, interval: &Interval) {
        self.samples.truncate(MAX_SAMPLE_AGE);
        self.samples.push_front(Sample {
            throughput: interval.compute_throughput(),
            uplink_estimate: get_uplink_estimate(metrics),
            interactive_delay: interval.find_delay("interactive", 0.99),
            bulk_delay: interval.find_delay("bulk", 0.99),
        });
    }

    /// Draws nothing if `area` is too small, or if the daemon has no data path.
    pub fn draw_charts(&self, frame: &mut Frame, area: Rect) {
        let rates = self
            .samples
            .iter()
            .flat_map(|sample| [sample.throughput, sample.uplink_estimate]);
        let max_rate = rates.max().unwrap_or_default();
        if area.height < MIN_CHART_HEIGHT || max_rate == Rate::default() {
            return;
        }
        let [rate_area, delay_area] = area.layout(&Layout::horizontal([Constraint::Fill(1); 2]));

        let scale_rate = |rate: Rate| {
            Some(rate.as_bits_per_second() as f64 / max_rate.as_bits_per_second() as f64)
        };
        let series = [
            self.create_series("uplink estimate", Color::Yellow, |sample| {
                scale_rate(sample.uplink_estimate)
            }),
            self.create_series("sending", Color::Cyan, |sample| {
                scale_rate(sample.throughput)
            }),
        ];
        let axis = Axis::default()
            .bounds([0.0, 1.0])
            .labels(["0".to_owned(), format!("{max_rate:.1}")]);
        frame.render_widget(create_chart("Rate", &series, axis), rate_area);

        let scale_delay = |seconds: f64| seconds.log10().clamp(DELAY_BOUNDS[0], DELAY_BOUNDS[1]);
        let series = [
            self.create_series("bulk", Color::Magenta, |sample| {
                sample.bulk_delay.map(scale_delay)
            }),
            self.create_series("interactive", Color::Green, |sample| {
                sample.interactive_delay.map(scale_delay)
            }),
        ];
        let axis = Axis::default().bounds(DELAY_BOUNDS).labels(DELAY_LABELS);
        frame.render_widget(create_chart("p99 delay", &series, axis), delay_area);
    }

    fn create_series(
        &self,
        name: &'static str,
        color: Color,
        get_value: impl Fn(&Sample) -> Option<f64>,
    ) -> Series {
        let samples = self.samples.iter().enumerate();
        let points = samples
            .filter_map(|(age, sample)| Some((-(age as f64), get_value(sample)?)))
            .collect();
        Series {
            name,
            color,
            points,
        }
    }
}

/// The title doubles as the legend, which inside the chart would cover the data.
fn create_chart<'a>(title: &str, all_series: &'a [Series], y_axis: Axis<'a>) -> Chart<'a> {
    let mut legend = Line::from(format!(" {title}").bold());
    legend.extend(
        all_series
            .iter()
            .map(|series| format!(" • {}", series.name).fg(series.color)),
    );
    legend.push_span(" ");
    let datasets = all_series.iter().map(|series| {
        Dataset::default()
            .marker(Marker::Braille)
            .graph_type(GraphType::Line)
            .style(series.color)
            .data(&series.points)
    });
    let x_axis = Axis::default().bounds([-(MAX_SAMPLE_AGE as f64), 0.0]);
    let block = Block::bordered()
        .title(legend)
        .title_bottom(Line::from(format!(" last {MAX_SAMPLE_AGE} s ")).right_aligned());
    Chart::new(datasets.collect())
        .block(block)
        .x_axis(x_axis)
        .y_axis(y_axis)
}
