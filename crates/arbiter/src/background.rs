//! A thread that runs one future, so that this crate's callers need no runtime.

use std::fs;
use std::thread::{self, JoinHandle};

use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Runtime};

use crate::Error;

/// Ahead of nodes' heartbeats too, which on a full machine would otherwise crowd the arbiter out.
pub const NICENESS: i32 = -20;
/// The name of every thread that serves callers.
pub const SERVER_THREAD: &str = "arbiter";

/// Dropping it waits for the future to end, so its owner must first tell the future to.
pub struct Background(Option<JoinHandle<()>>);

impl Background {
    pub fn spawn<F>(name: &str, runtime: Runtime, future: F) -> Result<Self, Error>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let thread = thread::Builder::new().name(name.to_owned());
        let run = move || {
            raise_priority();
            runtime.block_on(future)
        };
        let thread = thread.spawn(run).map_err(Error::Thread)?;
        Ok(Self(Some(thread)))
    }

    pub fn join(mut self) {
        if let Some(Err(panic)) = self.0.take().map(JoinHandle::join) {
            std::panic::resume_unwind(panic);
        }
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Some(thread) = self.0.take() {
            // A panic has been printed already, and a second one here would abort.
            let _ = thread.join();
        }
    }
}

pub fn client_runtime() -> Result<Runtime, Error> {
    Builder::new_current_thread().enable_all().build().map_err(Error::Thread)
}

/// A few workers, so that a crowd of handshakes does not hold up a verdict.
pub fn server_runtime() -> Result<Runtime, Error> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(3).thread_name(SERVER_THREAD).on_thread_start(raise_priority);
    builder.enable_all().build().map_err(Error::Thread)
}

/// Gives the server's threads their raised priority, or that of the process's first thread.
pub fn set_server_priority(is_raised: bool) {
    let usual = getpriority_process(Some(getpid())).unwrap_or(0);
    for thread in server_threads() {
        setpriority_process(Some(thread), if is_raised { NICENESS } else { usual }).ok();
    }
}

fn server_threads() -> impl Iterator<Item = Pid> {
    fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(|task| {
        let name = fs::read_to_string(task.path().join("comm")).ok()?;
        let thread = Pid::from_raw(task.file_name().to_str()?.parse().ok()?)?;
        (name.trim_end() == SERVER_THREAD && thread != getpid()).then_some(thread)
    })
}

/// Renewals cost little, but on a full machine they would wait past their deadlines. Every node would
/// then dial again and again, and the arbiter would do nothing but greet callers who have left.
/// It takes `CAP_SYS_NICE` or a suitable `RLIMIT_NICE`.
pub fn raise_priority() {
    if let Err(error) = setpriority_process(None, NICENESS) {
        tracing::debug!("the arbiter's threads keep the daemon's own priority: {error}");
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;
    use std::sync::Mutex;
    use std::sync::mpsc::channel;
    use std::time::{Duration, Instant};

    use driftline_pki::Authority;

    use super::*;
    use crate::{CERTIFICATE_NAME, Embedded};

    /// A flood changes the priority of every server in the process.
    static SERVERS: Mutex<()> = Mutex::new(());

    #[test]
    fn clients_and_servers_run_ahead_of_ordinary_work() {
        let _alone = SERVERS.lock();
        let niceness = || getpriority_process(None).unwrap();
        let (sender, receiver) = channel();
        let report = async move { sender.send(niceness()).unwrap() };
        let _client = Background::spawn("test", client_runtime().unwrap(), report).unwrap();
        let server = server_runtime().unwrap();
        let of_server = server.block_on(server.spawn(async move { niceness() })).unwrap();
        assert_eq!([receiver.recv().unwrap(), of_server], [NICENESS; 2], "it needs CAP_SYS_NICE");
    }

    #[test]
    fn a_flood_of_callers_is_served_at_no_raised_priority() {
        let _alone = SERVERS.lock();
        let credentials = Authority::generate().unwrap().issue(CERTIFICATE_NAME, &[]).unwrap();
        let arbiter = Embedded::start(([127, 0, 0, 1], 0).into(), &credentials).unwrap();
        let until_raised = |count: usize, work: &dyn Fn()| {
            let is_raised = |&it: &Pid| getpriority_process(Some(it)) == Ok(NICENESS);
            let began = Instant::now();
            while server_threads().filter(is_raised).count().min(4) != count {
                assert!(began.elapsed().as_secs() < 60, "there were never {count} raised threads");
                work();
            }
        };
        let nap = || thread::sleep(Duration::from_millis(10));
        let call = |_| {
            let caller = TcpStream::connect(arbiter.address()).unwrap();
            // A reset leaves no port in use.
            rustix::net::sockopt::set_socket_linger(&caller, Some(Duration::ZERO)).unwrap();
        };
        // On a busy machine, the calls would otherwise come too slowly to be a flood.
        setpriority_process(None, NICENESS).expect("this test needs CAP_SYS_NICE");
        until_raised(4, &nap);
        until_raised(0, &|| (0..100).for_each(call));
        until_raised(4, &nap);
    }
}
