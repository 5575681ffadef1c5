//! The kernel's code for reading clocks, which every process has mapped, and a patch that shifts its raw clock.
//!
//! A time namespace has one offset for `CLOCK_MONOTONIC` and `CLOCK_MONOTONIC_RAW`, while NTP draws those apart
//! differently on each machine. The patch makes up the difference. Children inherit it, and `execve` drops it.

use std::ffi::c_void;
use std::io;
use std::ops::Range;
use std::sync::LazyLock;

use crate::trace::Thread;

/// Where an image records its shift: in the physical address of its first segment, which nothing else uses.
/// `preload/src/clocks.rs` reads it too.
const SHIFT_AT: u64 = 88;
/// Where it gives the size of that segment. Only the table of sections and padding follow, which no program needs.
const LOADED_BYTES_AT: usize = 96;
/// The patch lies at the end of the last page.
const PATCH_BYTES: usize = 112;
const JUMP: u8 = 0xe9;
const JUMP_BYTES: usize = 5;

/// It takes the place of `clock_gettime`, whose first instructions follow it.
#[rustfmt::skip]
const WRAPPER: [u8; 60] = [
    0x83, 0xff, 0x04,                         // cmp edi, CLOCK_MONOTONIC_RAW
    0x75, 55,                                 // jne the original
    0x56,                                     // push rsi
    0xe8, 49, 0, 0, 0,                        // call the original
    0x5e,                                     // pop rsi
    0x85, 0xc0,                               // test eax, eax
    0x75, 43,                                 // jnz the return
    0x48, 0xb9, 0, 0, 0, 0, 0, 0, 0, 0,       // mov rcx, the shift
    0x48, 0x69, 0x06, 0x00, 0xca, 0x9a, 0x3b, // imul rax, [rsi], 1000000000
    0x48, 0x03, 0x46, 0x08,                   // add rax, [rsi + 8]
    0x48, 0x01, 0xc8,                         // add rax, rcx
    0x31, 0xd2,                               // xor edx, edx
    0xb9, 0x00, 0xca, 0x9a, 0x3b,             // mov ecx, 1000000000
    0x48, 0xf7, 0xf1,                         // div rcx
    0x48, 0x89, 0x06,                         // mov [rsi], rax
    0x48, 0x89, 0x56, 0x08,                   // mov [rsi + 8], rdx
    0x31, 0xc0,                               // xor eax, eax
    0xc3,                                     // ret
];
const SHIFT_IN_WRAPPER: Range<usize> = 18..26;

/// This kernel's image, or nothing if it has none.
pub fn image() -> &'static [u8] {
    static IMAGE: LazyLock<&[u8]> = LazyLock::new(|| {
        // SAFETY: the kernel has mapped this for as long as the process lives.
        area(Thread(std::process::id() as i32)).map_or(&[], |it| unsafe {
            std::slice::from_raw_parts(it.start as *const u8, (it.end - it.start) as usize)
        })
    });
    &IMAGE
}

pub(crate) fn digest() -> u64 {
    xxhash_rust::xxh3::xxh3_64(image())
}

/// Where the process has this kernel's image. One that CRIU has brought from another kernel also keeps its old
/// image, which jumps here.
pub fn area(process: Thread) -> Option<Range<u64>> {
    let maps = process.text("maps");
    let line = maps.lines().find(|it| it.ends_with(" [vdso]") && !it.contains('/'))?;
    let (start, end) = line.split(' ').next()?.split_once('-')?;
    Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
}

/// How many nanoseconds the process's raw clock is ahead of its time namespace's.
pub fn raw_shift(process: Thread) -> i64 {
    let record = process.auxiliary(libc::AT_SYSINFO_EHDR).map(|it| it.wrapping_add(SHIFT_AT));
    record.and_then(|it| process.words(it)).map_or(0, |[shift]| shift.cast_signed())
}

/// All threads of the process must be held, and none may be reading a clock.
pub fn set_raw_shift(process: Thread, shift: i64) -> io::Result<()> {
    let Some(Range { start, end }) = area(process) else { return Ok(()) };
    let unknown =
        || io::Error::other("the target's kernel has a vDSO that cannot keep its raw clock");
    let entry = entry().ok_or_else(unknown)?;
    let (jump, patch) = patch(image(), entry, shift).ok_or_else(unknown)?;
    let words = Vec::from_iter(patch.as_chunks().0.iter().copied().map(u64::from_ne_bytes));
    let write = || {
        process.write(end - PATCH_BYTES as u64, &words)?;
        process.write(start + entry as u64, &[u64::from_ne_bytes(jump)])?;
        let record = process.auxiliary(libc::AT_SYSINFO_EHDR)?.wrapping_add(SHIFT_AT);
        process.write(record, &[shift.cast_unsigned()])
    };
    write().ok_or_else(|| io::Error::other("its raw clock could not be set"))
}

