// Usage: connect_probe CASE. Prints the result of a `connect`. It binds a socket in the working directory.
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/un.h>
#include <unistd.h>

static const struct sockaddr_un address = {AF_UNIX, "listener"};
static int listener;

static void ignore_signal(int number) {}

static void accept_connection(int number) { accept(listener, 0, 0); }

static void start_timer(void (*handler)(int), int flags, int interval_us) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handler, .sa_flags = flags}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, interval_us}, {0, interval_us}}, 0);
}

// Dissolving a datagram socket's association never blocks.
static int disconnect_repeatedly(void) {
    int descriptor = socket(AF_UNIX, SOCK_DGRAM, 0);
    start_timer(ignore_signal, 0, 200);
    for (int index = 0; index < 200000; index++)
        if (connect(descriptor, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr))) return -1;
    return 0;
}

static void *connect_to_listener(void *unused) {
    puts(connect(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&address, sizeof address) ? strerror(errno) : "connected");
    return 0;
}

static void *connect_with_signals(void *unused) {
    pthread_sigmask(SIG_SETMASK, &(sigset_t){0}, 0);
    return connect_to_listener(0);
}

// The kernel assigns SIGCHLD to the thread that has forked.
static void *connect_after_fork(void *unused) {
    if (fork()) return connect_to_listener(0);
    usleep(200000);
    if (!fork()) usleep(500000), listen(listener, 10);
    _exit(0);
}

int main(int argument_count, char **arguments) {
    const char *name = arguments[1];
    if (!strcmp(name, "frequent_signals")) return puts(disconnect_repeatedly() ? strerror(errno) : "connected") < 0;
    listener = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0);
    bind(listener, (void *)&address, sizeof address);
    listen(listener, 0);
    // This fills the backlog.
    connect(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&address, sizeof address);
    if (!strcmp(name, "identity")) {
        struct ucred peer = {0};
        getsockopt(accept(listener, 0, 0), SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer});
        return printf("%d:%d\n", peer.uid, peer.gid) < 0;
    }
    pthread_t thread;
    if (!strcmp(name, "worker_signal")) {
        sigset_t signals;
        sigfillset(&signals);
        pthread_sigmask(SIG_SETMASK, &signals, 0);
        start_timer(ignore_signal, 0, 100000);
        if (!fork()) close(1), close(2), sleep(10), listen(listener, 10), _exit(0);
        pthread_create(&thread, 0, connect_with_signals, 0);
        return pthread_join(thread, 0);
    }
    if (!strcmp(name, "worker_child")) {
        sigaction(SIGCHLD, &(struct sigaction){.sa_handler = ignore_signal, .sa_flags = SA_RESTART}, 0);
        pthread_create(&thread, 0, connect_after_fork, 0);
        connect_to_listener(0);
        return pthread_join(thread, 0);
    }
    int descriptor = socket(AF_UNIX, SOCK_STREAM, 0);
    if (!strcmp(name, "signal")) start_timer(ignore_signal, 0, 100000);
    if (!strcmp(name, "restart")) start_timer(accept_connection, SA_RESTART, 100000);
    if (!strcmp(name, "timeout")) setsockopt(descriptor, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){0, 100000}, sizeof(struct timeval));
    puts(connect(descriptor, (void *)&address, sizeof address) ? strerror(errno) : "connected");
}
