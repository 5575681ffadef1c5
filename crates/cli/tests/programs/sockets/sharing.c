// A server that serves one connection at a time in each of its processes: `sharing WAY PROCESSES [PORT]`.
// With a port, it stands for the kernel's way: all share one listener, and a process that ends is replaced.
// A request is one letter and a number, which goes to the file `served`.
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

static int listener, poller;
static const char *way;

static int is(const char *name) { return !strcmp(way, name); }

static void open_listener(int port) {
    struct sockaddr_in address = {AF_INET, htons(port)};
    int polls = is("poll") || is("edge") || is("exclusive"), yes = 1, seconds = 600;
    listener = socket(AF_INET, SOCK_STREAM | (polls ? SOCK_NONBLOCK : 0), 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    if (is("deferred")) setsockopt(listener, IPPROTO_TCP, TCP_DEFER_ACCEPT, &seconds, sizeof seconds);
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 128)) exit(9);
}

static void serve(int client) {
    char request[5] = {0}, byte;
    if (recv(client, request, 4, MSG_WAITALL) != 4) exit(8);
    int log = open("served", O_WRONLY | O_APPEND | O_CREAT, 0666);
    dprintf(log, "%s\n", request), close(log), write(client, request, 4);
    if (*request == 'h') read(client, &byte, 1);
    // As a loop does that is told of a connection, and has a client's request to finish before it calls `accept`.
    if (strchr("pt", *request)) {
        poll(&(struct pollfd){listener, POLLIN}, 1, -1), write(client, "?", 1), read(client, &byte, 1);
        if (*request == 't') close(client), accept(listener, 0, 0), write(open("served", O_WRONLY | O_APPEND), "tick\n", 5), pause();
        int next = accept(listener, 0, 0);
        write(client, read(next, &byte, 1) ? "-" : "!", 1), close(next);
    }
    // These act once a connection waits that this process has not accepted.
    if (strchr("ekcs", *request)) poll(&(struct pollfd){listener, POLLIN}, 1, -1);
    close(client);
    if (*request == 'e' || *request == 'x') exit(0);
    if (*request == 'k') raise(SIGKILL);
    if (*request == 's') shutdown(listener, SHUT_RDWR);
    if (*request == 's' || *request == 'c') close(listener), open_listener(80);
}

static void work(void) {
    struct epoll_event event = {EPOLLIN | (is("edge") ? EPOLLET : EPOLLEXCLUSIVE)};
    if (is("edge") || is("exclusive")) epoll_ctl(poller = epoll_create1(0), EPOLL_CTL_ADD, listener, &event);
    for (int client;;) {
        if (is("poll") || is("select")) poll(&(struct pollfd){listener, POLLIN}, 1, -1);
        if (poller) epoll_wait(poller, &event, 1, -1);
        while ((client = accept(listener, 0, 0)) >= 0 && (serve(client), is("edge"))) {}
    }
}

int main(int count, char **arguments) {
    int processes = atoi(arguments[2]);
    way = arguments[1], open_listener(count > 3 ? atoi(arguments[3]) : 80);
    if (count == 3 && processes == 1) work();
    struct sockaddr_in address;
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    if (count > 3) dprintf(1, "127.0.0.1:%d\n", ntohs(address.sin_port));
    for (int started = 0, parent = getpid();; started++) {
        if (started >= processes) wait(0);
        if (!fork()) prctl(PR_SET_PDEATHSIG, SIGKILL), getppid() == parent ? work() : exit(0);
    }
}