/// Where `clock_gettime` begins in this kernel's image.
fn entry() -> Option<usize> {
    // SAFETY: the names end in zero, and the loader only looks up what it has loaded.
    let function: *mut c_void = unsafe {
        let library =
            libc::dlopen(c"linux-vdso.so.1".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        libc::dlsym(library.as_mut()?, c"__vdso_clock_gettime".as_ptr())
    };
    function.addr().checked_sub(image().as_ptr().addr())
}

/// The new bytes at `entry`, and those at the image's end. `None` if it has no room, or if the function begins with
/// an instruction that might depend on its own address.
fn patch(image: &[u8], entry: usize, shift: i64) -> Option<([u8; 8], Vec<u8>)> {
    let place = image.len().checked_sub(PATCH_BYTES)?;
    (u64::from_le_bytes(*image.get(LOADED_BYTES_AT..)?.first_chunk()?) <= place as u64)
        .then_some(())?;
    let distance = |from: usize, to: usize| (to.wrapping_sub(from) as u32).to_le_bytes();
    let add_jump = |code: &mut Vec<u8>, opcode: &[u8], to| {
        code.extend(opcode);
        code.extend(distance(place + code.len() + 4, to));
    };
    let (mut code, mut next) = (WRAPPER.to_vec(), entry);
    code[SHIFT_IN_WRAPPER].copy_from_slice(&shift.to_le_bytes());
    while next < entry + JUMP_BYTES {
        let rest = image.get(next..)?;
        let (length, jump) = decode(rest)?;
        next += length;
        match jump {
            Some((opcode, by)) => {
                add_jump(&mut code, &opcode, next.wrapping_add_signed(by as isize))
            }
            None => code.extend(rest.get(..length)?),
        }
    }
    add_jump(&mut code, &[JUMP], next);
    code.resize(PATCH_BYTES, 0);
    let mut jump = *image.get(entry..)?.first_chunk::<8>()?;
    jump[0] = JUMP;
    jump[1..JUMP_BYTES].copy_from_slice(&distance(entry + JUMP_BYTES, place));
    Some((jump, code))
}

/// The length of the first instruction, if it is one with which compilers begin this function. A jump also has
/// the opcode of its long form, and its distance.
#[expect(clippy::type_complexity, reason = "it has one caller")]
fn decode(code: &[u8]) -> Option<(usize, Option<(Vec<u8>, i32)>)> {
    let far = |at: usize| code.get(at..)?.first_chunk().copied().map(i32::from_le_bytes);
    Some(match *code {
        [JUMP, ..] => (5, Some((vec![JUMP], far(1)?))),
        [0x0f, condition @ 0x80..=0x8f, ..] => (6, Some((vec![0x0f, condition], far(2)?))),
        [condition @ 0x70..=0x7f, by, ..] => {
            (2, Some((vec![0x0f, condition + 0x10], by.cast_signed().into())))
        }
        // These are `endbr64`, loads of constants, a prefix, `push`, and arithmetic and moves between registers.
        [0xf3, 0x0f, 0x1e, 0xfa, ..] => (4, None),
        [0x48..=0x4f, 0xb8..=0xbf, ..] => (10, None),
        [0xb8..=0xbf, ..] => (5, None),
        [0x40..=0x4f, ref rest @ ..] => decode(rest).map(|(length, jump)| (length + 1, jump))?,
        [0x50..=0x57, ..] => (1, None),
        [0x31 | 0x63 | 0x85 | 0x89 | 0x8b, 0xc0..=0xff, ..] => (2, None),
        [0x83, 0xc0..=0xff, ..] => (3, None),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn displaced_jumps_keep_their_targets() {
        let mut image = vec![0; 4096];
        // A comparison, and a short jump to 0x125.
        image[0x100..][..5].copy_from_slice(&[0x83, 0xff, 0x0f, 0x77, 0x20]);
        let (jump, code) = patch(&image, 0x100, 0).unwrap();
        let place = image.len() - PATCH_BYTES;
        let target = |code: &[u8], at: usize| {
            let (length, jump) = decode(code).unwrap();
            (at + length).wrapping_add_signed(jump.unwrap().1 as isize)
        };
        assert_eq!(target(&jump, 0x100), place);
        let [taken, rest] = [3, 9].map(|it| WRAPPER.len() + it);
        assert_eq!(code[taken..][..2], [0x0f, 0x87]);
        assert_eq!(target(&code[taken..], place + taken), 0x125);
        assert_eq!(target(&code[rest..], place + rest), 0x105);
    }

    #[test]
    fn an_instruction_that_reads_near_itself_is_not_displaced() {
        let mut image = vec![0; 4096];
        image[0x100..][..7].copy_from_slice(&[0x48, 0x8d, 0x05, 1, 2, 3, 4]);
        assert_eq!(patch(&image, 0x100, 0), None);
    }
}
