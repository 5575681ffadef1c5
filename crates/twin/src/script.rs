//! A batch of system calls, which a traced thread makes without stopping in between.
//!
//! A stop costs far more than most calls do. So the calls, their data and a small interpreter are written
//! into a *room* in the thread's memory. The last call sends the thread a signal that only the tracer
//! sees. A trap would not do, since the kernel resets the handler of one that is blocked or ignored.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;

use rustix::io::Errno;

use crate::trace::{Registers, Thread};

/// Nothing else uses this signal.
const END: i32 = libc::SIGSTKFLT;
const CODE_BYTES: usize = 128;
const ALIGNMENT: usize = 16;
const HIGHEST_SUCCESS: u64 = -4096_i64 as u64;

/// The words of a call in the room: its number, the highest result with which the script goes on, its
/// result, the addresses of its six arguments, and those of them that are known beforehand.
type Entry = [u64; 15];
const RESULT: usize = 2;
const ADDRESSES: usize = 3;
const CONSTANTS: usize = 9;

/// The arguments of a call: integers, `Data` for its address, a `Call` for its result, or `Data::load`.
#[macro_export]
macro_rules! args {
    ($($argument:expr),* $(,)?) => { &[$($crate::script::Argument::from($argument)),*] };
}

#[derive(Clone, Default)]
pub struct Script {
    steps: Vec<Step>,
    data: Vec<u8>,
    /// The address of the second is stored at the first.
    pointers: Vec<(Data, Data)>,
}

/// A place in a script's data.
#[derive(Clone, Copy)]
pub struct Data(usize);

#[derive(Clone, Copy)]
pub struct Call(usize);

#[derive(Clone, Copy)]
pub enum Argument {
    Number(u64),
    Address(Data),
    Word(Data),
    Result(Call),
}

/// A script that a thread has begun, and whose end must be awaited.
pub(crate) struct Running {
    pub thread: Thread,
    room: u64,
    image: Vec<u8>,
}

/// The room after a run.
pub struct Outcome {
    image: Vec<u8>,
    entries_at: usize,
}

#[derive(Clone)]
struct Step {
    number: i64,
    arguments: Vec<Argument>,
    highest: u64,
}

impl Script {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// If it fails, so does the script, and no later call is made.
    pub fn call(&mut self, number: i64, arguments: &[Argument]) -> Call {
        self.push(Step { number, arguments: arguments.into(), highest: HIGHEST_SUCCESS })
    }

    pub fn try_call(&mut self, number: i64, arguments: &[Argument]) -> Call {
        self.push(Step { number, arguments: arguments.into(), highest: u64::MAX })
    }

    pub fn bytes(&mut self, bytes: &[u8]) -> Data {
        let place = self.room(bytes.len());
        self.data[place.0..][..bytes.len()].copy_from_slice(bytes);
        place
    }

    pub fn words(&mut self, words: &[u64]) -> Data {
        self.bytes(&Vec::from_iter(words.iter().flat_map(|it| it.to_ne_bytes())))
    }

    /// With a zero at its end.
    pub fn text(&mut self, text: impl AsRef<OsStr>) -> Data {
        self.bytes(&[text.as_ref().as_bytes(), &[0]].concat())
    }

    /// So many zeroes, for a call to fill.
    pub fn room(&mut self, count: usize) -> Data {
        let place = Data(self.data.len());
        self.data.resize((place.0 + count).next_multiple_of(ALIGNMENT), 0);
        place
    }

    /// Stores the address of `to` in the word at `from`.
    pub fn point(&mut self, from: Data, to: Data) {
        self.pointers.push((from, to));
    }

    /// How large a room it needs.
    pub(crate) fn size(&self) -> u64 {
        self.entry_at(self.steps.len() + 2) as u64
    }

    /// Sets the thread going. No other script may be using those bytes of its process's memory.
    pub(crate) fn start(
        &self,
        thread: Thread,
        registers: Registers,
        room: u64,
    ) -> io::Result<Running> {
        let image = self.image(thread, room);
        thread.scatter(std::iter::once(room..room + self.size()), &image)?;
        let [first, last] = [0, self.steps.len()].map(|it| room + self.entry_at(it) as u64);
        thread.set_registers(registers.calling(room, 0, [first, last, 0, 0, 0, 0]));
        thread.set_mask(!(1 << (END - 1)));
        thread.go_on(0);
        Ok(Running { thread, room, image })
    }

