//! `finchway top`: the summary of `status`, refreshed every second, with charts of its history.

use std::{
    collections::VecDeque,
    io::{self, IsTerminal},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Instant,
};

use anyhow::{Result, ensure};
use ratatui::{
    DefaultTerminal, Frame,
    crossterm::event::{self, KeyCode, KeyEvent, KeyModifiers},
    layout::{Constraint, Layout},
    style::Stylize,
    text::{Line, Span},
    widgets::{Block, Padding, Paragraph},
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM},
    flag,
    low_level::emulate_default_handler,
};

use super::{
    SAMPLE_INTERVAL, StatusReport,
    chart::ChartHistory,
    interval::Interval,
    socket::fetch_report,
    summary::{self, LABEL_WIDTH, Row},
};

/// The summary spans this many sample intervals, because one holds too few cells for a p99.
const SUMMARY_INTERVAL_COUNT: usize = 5;

pub fn run_top(data_directory: &Path) -> Result<()> {
    let mut screen = Screen::new(fetch_report(data_directory)?);
    ensure!(
        io::stdout().is_terminal(),
        "standard output is not a terminal; use `finchway status` instead"
    );
    let is_terminated = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        // A second signal also ends a process that is blocked in a write.
        flag::register_conditional_default(signal, is_terminated.clone())?;
        flag::register(signal, is_terminated.clone())?;
    }
    thread::Builder::new().spawn(exit_on_hangup)?;
    let result = screen.run_event_loop(&mut ratatui::try_init()?, data_directory, &is_terminated);
    ratatui::restore();
    result
}

/// A process of another session gets no SIGHUP, and `event::poll` loops forever at end of file.
fn exit_on_hangup() -> io::Result<()> {
    let stdout = io::stdout();
    let descriptors = &mut [PollFd::new(&stdout, PollFlags::HUP)];
    let timeout = Timespec::try_from(SAMPLE_INTERVAL).ok();
    while poll(descriptors, timeout.as_ref()) != Ok(1) {}
    emulate_default_handler(SIGHUP)
}

struct Screen {
    /// The most recent reports, oldest first. Never empty.
    reports: VecDeque<StatusReport>,
    history: ChartHistory,
    /// Set while the daemon does not answer, for example during its restart.
    fetch_error: Option<anyhow::Error>,
}

impl Screen {
    fn new(report: StatusReport) -> Self {
        Self {
            reports: [report].into(),
            history: ChartHistory::default(),
            fetch_error: None,
        }
    }

    fn run_event_loop(
        &mut self,
        terminal: &mut DefaultTerminal,
        data_directory: &Path,
        is_terminated: &AtomicBool,
    ) -> Result<()> {
        let mut sample_time = Instant::now();
        while !is_terminated.load(Ordering::Relaxed) {
            terminal.draw(|frame| self.draw_frame(frame))?;
            if !event::poll(SAMPLE_INTERVAL.saturating_sub(sample_time.elapsed()))? {
                sample_time = Instant::now();
                self.fetch_error = fetch_report(data_directory)
                    .map(|report| self.add_report(report))
                    .err();
            } else if event::read()?.as_key_press_event().is_some_and(is_quit_key) {
                break;
            }
        }
        Ok(())
    }

    fn get_latest_report(&self) -> &StatusReport {
        &self.reports[self.reports.len() - 1]
    }

    fn add_report(&mut self, report: StatusReport) {
        let interval = Interval::between(self.get_latest_report(), &report);
        self.history.add_sample(&report.metrics, &interval);
        if self.reports.len() > SUMMARY_INTERVAL_COUNT {
            self.reports.pop_front();
        }
        self.reports.push_back(report);
    }

    fn draw_frame(&self, frame: &mut Frame) {
        let report = self.get_latest_report();
        let rows = summary::list_rows(report, &Interval::between(&self.reports[0], report));
        let circuit_lines = summary::list_circuit_lines(report);
        let [summary_area, chart_area, circuit_area] = frame.area().layout(&Layout::vertical([
            Constraint::Length(rows.len() as u16 + 2),
            Constraint::Fill(1),
            Constraint::Max(
                circuit_lines
                    .len()
                    .min(usize::from(frame.area().height) / 3) as u16,
            ),
        ]));

        let title = match &self.fetch_error {
            Some(error) => format!(" {error} ").red(),
            None => format!(" {} ", summary::format_title(report)).bold(),
        };
        let block = Block::bordered()
            .padding(Padding::horizontal(1))
            .title(title)
            .title_bottom(Line::from(" q: quit ").right_aligned());
        let lines: Vec<_> = rows
            .into_iter()
            .map(|row| format_row(row, block.inner(summary_area).width))
            .collect();
        frame.render_widget(Paragraph::new(lines).block(block), summary_area);
        self.history.draw_charts(frame, chart_area);
        frame.render_widget(Paragraph::new(circuit_lines.join("\n")), circuit_area);
    }
}

/// Gives up the alignment before it truncates a long text, such as the identity in 80 columns.
fn format_row(row: Row, width: u16) -> Line<'static> {
    let label_width = usize::from(width)
        .saturating_sub(row.text.len())
        .clamp(row.label.len() + 1, LABEL_WIDTH);
    let text = Span::from(row.text);
    format!("{:label_width$}", row.label).bold() + if row.is_warning { text.red() } else { text }
}

fn is_quit_key(key: KeyEvent) -> bool {
    matches!(
        (key.code, key.modifiers),
        (KeyCode::Char('q') | KeyCode::Esc, _) | (KeyCode::Char('c'), KeyModifiers::CONTROL)
    )
}
