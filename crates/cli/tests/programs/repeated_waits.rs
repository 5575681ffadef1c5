//! Waits that look alike, as those of a loop do.

use super::Rig;
use super::signals::compile;

/// Its number on x86-64.
const SYS_POLL: i64 = 7;

/// Each turn is counted in memory and in a register. The second thread has the first one's wait handed over.
const COUNTER: &str = r#"
static volatile long in_memory;
int main() {
    pthread_t other;
    struct pollfd input = {0, POLLIN};
    char line;
    register long in_register asm("r12") = 0;
    pthread_create(&other, 0, (void *)pause, 0);
    for (;; in_register++, in_memory++) {
        long ready = SYS_poll;
        asm volatile("xor %%r8, %%r8; xor %%r9, %%r9; xor %%r10, %%r10; syscall"
                     : "+a"(ready), "+r"(in_register) : "D"(&input), "S"(1L), "d"(600000L)
                     : "rcx", "r8", "r9", "r10", "r11", "memory");
        if (read(0, &line, 1) < 1) return 0;
        dprintf(1, "%ld %ld\n", in_register, in_memory);
    }
}
"#;

#[test]
fn a_later_wait_does_not_get_the_registers_of_one_that_was_moved() {
    let rig = Rig::new();
    compile(&rig, "counter", COUNTER);
    let mut job = rig.start("", "./counter");
    for turn in 0..4 {
        rig.await_blocked("./counter", SYS_POLL);
        rig.ok(&rig.move_command("./counter"));
        job.feed(b"\n");
        assert_eq!(job.read_line(), format!("{turn} {turn}"));
    }
    job.finish().expect(0, &[]);
}
