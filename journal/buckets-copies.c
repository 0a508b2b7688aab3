/* Rival ways to give each rank of a server the one shared result. See buckets.md.
 *   cc -O2 -march=native -pthread buckets-copies.c && ./a.out THREADS MIB
 * Each thread stands for a rank. Eight in a row are a server, and share a result. */
#define _GNU_SOURCE
#include <immintrin.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { HUGE = 2 << 20, PIECE = 53248, COLLAPSE = 25 };
static long threads, bytes;
static pthread_barrier_t barrier;
static int results[8][2];

static double now(void) {
  struct timespec at;
  clock_gettime(CLOCK_MONOTONIC, &at);
  return at.tv_sec * 1e3 + at.tv_nsec / 1e6;
}

static char *map(int file, int flags, char *at) {
  if (!at) {
    at = mmap(0, bytes + HUGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    at += -(long)at & (HUGE - 1);
  }
  return mmap(at, bytes, PROT_READ | PROT_WRITE, flags | MAP_FIXED, file, 0);
}

static int create(int is_huge) {
  int file = memfd_create("copies", 0);
  if (ftruncate(file, bytes)) exit(1);
  char *all = map(file, MAP_SHARED, 0);
  for (long at = 0; at < bytes; at += is_huge ? HUGE : 4096) all[at] = 1;
  if (is_huge && madvise(all, bytes, COLLAPSE)) perror("collapse");
  munmap(all, bytes);
  return file;
}

static void stream(char *to, const char *from, long count) {
  for (long at = 0; at < count; at += 32) {
    if (at % 64 == 0) _mm_prefetch(from + at + 4096, _MM_HINT_T1);
    _mm256_stream_si256((__m256i *)(to + at), _mm256_load_si256((__m256i *)(from + at)));
  }
  _mm_sfence();
}

static void stream_bare(char *to, const char *from, long count) {
  for (long at = 0; at < count; at += 32)
    _mm256_stream_si256((__m256i *)(to + at), _mm256_load_si256((__m256i *)(from + at)));
  _mm_sfence();
}

static void moves(char *to, const char *from, long count) {
  asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(count)::"memory");
}

static void copy(void by(char *, const char *, long), char *to, char *from, long first, long wrap) {
  for (long count = bytes / PIECE, i = 0; i < count; i++) {
    long at = (first + i) % count * PIECE;
    by(to + at, from + at % wrap, PIECE);
  }
}

static void look(const char *from) {
  __m256i all = {0};
  for (long at = 0; at < bytes; at += 32) all ^= *(__m256i *)(from + at);
  asm volatile("" ::"x"(all));
}

#define TIME(name, turns, work)                                  \
  {                                                              \
    double best = 1e9;                                           \
    for (int turn = 0; turn < turns; turn++) {                   \
      pthread_barrier_wait(&barrier);                            \
      double start = now();                                      \
      work;                                                      \
      pthread_barrier_wait(&barrier);                            \
      double took = now() - start;                               \
      best = took < best ? took : best;                          \
    }                                                            \
    if (!rank) printf("%-64s %8.1f ms\n", name, best);           \
  }

static void *run(void *argument) {
  long rank = (long)argument, apart = rank % 8 * (bytes / PIECE / 8);
  int own[2], *result = results[rank / 8];
  TIME("allocate, small pages", 1, own[0] = create(0));
  TIME("allocate, huge pages", 1, own[1] = create(1));
  if (rank % 8 == 0) result[0] = create(0), result[1] = create(1);
  pthread_barrier_wait(&barrier);
  char *to[2], *from[2];
  for (int i = 0; i < 2; i++) to[i] = map(own[i], MAP_SHARED, 0), from[i] = map(result[i], MAP_SHARED, 0);
  TIME("first read of a new mapping, small", 1, look(to[0]));
  TIME("first read of a new mapping, huge", 1, look(to[1]));
  TIME("read, small", 4, look(to[0]));
  TIME("read, huge", 4, look(to[1]));
  TIME("copy, small from small, each from another place", 4, copy(stream, to[0], from[0], apart, bytes));
  TIME("copy, huge from small, each from another place", 4, copy(stream, to[1], from[0], apart, bytes));
  TIME("copy, huge from huge, each from another place", 4, copy(stream, to[1], from[1], apart, bytes));
  TIME("copy, huge from huge, in one order", 4, copy(stream, to[1], from[1], 0, bytes));
  TIME("copy, huge from small, in one order", 4, copy(stream, to[1], from[0], 0, bytes));
  TIME("copy, huge from huge, one order, no prefetch", 4, copy(stream_bare, to[1], from[1], 0, bytes));
  TIME("copy, huge from huge, one order, rep movsb", 4, copy(moves, to[1], from[1], 0, bytes));
  TIME("copy from the cache, as into a twin", 4, copy(stream, to[1], from[1], 0, 8 * PIECE));
  TIME("remap the result as copy-on-write, and read it", 2, look(map(result[1], MAP_PRIVATE, to[1])));
  TIME("and then write it, as the next step does", 1, memset(to[1], 2, bytes));
  map(own[1], MAP_SHARED, to[1]);
  TIME("write a bucket that has not been remapped", 3, memset(to[1], 2, bytes));
  return 0;
}

int main(int argc, char **argv) {
  if (argc != 3) return 2;
  threads = atol(argv[1]), bytes = atol(argv[2]) << 20;
  pthread_t all[64];
  pthread_barrier_init(&barrier, 0, threads);
  for (long rank = 0; rank < threads; rank++) pthread_create(all + rank, 0, run, (void *)rank);
  for (long rank = 0; rank < threads; rank++) pthread_join(all[rank], 0);
}
