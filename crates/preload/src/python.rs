//! Hooks in CPython's buffered `sys.stdout`, which give its full blocks to `coalesce` as `stdio` does.
//!
//! Python writes a block by the same `write` as it does for `os.write` or a flush, and those must be saved when
//! they return. So the hooks mark the one call that a full buffer makes. They use only Python's stable ABI.

use core::ffi::{CStr, c_char};
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

use crate::coalesce::{self, BLOCK_BYTES};
use crate::{symbols, system};

/// Python empties its buffer when the next piece does not fit.
const BLOCK_BYTES_MIN: usize = BLOCK_BYTES / 2;
/// A program is looked at only once it has written so many blocks.
const BLOCKS_UNHOOKED: usize = 8;
const TP_METHODS: usize = 64;

/// A `PyMethodDef`.
#[repr(C)]
struct Method {
    name: *const c_char,
    function: AtomicUsize,
    flags: i32,
    documentation: usize,
}

type Function = extern "C" fn(usize, usize) -> usize;

static BLOCKS: AtomicUsize = AtomicUsize::new(0);
/// `sys.__stdout__.buffer`, once its methods are ours.
static BUFFER: AtomicUsize = AtomicUsize::new(0);
static WRITE: AtomicUsize = AtomicUsize::new(0);
static FLUSH: AtomicUsize = AtomicUsize::new(0);
/// The thread that is in that buffer's `write`, until its first call. Python may run a handler after that.
static WRITER: AtomicUsize = AtomicUsize::new(0);

/// The objects after the C library are left out, as another thread may be unloading one.
fn find(name: &str) -> Option<usize> {
    symbols::objects()
        .take_while(|it| it.find(b"_Fork").is_none())
        .find_map(|it| it.find(name.as_bytes()))
}

fn call_at(address: usize, one: usize, two: usize) -> usize {
    // SAFETY: each function that this file calls takes at most two words, and is given what it wants.
    let function = unsafe { core::mem::transmute::<usize, Function>(address) };
    function(one, two)
}

/// `None` if it is missing, or returns null.
fn call(name: &str, one: usize, two: usize) -> Option<usize> {
    Some(call_at(find(name)?, one, two)).filter(|&it| it != 0)
}

fn this_thread() -> usize {
    // SAFETY: it takes nothing.
    unsafe { next!(pthread_self() -> usize) }
}

/// The references that it takes are kept for good.
fn install() -> Option<()> {
    const ONE_ARGUMENT: i32 = 8;
    const NO_ARGUMENTS: i32 = 4;
    let attribute = |of, name: &CStr| call("PyObject_GetAttrString", of, name.as_ptr() as _);
    let buffer = attribute(call("PySys_GetObject", c"__stdout__".as_ptr() as _, 0)?, c"buffer")?;
    // Under `python -u` it is the raw file itself.
    attribute(buffer, c"raw")?;
    let first = call("PyType_GetSlot", call("PyObject_Type", buffer, 0)?, TP_METHODS)?;
    // SAFETY: a method without a name ends the array.
    let method = |name: &[u8], flags| unsafe {
        let all = (0..).map(|index| &*(first as *const Method).add(index));
        let mut named = all.take_while(|it| !it.name.is_null());
        named.find(|it| system::text(it.name) == Some(name) && it.flags == flags)
    };
    let (write, flush) = (method(b"write", ONE_ARGUMENT)?, method(b"flush", NO_ARGUMENTS)?);
    for (method, original, ours) in
        [(flush, &FLUSH, on_flush as Function), (write, &WRITE, on_write)]
    {
        original.store(method.function.load(Relaxed), Relaxed);
        method.function.store(ours as usize, Relaxed);
    }
    BUFFER.store(buffer, Relaxed);
    Some(())
}

/// Has the interpreter install the hooks when that is safe, if the program is CPython 3.10 or later.
fn ask_to_install() {
    extern "C" fn pending(_: usize) -> i32 {
        if install().is_none() {
            call("PyErr_Clear", 0, 0);
        }
        0
    }
    if find("Py_NewRef").is_some() && call("Py_IsInitialized", 0, 0).unwrap_or(0) as i32 != 0 {
        call("Py_AddPendingCall", pending as *const () as usize, 0);
    }
}

extern "C" fn on_write(buffer: usize, data: usize) -> usize {
    WRITER.store(if buffer == BUFFER.load(Relaxed) { this_thread() } else { 0 }, Relaxed);
    let result = call_at(WRITE.load(Relaxed), buffer, data);
    WRITER.store(0, Relaxed);
    result
}

extern "C" fn on_flush(buffer: usize, _: usize) -> usize {
    let result = call_at(FLUSH.load(Relaxed), buffer, 0);
    if result == 0 || buffer != BUFFER.load(Relaxed) {
        return result;
    }
    coalesce::flush();
    let Some(error) = coalesce::take_error() else { return result };
    // SAFETY: that variable holds the class.
    let class = find("PyExc_OSError").map_or(0, |it| unsafe { *(it as *const usize) });
    system::set_errno(error);
    call("PyErr_SetFromErrno", class, 0).unwrap_or(0)
}

/// For each `write` to standard output, whatever the program.
pub fn write_stdout(data: *const u8, size: usize, write: impl FnOnce() -> isize) -> isize {
    let is_block = size >= BLOCK_BYTES_MIN && !coalesce::is_off();
    if is_block && BLOCKS.fetch_add(1, Relaxed) == BLOCKS_UNHOOKED {
        system::keeping_errno(ask_to_install);
    }
    let is_unflushed = WRITER.swap(0, Relaxed) == this_thread();
    // SAFETY: Python has these bytes.
    let unflushed = is_unflushed.then(|| unsafe { core::slice::from_raw_parts(data, size) });
    coalesce::send(unflushed, is_block, write).unwrap_or(-1)
}

/// Whether a signal's handler is the interpreter's, which only takes a note.
pub fn is_interpreters(handler: usize) -> bool {
    let object_of = |address: usize| {
        let mut found = [0_usize; 4];
        // SAFETY: that is a `Dl_info`.
        unsafe { next!(dladdr(address, &raw mut found) -> i32) };
        found[1]
    };
    BUFFER.load(Relaxed) != 0 && object_of(handler) == object_of(WRITE.load(Relaxed))
}
