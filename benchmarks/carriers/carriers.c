// What one hop costs on each carrier that an emulated link could use. See journal/link-carrier.md.
//
//     cc -O2 -o /tmp/carriers benchmarks/carriers/carriers.c && /tmp/carriers
//
// Every frame is copied into the carrier's buffer and out again, as a switch must do.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/futex.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { FRAME_BYTES = 1045, BATCH = 16, RING_FRAMES = 1024, ROUNDS = 5 };
static const double TRIAL_S = 0.2;

enum carrier { EACH, MMSG, GSO, PACKED, TCP, UNIX_STREAM, UNIX_PACKED, RING, CARRIERS };
static const char *NAMES[] = {
    "UDP, a datagram for each frame", "The same, by `sendmmsg` and `recvmmsg`", "UDP with GSO and GRO",
    "UDP, many frames in a datagram", "TCP", "Unix stream", "Unix datagrams of many frames",
    "A ring in shared memory, with a futex",
};

struct ring {
    _Atomic unsigned written, sleeping;
    _Alignas(64) unsigned read;
    _Alignas(64) char frames[RING_FRAMES][FRAME_BYTES];
};

struct end {
    enum carrier carrier;
    int socket;
    struct ring *out, *in;
};

static char frames[BATCH][FRAME_BYTES], staged[BATCH][FRAME_BYTES];
static struct iovec vectors[BATCH];
static struct mmsghdr messages[BATCH];

static long must(long result) {
    if (result < 0) perror("carriers"), exit(1);
    return result;
}

static double seconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static void set(int socket, int level, int option, int value) {
    must(setsockopt(socket, level, option, &value, sizeof value));
}

static int bound(int type, struct sockaddr_in *address) {
    int it = must(socket(AF_INET, type, 0));
    *address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    must(bind(it, (void *)address, sizeof *address));
    must(getsockname(it, (void *)address, &(socklen_t){sizeof *address}));
    return it;
}

static void join(enum carrier carrier, struct end ends[2]) {
    int pair[2];
    struct sockaddr_in at[2];
    if (carrier >= UNIX_STREAM) {
        must(socketpair(AF_UNIX, carrier == UNIX_STREAM ? SOCK_STREAM : SOCK_DGRAM, 0, pair));
    } else if (carrier == TCP) {
        int listener = bound(SOCK_STREAM, &at[1]);
        must(listen(listener, 1));
        must(connect(pair[0] = bound(SOCK_STREAM, &at[0]), (void *)&at[1], sizeof *at));
        pair[1] = must(accept(listener, NULL, NULL));
        close(listener);
    } else {
        for (int i = 0; i < 2; i++) pair[i] = bound(SOCK_DGRAM, &at[i]);
        for (int i = 0; i < 2; i++) must(connect(pair[i], (void *)&at[!i], sizeof *at));
    }
    struct ring *rings = mmap(0, 2 * sizeof *rings, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANON, -1, 0);
    memset(rings, 0, 2 * sizeof *rings);
    for (int i = 0; i < 2; i++) {
        if (carrier == TCP) set(pair[i], SOL_TCP, TCP_NODELAY, 1);
        if (carrier == GSO) set(pair[i], SOL_UDP, UDP_SEGMENT, FRAME_BYTES), set(pair[i], SOL_UDP, UDP_GRO, 1);
        ends[i] = (struct end){carrier, pair[i], &rings[i], &rings[!i]};
    }
}

// Only one batch is ever in flight, so nothing can overflow.
static void give(struct end *end, int count) {
    if (end->carrier == RING) {
        struct ring *ring = end->out;
        for (int i = 0; i < count; i++)
            memcpy(ring->frames[(ring->written + i) % RING_FRAMES], frames[i], FRAME_BYTES);
        ring->written += count;
        if (ring->sleeping) syscall(SYS_futex, &ring->written, FUTEX_WAKE, 1);
        return;
    }
    for (int i = 0; i < count; i++) memcpy(staged[i], frames[i], FRAME_BYTES);
    if (end->carrier == EACH)
        for (int i = 0; i < count; i++) must(send(end->socket, staged[i], FRAME_BYTES, 0));
    else if (end->carrier == MMSG)
        must(sendmmsg(end->socket, messages, count, 0));
    else
        must(send(end->socket, staged, count * FRAME_BYTES, 0));
}