    /// The thread is left in a stop, with every signal blocked. `await_stop` is like `Thread::await_stop`.
    pub(crate) fn await_end(
        &self,
        Running { thread, room, mut image }: Running,
        mut await_stop: impl FnMut() -> Option<(i32, i32)>,
    ) -> io::Result<Outcome> {
        let signal = loop {
            match await_stop().ok_or_else(|| io::Error::other("one of its threads has ended"))? {
                (libc::SIGSTOP, 0) => thread.go_on(libc::SIGSTOP),
                (signal, 0) => break signal,
                // It may be a set-user-ID program, which must not get this thread's registers.
                (_, libc::PTRACE_EVENT_EXEC) => thread.send(libc::SIGKILL),
                _ => thread.go_on(0),
            }
        };
        thread.set_mask(u64::MAX);
        if signal != END || thread.registers().is_none_or(|it| it.call() != libc::SYS_tkill) {
            // Somebody else has sent that signal, which is pending again if it is passed on while blocked.
            thread.interrupt();
            thread.go_on(if signal == END { END } else { 0 });
            await_stop();
            return Err(io::Error::other(format!("it got signal {signal} while it was held")));
        }
        thread.gather(std::iter::once(room..room + self.size()), &mut image)?;
        self.judge(image)
    }

    /// Makes the calls in this process.
    ///
    /// # Safety
    ///
    /// They must touch no memory but the script's own.
    pub unsafe fn run_here(&self) -> io::Result<Outcome> {
        let mut room = vec![0_u8; self.size() as usize];
        let call = |number, [one, two, three, four, five, six]: [u64; 6]| {
            // SAFETY: the caller has promised that.
            match unsafe { libc::syscall(number, one, two, three, four, five, six) } {
                -1 => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
                result => Ok(result as u64),
            }
        };
        self.run_singly(Thread(std::process::id().cast_signed()), room.as_mut_ptr() as u64, call)
    }

    /// Has `call` make each call in the thread, whose room is used only for data.
    pub(crate) fn run_singly(
        &self,
        thread: Thread,
        room: u64,
        call: impl Fn(i64, [u64; 6]) -> Result<u64, Errno>,
    ) -> io::Result<Outcome> {
        let (mut image, mut results) = (self.image(thread, room), Vec::new());
        let whole = || std::iter::once(room..room + self.size());
        thread.scatter(whole(), &image)?;
        let address = |place: Data| room + (CODE_BYTES + place.0) as u64;
        for step in &self.steps {
            let arguments = std::array::from_fn(|at| match step.arguments.get(at) {
                None => 0,
                Some(&Argument::Number(number)) => number,
                Some(&Argument::Address(place)) => address(place),
                Some(&Argument::Word(place)) => thread.words(address(place)).map_or(0, |[it]| it),
                Some(&Argument::Result(call)) => results[call.0],
            });
            let result =
                call(step.number, arguments).unwrap_or_else(|it| -it.raw_os_error() as u64);
            results.push(result);
            if result > step.highest {
                break;
            }
        }
        thread.gather(whole(), &mut image)?;
        for (index, result) in results.into_iter().enumerate() {
            image[self.entry_at(index) + 8 * RESULT..][..8].copy_from_slice(&result.to_ne_bytes());
        }
        self.judge(image)
    }

    fn judge(&self, image: Vec<u8>) -> io::Result<Outcome> {
        let outcome = Outcome { image, entries_at: self.entry_at(0) };
        let mut results = self.steps.iter().zip((0..).map(|it| outcome.result(Call(it))));
        match results.find(|(step, result)| *result as u64 > step.highest) {
            Some((step, result)) => Err(self.complaint(step, result)),
            None => Ok(outcome),
        }
    }

    fn push(&mut self, step: Step) -> Call {
        self.steps.push(step);
        Call(self.steps.len() - 1)
    }

    fn entry_at(&self, index: usize) -> usize {
        CODE_BYTES + self.data.len() + index * size_of::<Entry>()
    }

    fn image(&self, thread: Thread, room: u64) -> Vec<u8> {
        let mut image = Vec::with_capacity(self.size() as usize);
        image.extend(interpreter());
        image.extend(&self.data);
        let address = |place: Data| room + (CODE_BYTES + place.0) as u64;
        let word_of = |index, word| room + (self.entry_at(index) + 8 * word) as u64;
        for &(from, to) in &self.pointers {
            image[CODE_BYTES + from.0..][..8].copy_from_slice(&address(to).to_ne_bytes());
        }
        // The second is reached only by a thread that has lost its tracer, and so its own registers.
        let endings = [END, libc::SIGKILL].map(|signal| Step {
            number: libc::SYS_tkill,
            arguments: args![thread.0, signal].into(),
            highest: u64::MAX,
        });
        for (index, step) in self.steps.iter().chain(&endings).enumerate() {
            let mut entry = Entry::default();
            entry[..RESULT].copy_from_slice(&[step.number as u64, step.highest]);
            for at in 0..CONSTANTS - ADDRESSES {
                let constant = word_of(index, CONSTANTS + at);
                (entry[ADDRESSES + at], entry[CONSTANTS + at]) = match step.arguments.get(at) {
                    None => (constant, 0),
                    Some(&Argument::Number(number)) => (constant, number),
                    Some(&Argument::Address(place)) => (constant, address(place)),
                    Some(&Argument::Word(place)) => (address(place), 0),
                    Some(&Argument::Result(call)) => (word_of(call.0, RESULT), 0),
                };
            }
            entry.iter().for_each(|it| image.extend(it.to_ne_bytes()));
        }
        image
    }

