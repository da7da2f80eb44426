//! The report as text.

use comfy_table::{CellAlignment, Table, presets};

use super::breakdown::Breakdown;
use super::histogram::Percentiles;
use super::measurement::ByName;
use super::summary::{Period, ServerSummary, Summary, WRITE_CLASS, is_search_class};

const GIB: f64 = (1 << 30) as f64;

/// Formats `summary` for a terminal.
pub fn format_summary(summary: &Summary) -> String {
    let Summary {
        settings,
        total,
        checks,
        ..
    } = summary;
    let mut lines = vec![format!(
        "{}, profile {}, {} rows, {} s: {:.0} writes/s + {:.0} searches/s",
        settings.system,
        settings.profile,
        settings.rows,
        settings.duration_seconds,
        total.writes_per_second,
        total.searches_per_second
    )];
    if summary.reported_process_count < settings.process_count as usize {
        let reported = summary.reported_process_count;
        let all = settings.process_count;
        lines.push(format!(
            "partial: {reported} of {all} processes; --merge their JSON reports for the totals"
        ));
    }
    lines.push(format!("\n{}\n", format_classes(total)));
    if summary.windows.len() > 1 {
        lines.push(format!(
            "p50 / p99 / max ms per window\n{}\n",
            format_windows(summary)
        ));
    }
    if let Some(server) = &total.server {
        lines.extend(format_breakdown(&server.breakdown));
    }

    let mut fields = Vec::new();
    if !total.recall.is_empty() {
        let recalls = format_by_name(&total.recall, |entry| {
            format!("{:.3} (n={})", entry.recall, entry.sample_size)
        });
        fields.push(("recall@10", recalls));
    }
    fields.extend(total.server.iter().flat_map(format_server));
    if let Some(trend) = &summary.backlog_trend {
        let means: Vec<_> = trend.iter().map(|mean| format!("{mean:.0}")).collect();
        fields.push((
            "backlog",
            format!(
                "{} entries (mean of each third of the run)",
                means.join(", ")
            ),
        ));
    }
    let scheduling_error = format_percentiles(summary.scheduling_error, 3);
    let busy_cores = summary.generator_busy_cores;
    fields.push((
        "generator",
        format!("{busy_cores:.2} cores; scheduling error p50 / p99 / max {scheduling_error} ms"),
    ));
    let checked_answers = format_by_name(&checks.checked_answers, u64::to_string);
    fields.push((
        "checked",
        format!("{checked_answers}; {} hits", checks.checked_hits),
    ));
    fields.push(("wrong answers", checks.wrong_answers.to_string()));
    fields.extend(
        checks
            .wrong_answer_examples
            .iterate_messages()
            .map(|example| ("wrong answer", example.clone())),
    );
    fields.extend(
        checks
            .rejection_examples
            .iterate_messages()
            .map(|example| ("rejected", example.clone())),
    );
    fields.extend(
        checks
            .failure_examples
            .iterate_messages()
            .map(|example| ("failure", example.clone())),
    );
    fields.push((
        "service levels",
        if summary.meets_service_levels {
            "met"
        } else {
            "NOT MET"
        }
        .to_owned(),
    ));
    fields.extend(
        summary
            .violations
            .iter()
            .map(|violation| ("", violation.clone())),
    );
    lines.extend(
        fields
            .iter()
            .map(|(label, text)| format!("{label:<16}{text}")),
    );
    lines.join("\n")
}

/// Returns the classes of `period`: writes, then searches, then the checker's own queries.
fn list_classes(period: &Period) -> Vec<&str> {
    let mut names: Vec<_> = period.classes.keys().map(AsRef::as_ref).collect();
    names.sort_by_key(|&name| (name != WRITE_CLASS, !is_search_class(name)));
    names
}

fn format_classes(total: &Period) -> String {
    let header = [
        "class",
        "offered/s",
        "done/s",
        "p50 ms",
        "p99 ms",
        "max ms",
        "404",
        "refused",
        "failed",
    ];
    let rows = list_classes(total).into_iter().map(|name| {
        let class = &total.classes[name];
        let rates =
            [class.offered_per_second, class.completed_per_second].map(|rate| format!("{rate:.0}"));
        let latencies = [
            class.latency.p50_ms,
            class.latency.p99_ms,
            class.latency.max_ms,
        ]
        .map(|ms| format!("{ms:.2}"));
        let counts = [class.missing, class.refused, class.failed].map(|count| count.to_string());
        [&[name.to_owned()][..], &rates, &latencies, &counts].concat()
    });
    format_table(header.to_vec(), rows)
}

