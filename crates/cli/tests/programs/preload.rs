//! The preloaded library finds its way to whichever C library a program has.

use crate::Rig;

/// A thread is cancelled inside one of the library's functions, and a handler makes the first call of another.
const PROGRAM: &str = r#"
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static struct stat out;
static void look(int _) { fstat(1, &out); }
static void say(void *text) { puts(text); }
static void *await(void *_) {
    pthread_cleanup_push(say, "cleaned");
    open("fifo", O_RDONLY);
    pthread_cleanup_pop(0);
    return 0;
}
int main(void) {
    pthread_t thread;
    signal(SIGUSR1, look), raise(SIGUSR1), mkfifo("fifo", 0600);
    pthread_create(&thread, 0, await, 0), pthread_cancel(thread), pthread_join(thread, 0);
    printf("%d %d %d %d\n", S_ISFIFO(out.st_mode), clock() > 0, syscall(SYS_getpid) == getpid(), remove("fifo"));
}"#;

#[test]
fn it_serves_programs_of_glibc_and_of_musl() {
    let rig = Rig::new();
    rig.write("main.c", PROGRAM);
    for compiler in ["cc -fexceptions", "musl-gcc"] {
        let ended = rig.start("", &format!("{compiler} -pthread main.c && ./a.out")).finish();
        assert_eq!(ended.expect(0, &[]), "cleaned\n1 1 1 0\n", "{compiler}");
    }
}

#[test]
fn it_does_not_hide_a_library_with_the_older_kind_of_hash_table() {
    let rig = Rig::new();
    rig.write(
        "fake.c",
        "int clock_gettime(int clock, long *now) { return now[0] = 7, now[1] = 0; }",
    );
    let line = "cc -shared -fPIC -Wl,--hash-style=sysv -o fake.so fake.c && \
                LD_PRELOAD=$LD_PRELOAD:./fake.so date +%s";
    assert_eq!(rig.start("", line).finish().expect(0, &[]), "7\n");
}
