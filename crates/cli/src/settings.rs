//! The configuration file. Flags override `DRIFTLINE_*` variables, which override the file.
//!
//! A key under `[node]` or `[arbiter]` is that command's long flag, so each setting is declared,
//! parsed and documented once, on its flag. The file only supplies the flags that are still missing.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, CommandFactory};
use toml::{Table, Value};

use crate::Cli;

/// The commands that have a section.
const SECTIONS: [&str; 2] = ["node", "arbiter"];
/// The flag that names the file.
const CONFIG: &str = "config";
/// A file may name this before its sections. One that names none has format 1.
const FORMAT: i64 = 1;

/// Lets a command take its flags from a file.
#[derive(clap::Args)]
pub struct FromFile {
    /// A TOML file whose keys are these flags; `driftline config check` checks it
    #[arg(long, env = "DRIFTLINE_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
}

/// A file in which every key is known and every value is valid.
pub struct File {
    pub sections: Vec<Section>,
}

pub struct Section {
    pub command: String,
    settings: Vec<Setting>,
}

struct Setting {
    flag: clap::Id,
    arguments: Vec<OsString>,
}

/// This process's arguments, and what its file adds to them. The file is read afresh each time.
pub fn arguments() -> Result<Vec<OsString>> {
    let mut arguments: Vec<_> = env::args_os().collect();
    // That is how make runs its SHELL.
    if crate::commands::is_for_a_shell(arguments.get(1..).unwrap_or_default()) {
        arguments.splice(1..1, ["sh".into(), "--".into()]);
    } else if arguments.get(1).is_some_and(|it| it == "sh")
        && let Some(at) = arguments.iter().position(|it| it == "-h")
        && arguments[at + 1..].len() > 1
        && Cli::command().try_get_matches_from(&arguments).is_err_and(|it| !it.use_stderr())
    {
        // Before a command, this is bash's option. To print our help would pass for the recipe's success.
        arguments.insert(at, "--".into());
    }
    // Every recipe and every warden comes this way, and should not pay for a second parse.
    if !arguments.iter().any(|word| SECTIONS.iter().any(|it| word == it)) {
        return Ok(arguments);
    }
    // What is wrong with the arguments themselves is left for the real parse to say.
    let matches = Cli::command().ignore_errors(true).try_get_matches_from(&arguments).ok();
    if let Some((command, given)) = matches.as_ref().and_then(ArgMatches::subcommand)
        && let Ok(Some(path)) = given.try_get_one::<PathBuf>(CONFIG)
    {
        let file = File::read(path)?;
        let section = file.sections.iter().find(|section| section.command == command);
        let section = section.with_context(|| format!("{} has no [{command}]", path.display()))?;
        let missing = section.settings.iter().filter(|setting| {
            given
                .value_source(setting.flag.as_str())
                .is_none_or(|it| it == ValueSource::DefaultValue)
        });
        arguments.extend(missing.flat_map(|setting| setting.arguments.clone()));
    }
    Ok(arguments)
}

impl File {
    pub fn read(path: &Path) -> Result<Self> {
        let text =
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let home = std::path::absolute(path)?.with_file_name("");
        Self::parse(&text, &home).with_context(|| path.display().to_string())
    }

    fn parse(text: &str, home: &Path) -> Result<Self> {
        let mut cli = Cli::command();
        cli.build();
        let section = |(command, value): (String, Value)| {
            let flags = cli.find_subcommand(&command).filter(|_| SECTIONS.contains(&&*command));
            let (Some(flags), Value::Table(table)) = (flags, value) else {
                bail!("`{command}` is no section; every key goes under [node] or [arbiter]");
            };
            let settings = table.iter().map(|(key, value)| {
                Setting::parse(flags, key, value, home)
                    .with_context(|| format!("[{command}] {key}"))
            });
            Ok(Section { settings: settings.collect::<Result<_>>()?, command })
        };
        let mut table = text.parse::<Table>()?;
        match table.remove("format") {
            None | Some(Value::Integer(1..=FORMAT)) => {}
            Some(format) => bail!(
                "it has format {format}, and this release reads only format {FORMAT}; run the release \
                 for which it was written"
            ),
        }
        let sections = table.into_iter().map(section);
        Ok(Self { sections: sections.collect::<Result<_>>()? })
    }
}

impl Section {
    /// The command line that says the same.
    pub fn arguments(&self) -> Vec<OsString> {
        let flags = self.settings.iter().flat_map(|setting| setting.arguments.clone());
        ["driftline".into(), self.command.clone().into()].into_iter().chain(flags).collect()
    }
}

