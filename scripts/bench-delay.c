// Holds each packet of the tap device `delay` for so many microseconds, for `bench-run`. Not every kernel has netem.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { SLOTS = 256, FRAME_BYTES = 66000, OFFLOAD_HEADER_BYTES = 10 };
static struct { long due; int size; unsigned char bytes[FRAME_BYTES]; } held[SLOTS];

static long now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec * 1000000000L + it.tv_nsec;
}

int main(int count, char **words) {
    long delay = atol(words[1]) * 1000;
    int tap = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    struct ifreq request = {.ifr_name = "delay", .ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR};
    if (ioctl(tap, TUNSETIFF, &request) || ioctl(tap, TUNSETOFFLOAD, TUN_F_CSUM)) return 1;
    prctl(PR_SET_TIMERSLACK, 1), prctl(PR_SET_PDEATHSIG, SIGKILL), setpriority(PRIO_PROCESS, 0, -20);
    write(1, "\n", 1);
    for (unsigned first = 0, last = 0;;) {
        if (first == last) first = last = 0;
        while (last - first < SLOTS && (held[last % SLOTS].size = read(tap, held[last % SLOTS].bytes, FRAME_BYTES)) > 0) {
            // The kernel takes a frame only if it is addressed to the device.
            memcpy(held[last % SLOTS].bytes + OFFLOAD_HEADER_BYTES, "\2\0\0\0\0\1", 6);
            held[last++ % SLOTS].due = now() + delay;
        }
        for (; first != last && held[first % SLOTS].due <= now(); first++)
            write(tap, held[first % SLOTS].bytes, held[first % SLOTS].size);
        long left = first == last ? 999999999 : held[first % SLOTS].due - now();
        if (left > 0) ppoll(&(struct pollfd){tap, POLLIN}, last - first < SLOTS, &(struct timespec){0, left}, 0);
    }
}
