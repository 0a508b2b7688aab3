// One rank of a ring, which drives a network plugin as NCCL's proxy thread does, with no GPU, and checks every byte.
//
//     ring LIBRARY SYMBOL FOLDER RANK SIZE CHANNELS BYTES
//
// SYMBOL is ncclNetPlugin_v10 to _v12. The channels take the devices in turn.
//
// Each step is the messages of an all-reduce of BYTES. If that is 0 they have random sizes instead, and the
// buffers are checked for late writes and overwritten after use. Handles are exchanged through FOLDER, and the ring
// ends a few steps after a file called `stop` appears there. It prints when each step ended.
// While there is one called `hold`, the plugin is started but makes no connection.
// When one called `abort` appears, rank 0 takes its buffers back with requests open, and checks them once it has gone.
//
// RING_CLASS is the communicator's traffic class. RING_POLLED marks each receive as one that a GPU polls. RING_GPU
// registers the buffers as a GPU's, at addresses that the processor then cannot touch; it needs a BYTES of 0.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sched.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { SLOTS = 8, SLICE = 1 << 20, LARGEST = 12 << 20, POOL = 2 * LARGEST, GUARD = 4096, POISON = 0xa5 };

// The functions that all the versions have alike, from the seventh entry on.
typedef struct {
  int (*accept)(void *listener, void **comm, void **device);
  int (*regMr)(void *comm, void *data, size_t size, int type, void **mr);
  void *regMrDmaBuf;
  int (*deregMr)(void *comm, void *mr);
  int (*isend)(void *comm, void *data, size_t size, int tag, void *mr, void *event, void **request);
  int (*irecv)(void *comm, int n, void **data, size_t *sizes, int *tags, void **mrs, void **events, void **request);
  void *iflush;
  int (*test)(void *request, int *done, int *sizes);
  int (*closeSend)(void *), (*closeRecv)(void *), (*closeListen)(void *);
} Common;

typedef struct {
  const char *name;
  union { int (*v10)(void *log, void *profiler), (*v11)(void **context, uint64_t, int *config, void *log, void *); } init;
  int (*devices)(int *count), (*getProperties)(int device, void *properties);
  union { int (*v10)(int, void *handle, void **), (*v11)(void *context, int, void *handle, void **); } listen;
  union { int (*v10)(int, int *config, void *handle, void **, void **), (*v11)(void *, int, void *handle, void **, void **); } connect;
  Common is;
} Net;

typedef struct {
  void *comm, *mr, *requests[SLOTS];
  // The same memory, as this program and as the plugin know it.
  char *buffer, *lent;
  size_t used[SLOTS];
  uint64_t posted, done;
} Side;

static const Net *net;
static const char *folder;
static char *pool;
static size_t slice;
static void *hint;

#define FAIL(code, ...) (fprintf(stderr, __VA_ARGS__), fputc('\n', stderr), exit(code))
#define CALL(call) do { int result = (call); if (result) FAIL(3, "error %d from %s", result, #call); } while (0)

static void logger(int level, unsigned long flags, const char *file, int line, const char *format, ...) {
  va_list arguments;
  va_start(arguments, format);
  if (level == 2) vfprintf(stderr, format, arguments), fputc('\n', stderr);
  va_end(arguments);
}

static uint64_t mix(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9, x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

// A message is a part of the pool that both its ends can work out.
static const char *message(int sender, int channel, uint64_t number, size_t *size) {
  uint64_t draw = mix(number << 16 | sender << 8 | channel), kind = draw % 256;
  *size = slice ? slice : kind < 8 ? 0 : mix(draw) % (kind == 8 ? LARGEST : (size_t)2 << kind % 20);
  return pool + (draw >> 8) % (POOL - LARGEST);
}

static void publish(const char *name, const void *data, size_t size) {
  char path[4096], draft[4200];
  snprintf(path, sizeof path, "%s/%s", folder, name), snprintf(draft, sizeof draft, "%s.draft", path);
  FILE *file = fopen(draft, "w");
  if (!file || !fwrite(data, size, 1, file) || fclose(file) || rename(draft, path)) FAIL(2, "cannot write %s", path);
}

static int fetch(const char *name, void *data, size_t size) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", folder, name);
  FILE *file = fopen(path, "r");
  int found = file && fread(data, 1, size, file) == size;
  if (file) fclose(file);
  return found;
}

