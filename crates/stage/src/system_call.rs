//! The system call in which a thread sleeps, as its file `syscall` in `/proc` shows it.

pub(crate) struct SystemCall {
    pub number: i64,
    /// The first three.
    pub arguments: [u64; 3],
}

impl SystemCall {
    /// `None` if the thread is running, or in no call.
    pub fn parse(shown: &str) -> Option<Self> {
        let mut words = shown.split_whitespace();
        let number = words.next()?.parse().ok()?;
        let mut next = || u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok();
        Some(Self { number, arguments: [next()?, next()?, next()?] })
    }
}
