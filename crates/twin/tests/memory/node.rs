//! The least that can stand in for a warden: it has one process with one thread, whose calls may simply start again.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use driftline_twin::trace::Registers;
use driftline_twin::{Injector, Original, Site, Source, Stop, Thread, Twin};
use rustix::process::{Pid, WaitOptions, waitpid};

const PROGRAM: Thread = Thread(2);
const PAGE: usize = 4096;

struct Node {
    link: File,
    registers: Registers,
    /// What it sends goes nowhere, and the answer is an error.
    is_cut_off: bool,
    /// It reads the twin's command line at every step, as a `ps` might.
    is_curious: bool,
}

pub fn run(is_first: bool, program: &str, moves: u32) {
    rustix::process::setsid().unwrap();
    // SAFETY: the call takes three numbers. The program is to inherit nothing from whoever runs the tests.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
    let link = io::stdin().as_fd().try_clone_to_owned().unwrap().into();
    let is_curious = program.ends_with("command_line_is_read");
    let mut node = Node { link, registers: Registers::default(), is_cut_off: false, is_curious };
    if is_curious {
        // SAFETY: the call takes a number. From now on every stack ends at the same address.
        unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as _) };
    }
    if is_first {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["program", program]).stdin(Stdio::null()).stdout(Stdio::piped());
        // It closes that once it has started up, which takes files in /proc that no twin could have.
        let output = command.spawn().map(|it| it.stdout).unwrap().unwrap();
        io::read_to_string(output).unwrap();
    }
    for number in 0..moves {
        let sends = number.is_multiple_of(2) == is_first;
        if sends && program.ends_with("called_off") {
            node.send_in_vain();
        }
        let result = if sends { node.send() } else { node.receive() };
        result.unwrap_or_else(|error| panic!("move {number} failed: {error}"));
    }
}

impl Node {
    fn send_in_vain(&mut self) {
        std::thread::sleep(Duration::from_millis(50));
        self.is_cut_off = true;
        Source::new(PROGRAM.0, vec![errors_name()]).copy_ahead(self).unwrap_err();
        self.is_cut_off = false;
    }

    fn send(&mut self) -> io::Result<()> {
        std::thread::sleep(Duration::from_millis(5));
        let mut source = Source::new(PROGRAM.0, vec![errors_name()]);
        loop {
            source.copy_ahead(self)?;
            self.hold()?;
            if let Stop::Ready { .. } = source.catch_up(self)? {
                break;
            }
            self.release()?;
        }
        let figures = source.finish(self, vec![errors_name()])?;
        if std::env::var_os("DRIFTLINE_TWIN_MOVES").is_some() {
            println!("{figures:?}");
        }
        let rest = driftline_codec::encode(&(self.registers, describe_pages()?)).unwrap();
        self.write_all(&[&rest.len().to_ne_bytes(), &rest[..]].concat())?;
        PROGRAM.send(libc::SIGKILL);
        Ok(waitpid(Pid::from_raw(PROGRAM.0), WaitOptions::empty()).map(drop)?)
    }

    fn receive(&mut self) -> io::Result<()> {
        let errors = (errors_name(), io::stderr().as_fd().try_clone_to_owned()?);
        let mut command = Command::new("true");
        // These put its arguments below the program's stack, where one in 2,000 has them by chance.
        command.args((0..10).filter(|_| self.is_curious).map(|_| "x".repeat(100_000)));
        let mut twin = Twin::spawn(command, PROGRAM.0, vec![errors])?;
        twin.follow(self, u64::MAX)?;
        let mut length = [0; 8];
        self.read_exact(&mut length)?;
        let mut rest = vec![0; usize::from_ne_bytes(length)];
        self.read_exact(&mut rest)?;
        let (registers, expected): (_, Vec<Page>) = driftline_codec::decode(&rest).unwrap();
        assert_eq!(Vec::from_iter(twin.finish(self, Vec::new())?.into_keys()), [PROGRAM]);
        let found = describe_pages()?;
        let difference = found.iter().zip(&expected).find(|(found, expected)| found != expected);
        assert!(found == expected, "the twin and the original differ: {difference:x?}");
        self.registers = registers;
        self.release()
    }
}