static void expect_poison(const char *at, size_t size, const char *problem) {
  if (size && (*at != (char)POISON || memcmp(at, at + 1, size - 1))) FAIL(1, "WRONG: %s", problem);
}

static size_t buffer_bytes(void) { return SLOTS * ((slice ? slice : LARGEST) + GUARD); }

// Posts at most one request and tests the oldest. Says whether anything happened.
static int progress(Side *side, int sends, uint64_t limit, int sender, int channel) {
  size_t size, stride = (slice ? slice : LARGEST) + GUARD;
  uint64_t before = side->posted + side->done;
  int slot = side->posted % SLOTS, tag = 0, done = 0, got = -1;
  char *at = side->buffer + slot * stride, *lent = side->lent + slot * stride;
  if (side->posted < limit && side->posted < side->done + (slice ? SLOTS / 2 : SLOTS)) {
    const char *data = message(sender, channel, side->posted, &size);
    void *event = NULL, **request = &side->requests[slot];
    size_t room = stride - GUARD;
    if (sends) {
      if (!slice) memcpy(at, data, size);
      CALL(net->is.isend(side->comm, slice ? (void *)data : lent, size, tag, side->mr, NULL, request));
    } else {
      expect_poison(at, side->used[slot], "a buffer was written after its receive was done");
      *request = hint;
      CALL(net->is.irecv(side->comm, 1, (void **)&lent, &room, &tag, &side->mr, &event, request));
    }
    side->posted += *request != NULL;
  }
  slot = side->done % SLOTS, at = side->buffer + slot * stride;
  if (side->done < side->posted) CALL(net->is.test(side->requests[slot], &done, &got));
  if (done) {
    const char *data = message(sender, channel, side->done, &size);
    if ((size_t)got != size || (!sends && memcmp(at, data, size)))
      FAIL(1, "WRONG: message %lu of channel %d, of %zu bytes and not %d", side->done, channel, size, got);
    if (!sends) expect_poison(at + size, GUARD, "a receive wrote beyond its message");
    if (!slice) memset(at, POISON, side->used[slot] = size);
    side->done++;
  }
  return side->posted + side->done != before;
}

static void make_buffer(Side *side, int sends, int is_gpus) {
  size_t bytes = buffer_bytes();
  if (is_gpus) {
    int file = memfd_create("gpu", 0);
    CALL(ftruncate(file, bytes));
    side->buffer = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    side->lent = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  } else {
    side->buffer = side->lent = malloc(bytes);
  }
  memset(side->buffer, POISON, bytes);
  // Messages of a fixed size are sent from the pool.
  int from_pool = sends && slice;
  CALL(net->is.regMr(side->comm, from_pool ? pool : side->lent, from_pool ? POOL : bytes, is_gpus ? 2 : 1, &side->mr));
  if (is_gpus) CALL(mprotect(side->lent, bytes, PROT_NONE));
}

static void abort_ring(Side (*sides)[2], int channels) {
  for (int channel = 0; channel < channels; channel++) {
    Side *in = &sides[channel][0];
    CALL(net->is.deregMr(in->comm, in->mr));
    memset(in->buffer, POISON, buffer_bytes());
    // NCCL's next buffer may be at the same address, and have the same key.
    CALL(net->is.regMr(in->comm, in->lent, buffer_bytes(), 1, &in->mr));
    CALL(net->is.closeSend(sides[channel][1].comm));
  }
  fprintf(stderr, "the buffers have been taken back\n");
  while (fetch("abort", pool, 0)) usleep(10000);
  for (int channel = 0; channel < channels; channel++)
    expect_poison(sides[channel][0].buffer, buffer_bytes(), "a buffer was written after it was deregistered");
  exit(0);
}

