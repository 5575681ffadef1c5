//! The preloaded library finds its way to whichever C library a program has.

use crate::Rig;
use crate::callers::{STRICT, assert_as_with_bash};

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

/// Each program's own library has these names for variables, and one for a function that is not the C library's.
#[test]
fn it_leaves_a_library_its_own_names() {
    let rig = Rig::new();
    let names = "times, clock, link, open, stat, utime, socket, rename, truncate, syscall, splice";
    let sum = names.replace(", ", " + ++");
    let own = format!(
        "int {names}; int count(void) {{ return ++{sum}; }} int remove(long it) {{ return it; }}"
    );
    rig.write("own.c", &own);
    rig.write(
        "main.c",
        "int count(), remove(long); int main(void) { return count() + remove(20); }",
    );
    let line = "cc -w -shared -fPIC -o own.so own.c && cc -w main.c ./own.so && ./a.out";
    rig.start("", line).finish().expect(31, &[]);
}

#[test]
fn so_it_does_under_musl() {
    let rig = Rig::new();
    rig.write("own.c", "int times; int count(void) { return ++times; }");
    rig.write("main.c", "int count(); int main(void) { return count() + 30; }");
    let line = "ulimit -c 0; musl-gcc -shared -fPIC -o own.so own.c && musl-gcc main.c ./own.so && ./a.out; exit $?";
    rig.start("", line).finish().expect(31, &[]);
}

fn use_a_librarys_names_under_musl(flags: &str) {
    let rig = Rig::new();
    rig.write("own.c", "int times = 5, clock = 6, *at = &clock; int link(long one, long two, long three) { return *at + three; }");
    rig.write("main.c", "extern int times; int link(long, long, long); int main(void) { return times != 5 ? 1 : 5 + link(1, 2, 20); }");
    let line = format!(
        "ulimit -c 0; musl-gcc -w -shared -fPIC -o own.so own.c && musl-gcc -w {flags} main.c ./own.so && ./a.out; exit $?"
    );
    rig.start("", &line).finish().expect(31, &[]);
}

#[test]
fn and_to_its_program() {
    ["-pie", "-no-pie", "-no-pie -Wl,-z,now", "-pie -Wl,-z,now", "-pie -Wl,-z,norelro"]
        .into_iter()
        .for_each(use_a_librarys_names_under_musl);
}

fn run_with_a_library_that_looks_names_up(own: &str, main: &str) {
    let rig = Rig::new();
    let start = "#define _GNU_SOURCE\n#include <dlfcn.h>\n";
    rig.write("own.c", &format!("{start}{own}"));
    rig.write("main.c", &format!("{start}int main(void) {{ {main} }}"));
    let line = "ulimit -c 0; musl-gcc -w -shared -fPIC -o own.so own.c && musl-gcc -w -pie main.c ./own.so && ./a.out; exit $?";
    rig.start("", line).finish().expect(31, &[]);
}

/// The library makes `io_uring_setup` fail with `ENOSYS`, where the kernel would say `EFAULT`.
#[test]
fn but_one_that_only_wraps_a_call_does_not_bypass_it() {
    run_with_a_library_that_looks_names_up(
        r#"int calls; long syscall(long it, long a, long b) { return calls++, ((long (*)())dlsym(RTLD_NEXT, "syscall"))(it, a, b); }"#,
        "extern int calls; int *__errno_location(); syscall(425, 1L, 0L); return 29 + calls + (*__errno_location() == 38);",
    );
}

#[test]
fn a_musl_library_that_uses_dlsym_keeps_its_names_too() {
    run_with_a_library_that_looks_names_up(
        r#"int times; int count(void) { dlsym(RTLD_DEFAULT, "it"); return ++times; }"#,
        "int count(); return count() + 30;",
    );
    run_with_a_library_that_looks_names_up(
        r#"long link(long one, long two, long three) { return three + (dlsym(RTLD_DEFAULT, "link") == link); }"#,
        "long link(long, long, long); return link(1, 2, 30);",
    );
}

#[test]
#[cfg(target_arch = "x86_64")]
fn it_gives_an_old_program_the_old_version_of_a_call() {
    let rig = Rig::new();
    let main = r#"__asm__(".symver posix_spawn, posix_spawn@GLIBC_2.2.5");
        int main(void) { int pid; return posix_spawn(&pid, "script", 0, 0, (char *[]){"script", 0}, 0) || wait(0) < 0; }"#;
    rig.write("main.c", main);
    rig.write("script", "echo without a first line");
    let ended = rig.start("", "chmod +x script && cc -w main.c && ./a.out").finish();
    assert_eq!(ended.expect(0, &[]), "without a first line\n");
}

#[test]
fn it_exports_only_what_glibc_does_and_each_name_under_a_version() {
    let list =
        "objdump -T $1 | awk '/ \\.text/ { gsub(/[()]/, \"\"); print $NF, $(NF - 1) }' | sort";
    let line = format!(
        "list() {{ {list}; }}; list ${{LD_PRELOAD##*:}} >ours; list $(cc -print-file-name=libc.so.6) >theirs
         grep -v ' DRIFTLINE' ours | comm -23 - theirs; grep -c GLIBC ours >&2"
    );
    let rig = Rig::new();
    assert_eq!(rig.start("", &line).finish().expect(0, &[]), "__asan_default_options Base\n");
}

/// Both searches depend on who asks.
#[test]
fn a_library_that_looks_a_name_up_searches_from_its_own_place() {
    let rig = Rig::new();
    let own = r#"void *dlsym(void *, const char *); int own(void) { return 1; }
        int check(void) { return (dlsym((void *)-1, "own") != 0) + 2 * (dlsym(0, "own") != own); }"#;
    rig.write("own.c", own);
    let call = "import ctypes; exit(ctypes.CDLL('./own.so').check())";
    let line = format!("cc -w -shared -fPIC -o own.so own.c && python3 -c \"{call}\"");
    rig.start("", &line).finish().expect(0, &[]);
}

#[test]
fn a_lookup_clears_an_earlier_error_and_a_sanitized_program_sees_a_pipe() {
    let rig = Rig::new();
    let main = r#"#include <dlfcn.h>
        #include <sys/stat.h>
        int main(void) {
            struct stat it;
            dlsym(0, "nothing"), dlsym(0, "write"), stat("/dev/stdout", &it);
            return (dlerror() != 0) + 2 * !S_ISFIFO(it.st_mode);
        }"#;
    rig.write("main.c", main);
    for flags in ["", "-fsanitize=address"] {
        rig.start("", &format!("cc {flags} main.c && ./a.out")).finish().expect(0, &[]);
    }
}

/// Node.js makes its calls so.
#[test]
fn a_program_that_asks_by_the_number_of_the_call_sees_pipes() {
    let rig = Rig::new();
    let main = r#"#include <fcntl.h>
        #include <sys/stat.h>
        #define SHOW(mode, size, ...) printf("%ld", syscall(__VA_ARGS__)), printf(" %d %d\n", S_ISFIFO(mode), size != 0)
        int main(void) {
            struct stat old;
            struct statx new;
            for (int i = 0; i < 2; i++) {
                SHOW(new.stx_mode, new.stx_size, SYS_statx, i, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &new);
                SHOW(old.st_mode, old.st_size, SYS_newfstatat, i, "", &old, AT_EMPTY_PATH);
                SHOW(old.st_mode, old.st_size, SYS_fstat, i, &old);
            }
        }"#;
    crate::signals::compile(&rig, "ask", main);
    assert_as_with_bash(&rig, &STRICT, &["echo | $R ./ask"]);
}
