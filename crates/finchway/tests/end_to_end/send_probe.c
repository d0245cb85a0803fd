// Usage: send_probe CASE. Prints the result of sends on a socket pair, from a process with threads.
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#define WORD_COUNT (1 << 20)

static int pair[2];
static unsigned words[WORD_COUNT], received_words[WORD_COUNT + 1];

static void ignore_signal(int number) {}

static void start_timer(int flags, int interval_us) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal, .sa_flags = flags}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, interval_us}, {0, interval_us}}, 0);
}

static void start_thread(pthread_t *thread, void *(*function)(void *)) {
    sigset_t all_signals, own_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &own_signals);
    pthread_create(thread, 0, function, 0);
    pthread_sigmask(SIG_SETMASK, &own_signals, 0);
}

static void *wait_forever(void *unused) { return pause(), unused; }

static void *compare_stream(void *unused) {
    // Longer than the supervisor's interval between checks for signals.
    usleep(100000);
    long length = recv(pair[1], received_words, sizeof received_words, MSG_WAITALL);
    puts(length == sizeof words && !memcmp(words, received_words, length) ? "equal" : "different");
    return unused;
}

static long send_range(long offset, long length) {
    char *start = (char *)words + offset;
    struct iovec slices[] = {{start, length / 3}, {0, 0}, {start + length / 3, length - length / 3}};
    return sendmsg(pair[0], &(struct msghdr){.msg_iov = slices, .msg_iovlen = 3}, 0);
}

static void pass_descriptor_and_credentials(void) {
    int pipe_ends[2];
    pipe(pipe_ends);
    setsockopt(pair[1], SOL_SOCKET, SO_PASSCRED, &(int){1}, sizeof(int));
    struct {
        struct cmsghdr credentials_header;
        struct ucred credentials;
        struct cmsghdr rights_header;
        int descriptor;
    } control = {{CMSG_LEN(sizeof(struct ucred)), SOL_SOCKET, SCM_CREDENTIALS}, {getpid(), getuid(), getgid()},
                 {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, pipe_ends[0]};
    struct msghdr header = {0, 0, &(struct iovec){words, 1}, 1, &control, sizeof control};
    sendmsg(pair[0], &header, 0);
    memset(&control, 0, sizeof control);
    close(pipe_ends[0]);
    recvmsg(pair[1], &header, 0);
    char text[8] = "";
    write(pipe_ends[1], "passed", 6);
    read(control.descriptor, text, 6);
    printf("%s %s\n", text, control.credentials.pid && control.credentials.uid == getuid() ? "own user" : "other user");
}

// Replaces the first socket by a TCP connection whose peer never reads, and which the kernel then aborts.
static void connect_with_user_timeout(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    bind(listener, (void *)&address, sizeof address);
    listen(listener, 1);
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    pair[0] = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(pair[0], SOL_SOCKET, SO_SNDBUF, &(int){65536}, sizeof(int));
    setsockopt(pair[0], IPPROTO_TCP, TCP_USER_TIMEOUT, &(int){300}, sizeof(int));
    connect(pair[0], (void *)&address, sizeof address);
}

static int return_at_once(void *unused) { return 0; }

// Prints whether the kernel itself has executed a send of this process, which has one thread.
static void compare_process_id(void) {
    setsockopt(pair[1], SOL_SOCKET, SO_PASSCRED, &(int){1}, sizeof(int));
    send_range(0, 3);
    struct { struct cmsghdr header; struct ucred credentials; } control = {0};
    recvmsg(pair[1], &(struct msghdr){0, 0, &(struct iovec){received_words, 3}, 1, &control, sizeof control}, 0);
    puts(control.credentials.pid == getpid() ? "own process" : "other process");
}

int main(int argument_count, char **arguments) {
    const char *name = arguments[1];
    for (unsigned index = 0; index < WORD_COUNT; index++) words[index] = index;
    socketpair(AF_UNIX, strcmp(name, "batch") ? SOCK_STREAM : SOCK_DGRAM, 0, pair);
    if (!strcmp(name, "shared_table")) return waitpid(clone(return_at_once, words + WORD_COUNT, CLONE_FILES | SIGCHLD, 0), 0, 0) < 0;
    if (!strcmp(name, "process_id")) return compare_process_id(), 0;
    pthread_t thread;
    start_thread(&thread, wait_forever);
    if (!strcmp(name, "control")) return pass_descriptor_and_credentials(), 0;
    if (!strcmp(name, "batch")) {
        struct mmsghdr messages[] = {{{0, 0, &(struct iovec){words, 3}, 1}}, {{0}}, {{0, 0, &(struct iovec){words, 5}, 1}}, {{0, 0, &(struct iovec){0, 5}, 1}}};
        int count = sendmmsg(pair[0], messages, 4, 0);
        for (int index = 0; index < count; index++) printf("%u=%ld\n", messages[index].msg_len, read(pair[1], received_words, 99));
        return 0;
    }
    if (!strcmp(name, "large") || !strcmp(name, "frequent_signals")) {
        start_thread(&thread, compare_stream);
        if (!strcmp(name, "large")) {
            send_range(0, sizeof words);
        } else {
            start_timer(SA_RESTART, 500);
            for (long offset = 0; offset < sizeof words;) offset += send_range(offset, 512 - offset % 512);
        }
        close(pair[0]);
        return pthread_join(thread, 0);
    }
    if (!strcmp(name, "signal")) start_timer(0, 100000);
    if (!strcmp(name, "timeout")) setsockopt(pair[0], SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){0, 100000}, sizeof(struct timeval));
    if (!strcmp(name, "closed")) close(pair[1]);
    if (!strcmp(name, "aborted")) connect_with_user_timeout();
    while (send_range(0, sizeof words) > 0) {}
    puts(strerror(errno));
}
