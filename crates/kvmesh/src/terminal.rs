//! What all commands have in common: results, progress and confirmation.

use std::io::{ErrorKind, IsTerminal, Write};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Args;
use comfy_table::{Table, presets};
use serde::Serialize;

/// Quicker work prints no progress.
const FIRST_PROGRESS_DELAY: Duration = Duration::from_secs(2);
pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Results go to standard output. Previews, progress and warnings go to standard error.
#[derive(Args, Clone, Copy)]
pub struct Output {
    /// Print the result, or the error, as one line of JSON
    #[arg(long = "json", global = true)]
    pub is_json: bool,
}

impl Output {
    pub fn print_result(self, json: impl Serialize, text: &str) -> anyhow::Result<()> {
        if self.is_json {
            print_text(&(escape_control_characters(&serde_json::to_string(&json)?) + "\n"))
        } else {
            print_text(&format!("{text}\n"))
        }
    }
}

/// serde_json leaves U+007F to U+009F unescaped, and terminals can act on them.
fn escape_control_characters(json: &str) -> String {
    json.chars()
        .map(|character| match character.is_control() {
            true => format!(r"\u{:04x}", u32::from(character)),
            false => character.into(),
        })
        .collect()
}

/// Writes to standard output. A reader that has seen enough, such as `head`, is not an error.
pub fn print_text(text: &str) -> anyhow::Result<()> {
    let mut output = std::io::stdout().lock();
    match output.write_all(text.as_bytes()).and(output.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

#[derive(Args, Clone, Copy)]
pub struct Confirmation {
    /// Do not ask for confirmation
    #[arg(long = "yes")]
    pub is_given: bool,
}

impl Confirmation {
    /// Fails unless `--yes` was passed or the user answers `question` with yes.
    pub fn require_answer(self, question: &str) -> anyhow::Result<()> {
        if self.is_given {
            return Ok(());
        }
        ensure!(
            std::io::stdin().is_terminal(),
            "nothing was changed; pass --yes to confirm without a terminal: {question}"
        );
        eprint!("{question} [y/N] ");
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        ensure!(
            matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"),
            "nothing was changed"
        );
        Ok(())
    }
}

/// Runs `operation`, and prints `message` with the elapsed time for as long as it blocks.
pub fn run_with_progress<T>(message: &str, operation: impl FnOnce() -> T) -> T {
    run_with_progress_details(message, || None, operation)
}

/// Like [`run_with_progress`], and appends the result of `fetch_details` to each line.
pub fn run_with_progress_details<T>(
    message: &str,
    mut fetch_details: impl FnMut() -> Option<String> + Send,
    operation: impl FnOnce() -> T,
) -> T {
    std::thread::scope(|scope| {
        let (_completion_sender, completion) = mpsc::channel::<()>();
        scope.spawn(move || {
            let start_time = Instant::now();
            let mut delay = FIRST_PROGRESS_DELAY;
            while completion.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
                let details = fetch_details().unwrap_or_default();
                eprintln!("{message} ({} s){details}", start_time.elapsed().as_secs());
                delay = PROGRESS_INTERVAL;
            }
        });
        operation()
    })
}

/// Replaces control characters, so that text from another box cannot control the terminal.
pub fn sanitize_text(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

/// Sanitizes a line of a template, in which a tab is ordinary whitespace.
pub fn sanitize_line(line: &str) -> String {
    sanitize_text(&line.replace('\t', " "))
}

/// Aligns the cells of `rows` in columns, and sanitizes them.
pub fn format_table(rows: &[impl AsRef<[String]>]) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    for row in rows {
        table.add_row(
            row.as_ref()
                .iter()
                .map(|cell| sanitize_text(cell))
                .collect::<Vec<_>>(),
        );
    }
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// Pairs of a heading and a value.
#[derive(Default)]
pub struct Rows(Vec<[String; 2]>);

impl Rows {
    pub fn push(&mut self, heading: &str, value: impl Into<String>) {
        self.0.push([heading.to_owned(), value.into()]);
    }

    pub fn format_text(&self) -> String {
        format_table(&self.0)
    }
}

pub fn format_bytes(bytes: u64) -> String {
    match bytes {
        ..1_000_000_000 => format!("{:.1} MB", bytes as f64 / 1e6),
        _ => format!("{:.1} GB", bytes as f64 / 1e9),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_is_aligned_and_contains_no_escape_sequence() {
        let rows = [["é", "\x1b[2J"], ["long", "b"]].map(|row| row.map(String::from));
        assert_eq!(format_table(&rows), "é     \u{fffd}[2J\nlong  b");
    }

    #[test]
    fn table_aligns_wide_characters_and_keeps_empty_and_absent_cells() {
        let rows = [vec!["三楼", "a", "b"], vec!["1A", "", "c"], vec!["2B"]]
            .map(|row| row.into_iter().map(String::from).collect::<Vec<_>>());
        assert_eq!(format_table(&rows), "三楼  a  b\n1A       c\n2B");
        assert_eq!(format_table(&rows[..0]), "");
    }
}