fn format_windows(summary: &Summary) -> String {
    let mut names = list_classes(&summary.total);
    names.retain(|&name| name == WRITE_CLASS || is_search_class(name));
    let rows = summary.windows.iter().map(|window| {
        let mut row = vec![format!("{}-{}", window.start_second, window.end_second)];
        row.push(format!("{:.0}", window.writes_per_second));
        let classes = names.iter().map(|&name| window.classes.get(name));
        row.extend(classes.map(|class| {
            class.map_or_else(String::new, |class| format_percentiles(class.latency, 1))
        }));
        row
    });
    format_table([&["seconds", "writes/s"][..], &names].concat(), rows)
}

fn format_breakdown(breakdown: &Breakdown) -> impl Iterator<Item = String> {
    let flows = format_rows(
        &["flow", "MB/s", "bytes/write", "messages/s"],
        &breakdown.flows,
        |flow| {
            vec![
                (Some(flow.bytes_per_second / 1e6), 2),
                (flow.bytes_per_write, 1),
                (flow.messages_per_second, 0),
            ]
        },
    );
    let threads = format_rows(
        &["threads", "cores", "µs/write"],
        &breakdown.threads,
        |threads| {
            vec![
                (Some(threads.busy_cores), 3),
                (threads.cpu_micros_per_write, 2),
            ]
        },
    );
    let stages = format_rows(
        &["stage", "requests/s", "mean ms"],
        &breakdown.stages,
        |stage| vec![(Some(stage.requests_per_second), 0), (stage.mean_ms, 3)],
    );
    [flows, threads, stages].into_iter().flatten()
}

/// Formats a table unless it is empty. `list_numbers` returns each number of a row with its precision.
fn format_rows<T>(
    header: &[&str],
    rows: &ByName<T>,
    list_numbers: impl Fn(&T) -> Vec<(Option<f64>, usize)>,
) -> Option<String> {
    let cells = rows.iter().map(|(name, row)| {
        let numbers = list_numbers(row).into_iter();
        let numbers = numbers.map(|(value, precision)| format_number(value, precision));
        [name.to_string()].into_iter().chain(numbers).collect()
    });
    (!rows.is_empty()).then(|| format_table(header.to_vec(), cells) + "\n")
}

fn format_number(value: Option<f64>, precision: usize) -> String {
    value.map_or("n/a".to_owned(), |value| format!("{value:.precision$}"))
}

fn format_server(server: &ServerSummary) -> [(&'static str, String); 6] {
    let get_counter = |name: &str| server.counters.get(name).copied().unwrap_or(0);
    let [flushes, merges, base_merges] = ["flushes", "merges", "base_merges"].map(get_counter);
    let [per_core, per_write, amplification, lag] = [
        (server.writes_per_core_second, 0),
        (server.cpu_micros_per_write, 2),
        (server.write_amplification, 2),
        (server.max_merge_lag_seconds, 1),
    ]
    .map(|(value, precision)| format_number(value, precision));
    let [resident, anonymous] =
        [server.max_resident_bytes, server.max_anonymous_bytes].map(|bytes| bytes as f64 / GIB);
    let ServerSummary {
        busy_cores,
        puts_per_second: puts,
        gets_per_second: gets,
        ..
    } = server;
    [
        (
            "node CPU",
            format!("{busy_cores:.2} cores; {per_core} writes/s per busy core"),
        ),
        (
            "CPU per write",
            format!(
                "{per_write} µs (all CPU except shard query time, so with the searches' HTTP cost)"
            ),
        ),
        (
            "CPU per query",
            format_by_name(&server.cpu_micros_per_query, |micros| {
                format!("{micros:.0} µs")
            }),
        ),
        (
            "object store",
            format!(
                "{puts:.0} PUT/s, {gets:.0} GET/s; bytes written per byte ingested: {amplification}"
            ),
        ),
        (
            "memory",
            format!("largest node {resident:.2} GiB resident, {anonymous:.2} GiB anonymous"),
        ),
        (
            "merging",
            format!(
                "{flushes} flushes, {merges} merges, {base_merges} base merges; lag up to {lag} s"
            ),
        ),
    ]
}

fn format_percentiles(
    Percentiles {
        p50_ms,
        p99_ms,
        max_ms,
    }: Percentiles,
    precision: usize,
) -> String {
    format!("{p50_ms:.precision$} / {p99_ms:.precision$} / {max_ms:.precision$}")
}

fn format_by_name<T>(values: &ByName<T>, format_value: impl Fn(&T) -> String) -> String {
    values
        .iter()
        .map(|(name, value)| format!("{name} {}", format_value(value)))
        .collect::<Vec<_>>()
        .join(", ")
}

fn format_table(header: Vec<&str>, rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table
        .load_preset(presets::NOTHING)
        .set_header(header)
        .add_rows(rows);
    table
        .column_iter_mut()
        .skip(1)
        .for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table.trim_fmt()
}
