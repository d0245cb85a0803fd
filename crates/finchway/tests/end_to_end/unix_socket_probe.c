// Usage: unix_socket_probe METHOD PATH. Prints the result of one attempt to reach a datagram socket.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

// Static, so that a build without PIE has addresses of 32 bits.
static struct sockaddr_un address = {AF_UNIX};
static char payload[] = "x";

static long connect_through_ring(int descriptor) {
    struct io_uring_params parameters = {0};
    int ring = syscall(SYS_io_uring_setup, 1, &parameters);
    if (ring < 0) return -1;
    char *queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *entry = mmap(0, 64, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    *entry = (struct io_uring_sqe){.opcode = IORING_OP_CONNECT, .fd = descriptor, .addr = (long)&address, .off = sizeof address};
    *(unsigned *)(queues + parameters.sq_off.tail) = 1;
    syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0);
    errno = -((struct io_uring_cqe *)(queues + parameters.cq_off.cqes))->res;
    return errno ? -1 : 0;
}

static void *toggle_family(void *unused) {
    for (;;) *(volatile sa_family_t *)&address.sun_family ^= AF_UNIX;
}

static long connect_while_address_changes(int descriptor) {
    pthread_t thread;
    pthread_create(&thread, 0, toggle_family, 0);
    struct sockaddr_un peer;
    for (int index = 0; index < 20000; index++) {
        connect(descriptor, (void *)&address, sizeof address);
        if (!getpeername(descriptor, (void *)&peer, &(socklen_t){sizeof peer})) return 0;
    }
    return errno = EACCES, -1;
}

static long send_while_address_changes(int descriptor) {
    pthread_t thread;
    pthread_create(&thread, 0, toggle_family, 0);
    for (int index = 0; index < 20000; index++)
        if (sendto(descriptor, payload, 1, 0, (void *)&address, sizeof address) == 1) return 0;
    return errno = EACCES, -1;
}

static int swapped_descriptor, candidates[2];

static void *swap_descriptor_and_family(void *unused) {
    for (unsigned index = 0;; index++) {
        dup2(candidates[index % 2], swapped_descriptor);
        *(volatile sa_family_t *)&address.sun_family = index % 2 * AF_UNIX;
    }
}

static int swap_in_own_process(void *unused) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    return swap_descriptor_and_family(unused) != 0;
}

// The check can see a stream socket without a path, and the kernel the datagram socket with it.
static long send_while_descriptor_changes(int descriptor, int uses_process) {
    candidates[0] = socket(AF_UNIX, SOCK_STREAM, 0), candidates[1] = descriptor;
    swapped_descriptor = dup(descriptor);
    pthread_t thread;
    static char stack[65536];
    if (uses_process) clone(swap_in_own_process, stack + sizeof stack, CLONE_VM | CLONE_FILES, 0);
    else pthread_create(&thread, 0, swap_descriptor_and_family, 0);
    struct msghdr header = {&address, sizeof address, &(struct iovec){payload, 1}, 1};
    for (int index = 0; index < 20000; index++)
        if (sendmsg(swapped_descriptor, &header, 0) == 1) return 0;
    return errno = EACCES, -1;
}

#ifdef __x86_64__
static long call_32_bit(long number, long first, void *second, long third) {
    int result;
    __asm__ volatile("int $0x80" : "=a"(result) : "a"(number), "b"(first), "c"(second), "d"(third), "S"(0) : "memory", "r8", "r9", "r10", "r11");
    return result < 0 ? errno = -result, -1 : 0;
}
#endif

static long attempt_method(const char *method, int descriptor) {
    struct iovec slice = {payload, 1};
    struct msghdr header = {&address, sizeof address, &slice, 1};
    if (!strcmp(method, "connect")) return connect(descriptor, (void *)&address, sizeof address);
    if (!strcmp(method, "sendto")) return sendto(descriptor, payload, 1, 0, (void *)&address, sizeof address);
    if (!strcmp(method, "sendmsg")) return sendmsg(descriptor, &header, 0);
    if (!strcmp(method, "sendmmsg")) {
        // Only the second message has a path. The first goes to the socket's own abstract name.
        struct sockaddr_un own_address = {AF_UNIX};
        socklen_t length = sizeof own_address;
        bind(descriptor, (void *)&own_address, sizeof(sa_family_t));
        getsockname(descriptor, (void *)&own_address, &length);
        struct mmsghdr messages[] = {{{&own_address, length, &slice, 1}}, {header}};
        long count = sendmmsg(descriptor, messages, 2, 0);
        return count == 1 ? errno = EACCES, -1 : count;
    }
    if (!strcmp(method, "io_uring")) return connect_through_ring(descriptor);
    if (!strcmp(method, "race")) return connect_while_address_changes(descriptor);
    if (!strcmp(method, "send_race")) return send_while_address_changes(descriptor);
    if (!strcmp(method, "descriptor_race")) return send_while_descriptor_changes(descriptor, 0);
    if (!strcmp(method, "process_race")) return send_while_descriptor_changes(descriptor, 1);
#ifdef __x86_64__
    static unsigned words[6], header_32_bit[8];
    header_32_bit[0] = (long)&address, header_32_bit[1] = sizeof address;
    words[0] = descriptor, words[1] = (long)payload, words[2] = 1, words[4] = (long)&address, words[5] = sizeof address;
    if (!strcmp(method, "connect32")) return call_32_bit(362, descriptor, &address, sizeof address);
    if (!strcmp(method, "sendmsg32")) return call_32_bit(370, descriptor, header_32_bit, 0);
    if (!strcmp(method, "sendmmsg32")) return call_32_bit(345, descriptor, header_32_bit, 1);
    if (!strcmp(method, "socketcall")) return call_32_bit(102, 11, words, 0);
#endif
    return errno = ENOSYS, -1;
}

int main(int argument_count, char **arguments) {
    int descriptor = socket(AF_UNIX, SOCK_DGRAM, 0);
    strncpy(address.sun_path, arguments[2], sizeof address.sun_path - 1);
    // With a third argument, the probe binds the socket itself.
    if (argument_count > 3) bind(socket(AF_UNIX, SOCK_DGRAM, 0), (void *)&address, sizeof address);
    puts(attempt_method(arguments[1], descriptor) < 0 ? strerror(errno) : "reached");
}
