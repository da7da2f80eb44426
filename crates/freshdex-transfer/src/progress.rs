//! Progress on standard error. Nothing is drawn unless that is a terminal.

use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};

/// Returns a bar that counts to `length` and disappears when it is dropped.
pub fn create_progress_bar(label: &'static str, length: u64) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{prefix} [{wide_bar}] {percent:>3}%  {msg}  {eta} left");
    let style = style.expect("the template is valid").progress_chars("=> ");
    ProgressBar::new(length)
        .with_style(style)
        .with_prefix(label)
        .with_finish(ProgressFinish::AndClear)
}

/// Describes `row_count` rows and their rate since `bar` was created.
pub fn format_row_rate(bar: &ProgressBar, row_count: u64) -> String {
    let seconds = bar.elapsed().as_secs_f64();
    let rate = HumanCount((row_count as f64 / seconds) as u64);
    format!(
        "{} rows in {seconds:.1} s ({rate} rows/s)",
        HumanCount(row_count)
    )
}
