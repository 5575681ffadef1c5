//! A thread that runs one future, so that this crate's callers need no runtime.

use std::thread::{self, JoinHandle};

use tokio::runtime::{Builder, Runtime};

use crate::Error;

/// Ahead of nodes' heartbeats too, which on a full machine would otherwise crowd the arbiter out.
pub const NICENESS: i32 = -20;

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
    builder.worker_threads(3).thread_name("arbiter").on_thread_start(raise_priority);
    builder.enable_all().build().map_err(Error::Thread)
}

/// Renewals cost little, but on a full machine they would wait past their deadlines. Every node would
/// then dial again and again, and the arbiter would do nothing but greet callers who have left.
/// It takes `CAP_SYS_NICE` or a suitable `RLIMIT_NICE`.
fn raise_priority() {
    if let Err(error) = rustix::process::setpriority_process(None, NICENESS) {
        tracing::debug!("the arbiter's threads keep the daemon's own priority: {error}");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn clients_and_servers_run_ahead_of_ordinary_work() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let (sender, receiver) = channel();
        let report = async move { sender.send(niceness()).unwrap() };
        let _client = Background::spawn("test", client_runtime().unwrap(), report).unwrap();
        let server = server_runtime().unwrap();
        let of_server = server.block_on(server.spawn(async move { niceness() })).unwrap();
        assert_eq!([receiver.recv().unwrap(), of_server], [NICENESS; 2], "it needs CAP_SYS_NICE");
    }
}
