//! What the kernel knows of a program's memory besides its areas: its file, and where its heap and arguments are.

use std::ffi::OsString;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::script::Script;
use crate::{Injector, Thread, args, procfs};

/// The fields of `stat` in the order of a `prctl_mm_map`. The break is not among them.
const IN_STAT: [usize; 11] = [26, 27, 45, 46, 47, 47, 28, 48, 49, 50, 51];
/// The kernel wants some code.
const END_OF_CODE: usize = 1;
const BREAK: usize = 5;
const FIRST_FIELD_AFTER_NAME: usize = 3;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Landmarks {
    pub executable: OsString,
    addresses: [u64; IN_STAT.len()],
    auxiliary: Vec<u8>,
}

impl Landmarks {
    /// Those of a process with no arguments and no environment, which are all at this address.
    pub fn empty(at: u64) -> Self {
        let mut addresses = [at; IN_STAT.len()];
        addresses[END_OF_CODE] += 1;
        Self { addresses, ..Self::default() }
    }

    pub fn read_all(processes: &[Injector]) -> io::Result<Vec<Self>> {
        let breaks = Injector::call_all(processes.iter().map(|it| (it, libc::SYS_brk, [0])));
        processes.iter().zip(breaks).map(|(it, its)| Self::read(it.thread, its?)).collect()
    }

    fn read(process: Thread, its_break: u64) -> io::Result<Self> {
        let stat = process.text("stat");
        let fields = Vec::from_iter(stat.rsplit(')').take(1).flat_map(str::split_ascii_whitespace));
        let field = |number: usize| fields.get(number - FIRST_FIELD_AFTER_NAME)?.parse().ok();
        let mut addresses = IN_STAT.map(|it| field(it).unwrap_or(0));
        addresses[BREAK] = its_break;
        let executable = fs::read_link(format!("/proc/{}/exe", process.0))?.into_os_string();
        if executable.as_encoded_bytes().ends_with(b" (deleted)") {
            return Err(io::Error::other(format!("it runs {}", executable.display())));
        }
        Ok(Self {
            executable,
            addresses,
            auxiliary: procfs::read(format!("/proc/{}/auxv", process.0))?,
        })
    }

    pub fn heap(&self) -> std::ops::Range<u64> {
        self.addresses[BREAK - 1]..self.addresses[BREAK]
    }

    /// `executable` is a descriptor for that file, if the process has another one so far.
    pub fn set(&self, script: &mut Script, executable: Option<u32>) {
        let last = self.auxiliary.len() as u64 | u64::from(executable.unwrap_or(u32::MAX)) << 32;
        let words = [&self.addresses[..], &[0, last]].concat();
        let (map, auxiliary) = (script.words(&words), script.bytes(&self.auxiliary));
        script.point(map.at(size_of_val(&self.addresses)), auxiliary);
        let size = size_of_val(&*words);
        script.call(libc::SYS_prctl, args![libc::PR_SET_MM, libc::PR_SET_MM_MAP, map, size]);
    }
}
