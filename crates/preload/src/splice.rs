//! Letting a `splice` from a file reach an output.

use crate::stat::seems_a_pipe;
use crate::system::{EINVAL, errno};

const SPLICE_FLAGS: u32 = 15;

interpose! {
    /// The kernel wants a real pipe at one end. If only our `fstat` calls the output one, `sendfile` does the same.
    fn splice(from: i32, from_offset: *mut i64, to: i32, to_offset: *mut i64, size: usize, flags: u32) -> isize {
        let count = next!(splice(from, from_offset, to, to_offset, size, flags) -> isize);
        let is_refused = count < 0 && errno() == EINVAL;
        if is_refused && to_offset.is_null() && flags & !SPLICE_FLAGS == 0 && seems_a_pipe(to) {
            return next!(sendfile(to, from, from_offset, size) -> isize);
        }
        count
    }
}