/// Its address, its flags and a digest of its bytes.
type Page = (u64, String, u64);

/// This relies on no tracking.
fn describe_pages() -> io::Result<Vec<Page>> {
    let (memory, smaps) = (File::open("/proc/2/mem")?, fs::read_to_string("/proc/2/smaps")?);
    let (mut pages, mut head) = (Vec::new(), None);
    for line in smaps.lines() {
        let first = *head.get_or_insert(line);
        let Some(flags) = line.strip_prefix("VmFlags:") else { continue };
        head = None;
        // The kernel itself forgets that an area is accounted for, if that has never had a page.
        let flags = flags.replace(" uw", "").replace(" ac", "").replace(" sd", "");
        let mut bounds = first.split([' ', '-']).map(|it| u64::from_str_radix(it, 16).unwrap());
        let range = bounds.next().unwrap()..bounds.next().unwrap();
        for address in range.step_by(PAGE).filter(|_| !first.contains("[v")) {
            let (mut bytes, mut digest) = ([0; PAGE], DefaultHasher::new());
            memory.read_exact_at(&mut bytes, address).ok();
            bytes.hash(&mut digest);
            pages.push((address, flags.clone(), digest.finish()));
        }
    }
    // An injected call may have run on another processor, whose number the kernel then writes there.
    let rseq = PROGRAM.rseq().unwrap_or(0);
    pages.retain(|it| !(it.0..it.0 + PAGE as u64).contains(&rseq));
    Ok(pages)
}

fn errors_name() -> String {
    fs::read_link("/proc/self/fd/2").unwrap().to_string_lossy().into()
}

impl Original for Node {
    fn hold(&mut self) -> io::Result<()> {
        let is_held = PROGRAM.seize() && PROGRAM.interrupt() && PROGRAM.await_stop().is_some();
        self.registers = PROGRAM.registers().filter(|_| is_held).expect("the program is alive");
        Ok(())
    }

    fn release(&mut self) -> io::Result<()> {
        assert!(PROGRAM.set_registers(self.registers) && PROGRAM.set_mask(0) && PROGRAM.detach(0));
        Ok(())
    }

    fn threads(&mut self) -> io::Result<Vec<(i32, i32)>> {
        Ok(vec![(PROGRAM.0, PROGRAM.0)])
    }

    fn is_paused(&self, _: Thread) -> bool {
        false
    }

    fn inject_all<T>(
        &mut self,
        threads: &[Thread],
        work: impl FnOnce(&[Injector]) -> io::Result<T>,
    ) -> io::Result<T> {
        let &[thread] = threads else { return work(&[]) };
        let vdso = thread.auxiliary(libc::AT_SYSINFO_EHDR).unwrap();
        let code = thread.read(vdso, 2 * PAGE).unwrap();
        let place = vdso + code.windows(2).position(|it| it == [0x0f, 0x05]).unwrap() as u64;
        let all = vec![Injector::begin(thread, self.registers, place, false)?];
        let result = work(&all);
        Injector::finish_all(all);
        result
    }

    fn look(&mut self, _: bool) -> io::Result<()> {
        Ok(())
    }
}

impl Site for Node {
    fn answer_calls(&mut self) {}
}

impl Read for Node {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.is_cut_off {
            std::thread::sleep(Duration::from_millis(10));
            return Err(io::ErrorKind::TimedOut.into());
        }
        if self.is_curious {
            fs::read("/proc/2/cmdline").ok();
        }
        self.link.read(into)
    }
}

impl Write for Node {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.is_cut_off { Ok(bytes.len()) } else { self.link.write(bytes) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
