//! Letting a `syncfs` of an output reach the caller's file. The kernel tells a FUSE server only of an `fsync`.

use crate::stat::seems_a_pipe;
use crate::system::{self, EINVAL, set_errno};

const FSYNC: usize = system::number(74, 82);

interpose! {
    fn syncfs(file: i32) -> i32 {
        let result = next!(syncfs(file) -> i32);
        if result != 0 || !seems_a_pipe(file) {
            return result;
        }
        match -system::call(FSYNC, [file as usize]) as i32 {
            // The second is a real pipe's answer.
            0 | EINVAL => 0,
            error => {
                set_errno(error);
                -1
            }
        }
    }
}