int main(int count, char **words) {
  if (count != 8) FAIL(2, "usage: ring LIBRARY SYMBOL FOLDER RANK SIZE CHANNELS BYTES");
  void *library = dlopen(words[1], RTLD_NOW), *context = NULL, *device = NULL;
  if (!library || !(net = dlsym(library, words[2]))) FAIL(2, "%s", dlerror());
  folder = words[3];
  int rank = atoi(words[4]), size = atoi(words[5]), channels = atoi(words[6]), previous = (rank + size - 1) % size;
  int is_v10 = strstr(words[2], "v10") != NULL, config = atoi(getenv("RING_CLASS") ?: "-1"), devices;
  hint = (void *)(uintptr_t)(getenv("RING_POLLED") != NULL);
  time_t looked_at = 0;

  // As in NCCL, a chunk is two slices, and a rank passes each on when it has come.
  size_t share = strtoul(words[7], NULL, 10) / channels / size / 2, loops = (share + SLICE - 1) / SLICE;
  slice = loops ? share / loops : 0;
  uint64_t lead = slice ? 2 : SLOTS, each_step = slice ? loops * 4 * (size - 1) : 4 * SLOTS;
  pool = malloc(POOL);
  for (size_t at = 0; at < POOL / 8; at++) ((uint64_t *)pool)[at] = mix(at + 1);

  CALL(is_v10 ? net->init.v10(logger, NULL) : net->init.v11(&context, 1, &config, logger, NULL));
  CALL(net->devices(&devices));
  unsigned char properties[256];
  memset(properties, POISON, sizeof properties);
  CALL(net->getProperties(0, properties));
  size_t defined = is_v10 ? 104 : strstr(words[2], "v11") ? 112 : 128;
  expect_poison((char *)properties + defined, sizeof properties - defined, "the properties are too long");

  fprintf(stderr, "the plugin has started\n");
  while (fetch("hold", properties, 0)) usleep(1000);

  Side (*sides)[2] = calloc(channels, sizeof *sides);
  for (int channel = 0; channel < channels; channel++) {
    char handle[128] = {0}, name[64];
    void *listener, **out = &sides[channel][1].comm, **in = &sides[channel][0].comm;
    int own = channel % devices;
    CALL(is_v10 ? net->listen.v10(own, handle, &listener) : net->listen.v11(context, own, handle, &listener));
    sprintf(name, "handle-%d-%d", rank, channel), publish(name, handle, sizeof handle);
    for (sprintf(name, "handle-%d-%d", (rank + 1) % size, channel); !fetch(name, handle, sizeof handle);) usleep(1000);
    while (!*out || !*in) {
      if (!*out) CALL(is_v10 ? net->connect.v10(own, &config, handle, out, &device) : net->connect.v11(context, own, handle, out, &device));
      if (!*in) CALL(net->is.accept(listener, in, &device));
    }
    CALL(net->is.closeListen(listener));
    for (int sends = 0; sends < 2; sends++) make_buffer(&sides[channel][sends], sends, getenv("RING_GPU") != NULL);
  }

  for (uint64_t step = 0, last = -1; step <= last; step++) {
    for (int finished = 0; finished < channels;) {
      int moved = finished = 0;
      for (int channel = 0; channel < channels; channel++) {
        Side *in = &sides[channel][0], *out = &sides[channel][1];
        uint64_t end = (step + 1) * each_step;
        moved |= progress(in, 0, end, previous, channel);
        moved |= progress(out, 1, in->done + lead < end ? in->done + lead : end, rank, channel);
        finished += in->done == end && out->done == end;
      }
      if (!moved) sched_yield();
      if (rank == 0 && time(NULL) != looked_at && time(&looked_at) && fetch("abort", pool, 0)) abort_ring(sides, channels);
    }
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    printf("step %lu %ld.%06ld\n", step, now.tv_sec, now.tv_nsec / 1000), fflush(stdout);
    if (last == (uint64_t)-1 && !fetch("last", &last, sizeof last) && rank == 0 && fetch("stop", pool, 0))
      last = step + size, publish("last", &last, sizeof last);
  }

  for (int channel = 0; channel < channels; channel++) {
    for (Side *side = sides[channel]; side < sides[channel] + 2; side++) CALL(net->is.deregMr(side->comm, side->mr));
    CALL(net->is.closeRecv(sides[channel][0].comm));
    CALL(net->is.closeSend(sides[channel][1].comm));
  }
  dlclose(library);
  puts("every byte was right");
}
