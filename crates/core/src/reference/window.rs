//! How much of what a writer has sent may be unread.
//!
//! A window is too small if its writer is held back and its reader then runs dry, be that for a long round trip or
//! because the two take turns on a core. Only then does it grow. So a reader that is slower than its writer leaves it
//! as it is, and no clock is needed.

use std::mem::take;

use crate::budget::Account;
use crate::context::Context;

#[derive(Debug, Default)]
pub(super) struct Window {
    /// On top of the usual size.
    extra_bytes: u64,
    /// What has been read since the reader last ran dry.
    read_bytes: u64,
    /// Half of the window has been unread since then. A writer that must not block stops there.
    was_limiting: bool,
    /// It has been too small since the last sweep.
    was_needed: bool,
}

impl Window {
    pub fn bytes(&self, cx: &Context, account: Account) -> u64 {
        match self.extra_bytes {
            0 => cx.limits.window_bytes,
            extra => cx.limits.window_bytes + extra.min(cx.budget.spare_bytes(account)),
        }
    }

    /// Of the `unread` bytes that were sent, a receipt has `freed` some. `is_dry` if no saved ones are left.
    pub fn on_receipt(&mut self, cx: &Context, unread: u64, freed: u64, is_dry: bool) {
        let (usual, most) = (cx.limits.window_bytes, cx.limits.grown_window_bytes());
        let bytes = usual + self.extra_bytes;
        self.was_limiting |= unread >= bytes / 2;
        self.read_bytes += freed;
        if is_dry && freed > 0 {
            // A reader's buffers take a little at once though it sleeps, so growth is paid for by bytes read.
            let earned = take(&mut self.read_bytes).min(2 * bytes) / 4;
            if take(&mut self.was_limiting) {
                (self.extra_bytes, self.was_needed) = ((bytes + earned).min(most) - usual, true);
            }
        }
    }

    pub fn is_usual(&self) -> bool {
        self.extra_bytes == 0 && !self.was_needed
    }

    pub fn sweep(&mut self) {
        if !take(&mut self.was_needed) {
            self.extra_bytes /= 4;
        }
    }
}