static void take(struct end *end, int count) {
    if (end->carrier == RING) {
        struct ring *ring = end->in;
        while (ring->written == ring->read) {
            ring->sleeping = 1;
            syscall(SYS_futex, &ring->written, FUTEX_WAIT, ring->read, NULL);
            ring->sleeping = 0;
        }
        for (int i = 0; i < count; i++) memcpy(frames[i], ring->frames[ring->read++ % RING_FRAMES], FRAME_BYTES);
        return;
    }
    for (long got = 0, wanted = count * FRAME_BYTES; got < wanted;) {
        long whole = got / FRAME_BYTES;
        got += end->carrier == MMSG
                   ? FRAME_BYTES * must(recvmmsg(end->socket, messages + whole, count - whole, MSG_WAITFORONE, NULL))
                   : must(recv(end->socket, (char *)staged + got, wanted - got, 0));
    }
    for (int i = 0; i < count; i++) memcpy(frames[i], staged[i], FRAME_BYTES);
}

static void pin(int cpu) {
    cpu_set_t only = {0};
    CPU_SET(cpu, &only);
    must(sched_setaffinity(0, sizeof only, &only));
}

struct cost {
    double cpu_ns_a_frame, us_a_hop;
};

// With `apart`, a process on another processor sends each batch back, and both sleep while they wait.
static struct cost trial(enum carrier carrier, int count, int apart) {
    struct end ends[2];
    join(carrier, ends);
    clockid_t theirs;
    pid_t child = apart ? must(fork()) : 0;
    if (apart && !child)
        for (pin(sysconf(_SC_NPROCESSORS_ONLN) - 1);;) take(&ends[1], count), give(&ends[1], count);
    double began = seconds(CLOCK_MONOTONIC), cpu = -seconds(CLOCK_PROCESS_CPUTIME_ID), hops = 0, lasted;
    do {
        for (int i = 0; i < 16; i++, hops += 1 + apart) give(&ends[0], count), take(&ends[!apart], count);
    } while ((lasted = seconds(CLOCK_MONOTONIC) - began) < TRIAL_S);
    cpu += seconds(CLOCK_PROCESS_CPUTIME_ID);
    if (apart) clock_getcpuclockid(child, &theirs), cpu += seconds(theirs), kill(child, SIGKILL), wait(NULL);
    close(ends[0].socket), close(ends[1].socket), munmap(ends[0].out, 2 * sizeof(struct ring));
    return (struct cost){cpu * 1e9 / (hops * count), lasted * 1e6 / hops};
}

static int by_size(const void *a, const void *b) { return *(double *)a > *(double *)b ? 1 : -1; }

int main(void) {
    for (int i = 0; i < BATCH; i++) {
        vectors[i] = (struct iovec){staged[i], FRAME_BYTES};
        messages[i].msg_hdr = (struct msghdr){.msg_iov = &vectors[i], .msg_iovlen = 1};
    }
    pin(0);
    static double figures[CARRIERS][4][ROUNDS];
    for (int round = 0; round < ROUNDS; round++)
        for (int it = 0; it < CARRIERS; it++) {
            struct cost awake = trial(it, BATCH, 0), woken = trial(it, BATCH, 1), lone = trial(it, 1, 1);
            double row[] = {1e3 / awake.cpu_ns_a_frame, awake.cpu_ns_a_frame / FRAME_BYTES,
                            woken.cpu_ns_a_frame / FRAME_BYTES, lone.us_a_hop};
            for (int column = 0; column < 4; column++) figures[it][column][round] = row[column];
        }
    puts("| Carrier | M frames a core-second | ns a byte | With a wake-up for each batch | One frame, us |");
    for (int it = 0; it < CARRIERS; it++) {
        printf("| %s |", NAMES[it]);
        for (int column = 0; column < 4; column++) {
            double *all = figures[it][column];
            qsort(all, ROUNDS, sizeof *all, by_size);
            printf(" %.2f (%.2f to %.2f) |", all[ROUNDS / 2], all[0], all[ROUNDS - 1]);
        }
        puts("");
    }
}