impl Setting {
    fn parse(command: &Command, key: &str, value: &Value, home: &Path) -> Result<Self> {
        let is_setting = |flag: &&Arg| flag.get_env().is_some() && flag.get_id() != CONFIG;
        let settings = || command.get_arguments().filter(is_setting);
        let Some(flag) = settings().find(|flag| flag.get_long() == Some(key)) else {
            let keys: Vec<_> = settings().filter_map(Arg::get_long).collect();
            bail!("there is no such key; the keys are {}", keys.join(", "));
        };
        let arguments = match value {
            Value::Boolean(on) if !flag.get_action().takes_values() => {
                on.then(|| format!("--{key}").into()).into_iter().collect()
            }
            _ if !flag.get_action().takes_values() => bail!("it must be true or false"),
            Value::Array(values) => {
                ensure!(matches!(flag.get_action(), clap::ArgAction::Append), "it takes one value");
                ensure!(!values.contains(&Value::from("")), "one of its entries is empty");
                let overrides_default = values.is_empty() && !flag.get_default_values().is_empty();
                values
                    .iter()
                    .map(|value| argument(flag, key, value, home))
                    .chain(overrides_default.then(|| Ok(format!("--{key}=").into())))
                    .collect::<Result<_>>()?
            }
            value => vec![argument(flag, key, value, home)?],
        };
        Ok(Self { flag: flag.get_id().clone(), arguments })
    }
}

fn argument(flag: &Arg, key: &str, value: &Value, home: &Path) -> Result<OsString> {
    let kind = flag.get_value_names().and_then(<[_]>::first).map_or("", |name| name.as_str());
    let text: OsString = match (value, kind) {
        (Value::String(path), "FILE" | "DIR") if path.is_empty() => bail!("it is empty"),
        (Value::String(path), "FILE" | "DIR") if path.starts_with('~') => {
            bail!("only a shell expands `~`; give the whole path")
        }
        // A service has no working directory to speak of.
        (Value::String(path), "FILE" | "DIR") => home.join(path).into(),
        (Value::Integer(_), "SIZE") => bail!("a size needs a unit, as in \"64MiB\""),
        (Value::String(text), _) => text.into(),
        (Value::Integer(_) | Value::Float(_) | Value::Boolean(_), _) => value.to_string().into(),
        _ => bail!("it cannot be a {}", value.type_str()),
    };
    let alone = Arg::new("value")
        .value_parser(flag.get_value_parser().clone())
        .value_delimiter(flag.get_value_delimiter());
    Command::new("")
        .arg(alone)
        .try_get_matches_from(["".as_ref(), "--".as_ref(), &*text])
        .map_err(|error| anyhow!(gist(&error).replace(" for '[value]'", "")))?;
    let mut argument = OsString::from(format!("--{key}="));
    argument.push(text);
    Ok(argument)
}

/// What clap found wrong, on one line and without its advice on usage.
pub fn gist(error: &clap::Error) -> String {
    let text = error.to_string();
    let first = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
    first.split_whitespace().collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_mistake_is_named_with_its_key() {
        for (text, said) in [
            ("name = 'a'", "`name` is no section"),
            ("[ps]", "`ps` is no section"),
            ("[node]\nnmae = 'a'", "[node] nmae: there is no such key; the keys are name, "),
            ("[node]\nconfig = 'a'", "[node] config: there is no such key"),
            ("[node]\nbudget = 64", "[node] budget: a size needs a unit"),
            ("[node]\nshared-budget = '64'", "a size needs a unit"),
            ("[node]\nshared-budget = 1.5", "a size needs a unit"),
            ("[node]\nlisten = 'alpha'", "[node] listen: invalid value 'alpha': invalid socket"),
            ("[node]\nname = ['a', 'b']", "[node] name: it takes one value"),
            ("[arbiter]\nmembers = ['10.0.0.1:1', 'x']", "[arbiter] members: invalid value 'x'"),
            ("[node]\nsame-paths = ['/usr', '']", "[node] same-paths: one of its entries is empty"),
            ("[node]\nstate-dir = ''", "[node] state-dir: it is empty"),
            ("[node]\nstate-dir = '~/state'", "only a shell expands `~`"),
            ("[node", "line 1"),
        ] {
            let error = format!("{:#}", File::parse(text, Path::new("/")).err().expect(text));
            assert!(error.contains(said), "{error}");
        }
    }

    #[test]
    fn paths_start_from_the_file() {
        let file =
            File::parse("[node]\ncert = 'a.pem'\nkey = '/b.key'", Path::new("/etc/d")).unwrap();
        assert_eq!(file.sections[0].arguments()[2..], ["--cert=/etc/d/a.pem", "--key=/b.key"]);
    }

    #[test]
    fn every_flag_of_a_daemon_is_a_setting() {
        let cli = Cli::command();
        for flag in SECTIONS.iter().flat_map(|it| cli.find_subcommand(it).unwrap().get_arguments())
        {
            assert!(flag.is_hide_set() || flag.get_env().is_some(), "{flag:?} needs a variable");
        }
    }
}
