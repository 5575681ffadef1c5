//! The clients of a node that is paused wait with it, and the command must not.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};

/// It is dropped on a thread of its own, since a close waits for as long as its node is paused.
pub(super) struct Unawaited<T: Send + 'static>(Option<T>);

impl<T: Send> Unawaited<T> {
    pub fn new(value: T) -> Self {
        Self(Some(value))
    }

    pub fn get(&self) -> &T {
        self.0.as_ref().expect("only its end takes the value")
    }

    pub fn into_inner(mut self) -> T {
        self.0.take().expect("only its end takes the value")
    }
}

impl<T: Send> Drop for Unawaited<T> {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|value| _ = thread::spawn(move || drop(value)));
    }
}

/// Work that takes longer goes on by itself, and its result is dropped.
pub(super) fn within<T: Send + 'static>(
    timeout: Duration,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (done, result) = mpsc::channel();
    thread::spawn(move || done.send(work()).ok());
    result.recv_timeout(timeout).context("its node gives no answer")?
}
