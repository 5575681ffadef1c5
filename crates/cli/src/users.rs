//! The flags that say who may use a node and how much, and users as people name them.

use bytesize::ByteSize;
use driftline_node::users::{Quota, Users, Who};
use nix::unistd::{Group, User};

const MEMORY_BYTES_MIN: u64 = driftline_node::Config::BUDGET_BYTES_MIN;

#[derive(clap::Args)]
#[group(id = "user-options")]
#[command(next_help_heading = "Users (WHO is `everyone`, a user or an @group, by name or number)")]
pub struct Options {
    /// Who may use the node besides its administrators [default: nobody]
    // It opens the node to ordinary users; nothing was measured. Off, since a daemon that runs as
    // root should serve nobody whom its operator has not named. Set it on every node that runs
    // users' jobs. See `journal/users.md`.
    #[arg(long, env = "DRIFTLINE_USERS", value_delimiter = ',', value_name = "WHO,...", value_parser = who)]
    users: Vec<Who>,
    /// Who may manage the node and every process, besides root and the node's own user. They have no quotas
    // It lets operators and balancers work without being root; nothing was measured. Off, since
    // they can move and kill anybody's processes. Set it for the accounts that run the cluster. See
    // `journal/trust-between-users.md`.
    #[arg(long, env = "DRIFTLINE_ADMINS", value_delimiter = ',', value_name = "WHO,...", value_parser = who)]
    admins: Vec<Who>,
    /// The ends of streams that each user may hold on a node; a socket has two
    #[arg(long, env = "DRIFTLINE_QUOTA_STREAMS", default_value_t = Quota::DEFAULT.streams, value_name = "N")]
    quota_streams: usize,
    /// The processes that each user may have on a node
    #[arg(long, env = "DRIFTLINE_QUOTA_PROCESSES", default_value_t = Quota::DEFAULT.processes, value_name = "N")]
    quota_processes: usize,
    /// What a node holds for each user, in streams and in the images of moving processes
    #[arg(long, env = "DRIFTLINE_QUOTA_MEMORY", default_value_t = ByteSize(Quota::DEFAULT.memory_bytes), value_name = "SIZE", value_parser = memory)]
    quota_memory: ByteSize,
    /// The memory of each program that a node starts for a user, with its descendants [default: no limit]
    // It keeps one user's program from having another's killed for memory; that gain was not
    // measured. Off, since no one size suits all jobs, and a program that needs more fails. Set it
    // where users share machines and no scheduler limits their memory. See
    // `journal/bug-a-program-had-its-node-killed-for-memory.md`.
    #[arg(long, env = "DRIFTLINE_QUOTA_PROGRAM_MEMORY", value_name = "SIZE", value_parser = memory_limit)]
    quota_program_memory: Option<ByteSize>,
    /// What each such program may have in a temporary directory of its own, which is memory [default:
    /// --quota-program-memory, or else a quarter of the machine's]
    #[arg(long, env = "DRIFTLINE_QUOTA_TMP", value_name = "SIZE", value_parser = temporary)]
    quota_tmp: Option<ByteSize>,
    /// Such programs cannot fork once a user's have this many processes and threads between them
    #[arg(long, env = "DRIFTLINE_QUOTA_TASKS", default_value_t = Quota::DEFAULT.tasks, value_name = "N")]
    quota_tasks: u64,
}

impl Options {
    pub fn names_others(&self) -> bool {
        !(self.users.is_empty() && self.admins.is_empty())
    }

    pub fn users(self, allow_root: bool) -> Users {
        let quota = Quota {
            streams: self.quota_streams,
            processes: self.quota_processes,
            memory_bytes: self.quota_memory.as_u64(),
            program_bytes: self.quota_program_memory.map(|size| size.as_u64()),
            temporary_bytes: self.quota_tmp.map(|size| size.as_u64()),
            tasks: self.quota_tasks,
        };
        Users { admitted: self.users, admins: self.admins, allow_root, quota }
    }

    /// For passing on to the nodes of a local cluster.
    pub fn flags(&self) -> Vec<String> {
        let mut flags = vec![
            format!("--quota-streams={}", self.quota_streams),
            format!("--quota-processes={}", self.quota_processes),
            format!("--quota-memory={}", self.quota_memory.as_u64()),
            format!("--quota-tasks={}", self.quota_tasks),
        ];
        let program = self.quota_program_memory;
        flags.extend(program.map(|size| format!("--quota-program-memory={}B", size.as_u64())));
        flags.extend(self.quota_tmp.map(|size| format!("--quota-tmp={}B", size.as_u64())));
        flags.extend(self.users.iter().map(|who| format!("--users={who}")));
        flags.extend(self.admins.iter().map(|who| format!("--admins={who}")));
        flags
    }
}

pub fn who(text: &str) -> Result<Who, String> {
    let by_name = || match text.strip_prefix('@') {
        Some(group) => Some(Who::Group(Group::from_name(group).ok()??.gid.as_raw())),
        None => Some(Who::User(User::from_name(text).ok()??.uid.as_raw())),
    };
    let unknown = || "this machine knows no such user or @group".to_owned();
    text.parse().ok().or_else(by_name).ok_or_else(unknown)
}

/// A bare number is in bytes. Nobody means that by a small one, and it would stop all work.
pub fn memory_limit(text: &str) -> Result<ByteSize, String> {
    match text.trim().parse::<f64>() {
        Ok(bare) if bare > 0.0 && bare < bytesize::MIB as f64 => {
            Err("a size needs a unit, as in \"64MiB\"".into())
        }
        _ => text.parse(),
    }
}

/// To a tmpfs, zero would mean no limit.
fn temporary(text: &str) -> Result<ByteSize, String> {
    let too_small = || "the least is 1MiB, since the node has files of its own there".to_owned();
    Some(memory_limit(text)?).filter(|it| it.as_u64() >= bytesize::MIB).ok_or_else(too_small)
}

fn memory(text: &str) -> Result<ByteSize, String> {
    let too_small = || format!("the largest writes need {}", ByteSize(MEMORY_BYTES_MIN));
    Some(text.parse()?).filter(|&ByteSize(bytes)| bytes >= MEMORY_BYTES_MIN).ok_or_else(too_small)
}
