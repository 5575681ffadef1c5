//! The library that is preloaded into a stage's programs. `stage/src/preload.rs` says why, and installs it.
//!
//! It is linked against no C library, and hides no other: each function calls the next one of its name.
//! A seccomp sandbox may kill its program for any system call that the program itself never makes. So
//! all that is known of earlier nodes is in memory, and so are the caller's ids.
//!
//! A thread can be cancelled inside any of these functions, so none may own a value that needs dropping.

#![no_std]

#[macro_use]
mod next;
#[cfg(target_arch = "x86_64")]
#[macro_use]
mod forward;

mod barriers;
mod clocks;
mod coalesce;
mod courier;
mod file_log;
#[macro_use]
mod files;
mod fitness;
mod guard;
mod layout;
mod python;
#[cfg(target_arch = "x86_64")]
mod semaphores;
mod sockets;
mod splice;
mod stat;
mod stdio;
mod symbols;
mod system;
mod tables;
mod text;
// Programs move only on this processor.
#[cfg(target_arch = "x86_64")]
mod timers;
mod trap;

use core::ffi::c_char;

/// Other libraries may call this one before it has run.
#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = {
    extern "C" fn begin() {
        clocks::follow_forks();
        file_log::read_settings();
        fitness::note_first_stack();
        #[cfg(target_arch = "x86_64")]
        if system::variable(c"DRIFTLINE_COALESCE") != Some(b"0") && stdio::install().is_some() {
            return;
        }
        coalesce::turn_off();
    }
    begin
};

/// It runs before `exit` flushes the streams.
#[used]
#[unsafe(link_section = ".fini_array")]
static DESTRUCTOR: extern "C" fn() = {
    extern "C" fn end() {
        coalesce::turn_off();
    }
    end
};

/// The address sanitizer would refuse to run behind any preloaded library. `ASAN_OPTIONS` says the same,
/// but a script may replace that.
#[unsafe(no_mangle)]
extern "C" fn __asan_default_options() -> *const c_char {
    c"verify_asan_link_order=0".as_ptr()
}

#[cfg(panic = "abort")]
#[panic_handler]
fn on_panic(_: &core::panic::PanicInfo) -> ! {
    unsafe extern "C" {
        safe fn abort() -> !;
    }
    abort()
}
