//! A daemon's log, on stderr.

use std::io::{self, IsTerminal, Write};

use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, Registry, fmt, reload};

#[derive(clap::Args, Clone)]
#[group(id = "logging")]
pub struct Options {
    /// What to log: a level, or a list such as `info,driftline_node::link=debug`
    #[arg(long, env = "RUST_LOG", default_value = "info", value_name = "FILTER", value_parser = filter)]
    log: String,
    /// How to log it
    #[arg(long, env = "DRIFTLINE_LOG_FORMAT", value_enum, default_value_t = Format::Text)]
    pub log_format: Format,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Text,
    /// An object a line
    Json,
}

pub struct Log(reload::Handle<EnvFilter, Registry>);

impl Options {
    pub fn start(&self) -> Log {
        let (filter, handle) = reload::Layer::new(EnvFilter::new(&self.log));
        let colour = io::stderr().is_terminal() && console::colors_enabled_stderr();
        let layer = fmt::layer().with_writer(|| OneLine);
        let layer = match self.log_format {
            Format::Text => layer.with_ansi(colour).boxed(),
            Format::Json => layer.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(filter).with(layer).init();
        Log(handle)
    }
}

impl Log {
    pub fn refilter(&self, options: &Options) {
        self.0.reload(EnvFilter::new(&options.log)).expect("the log lasts as long as the process");
    }
}

/// Takes each event in one write, and keeps it to one line. Events quote users and other nodes,
/// whose line breaks would let them forge further events.
struct OneLine;

impl Write for OneLine {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        io::stderr().write_all(one_line(event).as_bytes()).map(|()| event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn filter(text: &str) -> Result<String, String> {
    EnvFilter::try_new(text).map(|_| text.to_owned()).map_err(|error| error.to_string())
}

fn one_line(event: &[u8]) -> String {
    let is_a_break = |it: char| it.is_whitespace() && !matches!(it, ' ' | '\t');
    String::from_utf8_lossy(event).trim_end().replace(is_a_break, " ") + "\n"
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_kind_of_line_break_in_an_event_begins_another() {
        let event = "a\nb\rc\x0bd\u{85}e\u{2028}f\tg\n";
        assert_eq!(super::one_line(event.as_bytes()), "a b c d e f\tg\n");
    }
}
