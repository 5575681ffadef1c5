//! The calls before which held output is written, besides those that other files stand in front of.

use crate::coalesce::{before_close, before_read, flush, pause, turn_off};
use crate::forward::Arguments;
use crate::next::missing;

const IO_URING_SETUP: i32 = 425;
/// `clone`, `prctl`, `seccomp` and `clone3`.
const CALLS_THAT_TURN_OFF: [i32; 4] = [56, 157, 317, 435];
/// `F_DUPFD`, `F_GETFD`, `F_SETFD`, `F_GETFL` and `F_DUPFD_CLOEXEC`.
const PRIVATE_CONTROLS: [i32; 5] = [0, 1, 2, 3, 1030];

/// `daemon` and `forkpty` call no `fork` that could be stood in front of.
pub fn follow_forks() {
    extern "C" fn before_fork() {
        pause();
    }
    // SAFETY: the other handlers and the library may be null.
    unsafe {
        next!(__register_atfork(before_fork as extern "C" fn(), 0_usize, 0_usize, 0_usize) -> i32)
    };
}

// Reading may be waiting.
before!(|it| before_read(it[0] as i32);
    read __read_chk readv preadv2 preadv64v2 recv __recv_chk recvfrom __recvfrom_chk recvmsg recvmmsg eventfd_read);

// Waiting.
before!(|_| flush();
    sleep usleep nanosleep thrd_sleep pause sched_yield poll __poll_chk ppoll __ppoll_chk select pselect epoll_wait
    epoll_pwait epoll_pwait2 wait waitpid waitid accept accept4 connect flock lockf lockf64 sem_wait sem_timedwait
    sem_clockwait pthread_cond_clockwait semop semtimedop msgrcv mq_receive mq_timedreceive getaddrinfo getnameinfo
    gethostbyname gethostbyaddr getpass tcdrain pclose);

// Doing what another process can notice.
before!(|_| flush();
    write writev pwrite pwrite64 pwritev pwritev64 pwritev2 pwritev64v2 dprintf __dprintf_chk vdprintf __vdprintf_chk
    backtrace_symbols_fd psiginfo syslog __syslog_chk vsyslog __vsyslog_chk send sendto sendmsg sendmmsg sendfile
    sendfile64 copy_file_range vmsplice shutdown eventfd_write sem_post msgsnd mq_send mq_timedsend ioctl fsync
    fdatasync syncfs msync rmdir mkfifo kill killpg sigqueue tgkill raise pthread_kill);

// Making a process, replacing a descriptor, using signals, or flushing every stream.
before!(|_| pause();
    _Fork vfork posix_spawn posix_spawnp pidfd_spawn pidfd_spawnp system wordexp execve execveat
    fexecve execv execvp execvpe execl execle execlp dup2 dup3 close_range closefrom login_tty freopen64 setvbuf setbuf
    setbuffer setlinebuf sigaction signal sysv_signal __sysv_signal bsd_signal sigset sigignore sighold sigaltstack
    sigprocmask pthread_sigmask sigblock sigsetmask sigsuspend sigwait sigwaitinfo sigtimedwait getitimer setrlimit
    setrlimit64 fcloseall);
before!(|it| if it[0] == 0 { pause() }; fflush fflush_unlocked);
before!(|it| if !PRIVATE_CONTROLS.contains(&(it[1] as i32)) { pause() }; fcntl fcntl64);
before!(|it| before_close(it[0] as i32); close);

// Ending, making a thread, entering a sandbox, or taking the timer.
before!(|_| turn_off();
    _exit _Exit quick_exit __stack_chk_fail pthread_create thrd_create clone aio_read aio_read64 aio_write aio_write64
    aio_fsync aio_fsync64 lio_listio lio_listio64 mq_notify getaddrinfo_a prctl setitimer);

// A program with an io_uring cannot move. Event loops that can do without one, such as that of Node.js, ask
// for it through this function, so it says that the kernel has none. liburing makes its own system calls.
route!(syscall, |&[number, ..], next| {
    if CALLS_THAT_TURN_OFF.contains(&(number as i32)) {
        turn_off()
    } else {
        pause()
    }
    if number as i32 == IO_URING_SETUP { missing as *const () as usize } else { next }
});