    fn complaint(&self, step: &Step, result: i64) -> io::Error {
        let error = io::Error::from_raw_os_error(-result as i32);
        let what = match (step.number, step.arguments.get(1)) {
            (libc::SYS_openat, Some(Argument::Address(path))) => {
                let path = self.data[path.0..].split(|&it| it == 0).next().unwrap_or_default();
                format!("opening {}", OsStr::from_bytes(path).display())
            }
            (number, _) => format!("system call {number}"),
        };
        io::Error::new(error.kind(), format!("{what} failed: {error}"))
    }
}

impl Data {
    pub fn at(self, offset: usize) -> Self {
        Self(self.0 + offset)
    }

    /// The word that is here when the call is made. The kernel reads only the lower half of an `int`.
    pub fn load(self) -> Argument {
        Argument::Word(self)
    }
}

impl Outcome {
    /// An error is its number, negated.
    pub fn result(&self, call: Call) -> i64 {
        self.word(self.entries_at + call.0 * size_of::<Entry>() + 8 * RESULT) as i64
    }

    pub fn bytes(&self, place: Data, count: usize) -> &[u8] {
        &self.image[CODE_BYTES + place.0..][..count]
    }

    pub fn words<const COUNT: usize>(&self, place: Data) -> [u64; COUNT] {
        std::array::from_fn(|index| self.word(CODE_BYTES + place.0 + 8 * index))
    }

    pub fn integer(&self, place: Data) -> i32 {
        self.word(CODE_BYTES + place.0) as i32
    }

    fn word(&self, at: usize) -> u64 {
        u64::from_ne_bytes(*self.image[at..].first_chunk().expect("it is inside the room"))
    }
}

macro_rules! numbers_are_arguments {
    ($($kind:ty),*) => {$(
        impl From<$kind> for Argument {
            fn from(number: $kind) -> Self {
                Self::Number(number as u64)
            }
        }
    )*};
}

numbers_are_arguments!(i32, u32, i64, u64, usize);

impl From<Data> for Argument {
    fn from(place: Data) -> Self {
        Self::Address(place)
    }
}

impl From<Call> for Argument {
    fn from(call: Call) -> Self {
        Self::Result(call)
    }
}

/// The arguments of the `mmap` that makes a room, at `address` if that is free.
pub(crate) fn room(address: u64, size: u64) -> [u64; 6] {
    let access = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    [address, size, access as u64, flags as u64, u64::MAX, 0]
}

#[cfg(target_arch = "x86_64")]
fn interpreter() -> [u8; CODE_BYTES] {
    /// Makes the call of each entry in turn, and goes to the `last` after a failure.
    #[unsafe(naked)]
    unsafe extern "C" fn interpret(first: *mut Entry, last: *mut Entry) -> ! {
        std::arch::naked_asm!(
            "mov rbx, rdi",
            "mov rbp, rsi",
            "2:",
            "mov rdi, [rbx + {addresses}]; mov rdi, [rdi]",
            "mov rsi, [rbx + {addresses} + 8]; mov rsi, [rsi]",
            "mov rdx, [rbx + {addresses} + 16]; mov rdx, [rdx]",
            "mov r10, [rbx + {addresses} + 24]; mov r10, [r10]",
            "mov r8, [rbx + {addresses} + 32]; mov r8, [r8]",
            "mov r9, [rbx + {addresses} + 40]; mov r9, [r9]",
            "mov rax, [rbx]",
            "syscall",
            "mov [rbx + {result}], rax",
            "cmp rax, [rbx + 8]",
            "lea rbx, [rbx + {entry}]",
            "cmova rbx, rbp",
            "jmp 2b",
            ".skip {padding}",
            addresses = const 8 * ADDRESSES,
            result = const 8 * RESULT,
            entry = const size_of::<Entry>(),
            padding = const CODE_BYTES,
        )
    }
    // SAFETY: code can be read on this processor, and the function's padding alone is this long.
    unsafe { (interpret as *const [u8; CODE_BYTES]).read() }
}

/// Programs move on no other processor.
#[cfg(not(target_arch = "x86_64"))]
fn interpreter() -> [u8; CODE_BYTES] {
    [0; CODE_BYTES]
}
