//! A call that moves bytes keeps its count and its deadline, however often it is moved.

use super::compile;
use crate::Rig;

/// Each thread waits for a socket that has a timeout of 3 s, and says if that ends early, wrongly or not at all.
const TIMEOUTS: &str = r#"
#include <sys/socket.h>
static char bytes[1 << 20];
static double now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec + it.tv_nsec / 1e9;
}
static void *waits(void *way) {
    int pair[2], is_right;
    char got[9];
    struct msghdr message = {.msg_iov = &(struct iovec){got, 9}, .msg_iovlen = 1};
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    setsockopt(pair[0], SOL_SOCKET, (long)way < 3 ? SO_RCVTIMEO : SO_SNDTIMEO, &(struct timeval){3}, 16);
    if ((long)way == 2) write(pair[1], "part", 4);
    if ((long)way == 3) while (send(pair[0], bytes, sizeof bytes, MSG_DONTWAIT) > 0);
    double began = now();
    switch ((long)way) {
    case 0: is_right = read(pair[0], got, 9) < 0 && errno == EAGAIN; break;
    case 1: is_right = recvmsg(pair[0], &message, 0) < 0 && errno == EAGAIN; break;
    case 2: is_right = recv(pair[0], got, 9, MSG_WAITALL) == 4; break;
    case 3: is_right = write(pair[0], bytes, sizeof bytes) > 0 || errno == EAGAIN; break;
    }
    if (!is_right || now() - began < 2.99) dprintf(1, "way %ld ended wrongly\n", (long)way);
}
int main(void) {
    pthread_t threads[4];
    alarm(60);
    for (long way = 1; way < 4; way++) pthread_create(&threads[way], 0, waits, (void *)way);
    waits(0);
    for (long way = 1; way < 4; way++) pthread_join(threads[way], 0);
}
"#;

#[test]
fn a_sockets_timeout_neither_ends_early_nor_begins_anew() {
    let rig = Rig::new();
    compile(&rig, "timeouts", TIMEOUTS);
    let job = rig.start("--churn 5", "{ until read -t 0; do ./timeouts || exit; done; }");
    job.await_moves(4);
    assert_eq!(job.finish().expect(0, &[]), "");
}

#[test]
fn no_kind_of_read_from_an_endless_device_is_cut_short() {
    const READER: &str = r#"
#include <sys/uio.h>
static char bytes[16 << 20];
int main(void) {
    int device = open("/dev/urandom", O_RDONLY), half = sizeof bytes / 2;
    struct iovec halves[] = {{bytes, half}, {bytes + half, half}};
    while (poll(&(struct pollfd){0, POLLIN}, 1, 0) < 1) {
        if (pread(device, bytes, sizeof bytes, 0) != sizeof bytes) puts("pread");
        if (readv(device, halves, 2) != sizeof bytes) puts("readv");
        if (preadv(device, halves, 2, 0) != sizeof bytes) puts("preadv");
        if (preadv2(device, halves, 2, -1, 0) != sizeof bytes) puts("preadv2");
    }
}
"#;
    let rig = Rig::new();
    compile(&rig, "reader", READER);
    let job = rig.start("--churn 20", "./reader");
    job.await_moves(8);
    assert_eq!(job.finish().expect(0, &[]), "");
}

/// The move may be refused, but it stops the thread.
#[test]
fn a_recvmmsg_goes_on_to_its_last_message_and_leaves_no_error_behind() {
    const RECEIVER: &str = r#"
#include <sys/socket.h>
static int pair[2];
static void *sends(void *_) {
    char line;
    read(0, &line, 1), write(pair[1], "b", 1), write(pair[1], "c", 1);
}
int main(void) {
    char got[4] = "";
    pthread_t other;
    struct iovec places[] = {{got, 1}, {got + 1, 1}};
    struct mmsghdr all[] = {{{0, 0, places, 1}}, {{0, 0, places + 1, 1}}};
    socketpair(AF_UNIX, SOCK_DGRAM, 0, pair), write(pair[1], "a", 1);
    pthread_create(&other, 0, sends, 0);
    int count = recvmmsg(pair[0], all, 2, 0, 0), next = read(pair[0], got + 2, 1);
    printf("%d %d %s\n", count, next, got);
}
"#;
    let rig = Rig::new();
    compile(&rig, "receiver", RECEIVER);
    let job = rig.start("", "./receiver");
    rig.await_blocked("./receiver", libc::SYS_recvmmsg);
    rig.run(&rig.move_command("./receiver"));
    assert_eq!(job.finish().expect(0, &[]), "2 1 abc\n");
}
