//! The result of a run: its raw record, the figures derived from it, and their text and JSON forms.

mod breakdown;
mod histogram;
pub mod measurement;
pub mod summary;
mod table;

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::args::BenchArgs;
pub use histogram::LatencyHistogram;
use measurement::{FORMAT_VERSION, Measurement};
use summary::Summary;

/// Prints the report, and fails if it contains a wrong answer or a rejected request.
pub fn publish_report(args: &BenchArgs, measurement: &Measurement) -> Result<()> {
    #[derive(Serialize)]
    struct Report<'a> {
        #[serde(flatten)]
        summary: &'a Summary,
        measurement: &'a Measurement,
    }

    let summary = Summary::new(measurement);
    let json = serde_json::to_string(&Report {
        summary: &summary,
        measurement,
    })?;
    writeln!(
        std::io::stdout(),
        "{}",
        if args.json {
            json.clone()
        } else {
            table::format_summary(&summary)
        }
    )?;
    if let Some(path) = &args.json_file {
        std::fs::write(path, json)
            .with_context(|| format!("cannot write --json-file {}", path.display()))?;
    }
    let checks = &measurement.checks;
    let example = checks
        .wrong_answer_examples
        .iterate_messages()
        .next()
        .map_or("", String::as_str);
    ensure!(
        checks.wrong_answers == 0,
        "{} wrong answers, such as: {example}",
        checks.wrong_answers
    );
    let rejected_count = checks.rejected_requests;
    let example = checks.rejection_examples.iterate_messages().next();
    let example = example.map_or("", String::as_str);
    ensure!(
        rejected_count == 0,
        "the server rejected {rejected_count} requests as invalid, such as: {example}"
    );
    Ok(())
}

/// Reads and adds up the JSON reports of the processes of one run. Returns `None` if `paths` is empty.
pub fn merge_reports(paths: &[PathBuf]) -> Result<Option<Measurement>> {
    let mut merged: Option<Measurement> = None;
    for path in paths {
        let describe_error = || format!("cannot merge {}", path.display());
        let measurement = read_measurement(path).with_context(describe_error)?;
        match &mut merged {
            Some(merged) => merged
                .merge_process(measurement)
                .with_context(describe_error)?,
            None => merged = Some(measurement),
        }
    }
    Ok(merged)
}

fn read_measurement(path: &Path) -> Result<Measurement> {
    #[derive(Deserialize)]
    struct Report<T> {
        measurement: T,
    }
    #[derive(Deserialize)]
    struct Header {
        format_version: u32,
    }

    let json = std::fs::read(path)?;
    let version = serde_json::from_slice::<Report<Header>>(&json)?
        .measurement
        .format_version;
    ensure!(
        version == FORMAT_VERSION,
        "format_version {version} is not supported; expected {FORMAT_VERSION}"
    );
    Ok(serde_json::from_slice::<Report<Measurement>>(&json)?.measurement)
}
