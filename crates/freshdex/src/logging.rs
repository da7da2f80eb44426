//! Logs go to standard error, so that standard output carries only a command's result.

use std::io::IsTerminal;

use anyhow::Context;
use tracing_subscriber::EnvFilter;

/// `s3s` logs every 404 and 412 as an error, and at debug level whole requests with their signatures.
const LIBRARY_DIRECTIVES: &str = "s3s=off,object_store=warn";

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    /// One readable line per event
    Text,
    /// One JSON object per line
    Json,
}

/// The logging flags of every command.
#[derive(clap::Args)]
#[command(next_help_heading = "Logging", about = None, long_about = None)]
pub struct LogArgs {
    /// Format of the log on standard error
    #[arg(
        long,
        global = true,
        env = "FRESHDEX_LOG_FORMAT",
        value_name = "FORMAT",
        default_value = "text"
    )]
    log_format: LogFormat,

    /// Log level or filter, such as debug or info,freshdex_wal=debug [default: info; warn for the processes that dev
    /// and demo start]
    #[arg(long, global = true, env = "FRESHDEX_LOG_LEVEL", value_name = "FILTER")]
    log_level: Option<String>,
}

impl LogArgs {
    /// Returns the logging flags for a child process.
    pub fn format_child_flags(&self) -> [&str; 4] {
        let format = match self.log_format {
            LogFormat::Text => "text",
            LogFormat::Json => "json",
        };
        [
            "--log-format",
            format,
            "--log-level",
            self.log_level.as_deref().unwrap_or("warn"),
        ]
    }
}

pub fn initialize_logging(args: &LogArgs) -> anyhow::Result<()> {
    let level = args.log_level.as_deref().unwrap_or("info");
    let filter = EnvFilter::try_new(format!("{LIBRARY_DIRECTIVES},{level}"))
        .with_context(|| format!("--log-level {level:?} is not a valid filter"))?;
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| crate::log_queue::LogWriter)
        // Reporting a failed write on standard error would panic, and a full disk would abort the node.
        .log_internal_errors(false);
    match args.log_format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}
