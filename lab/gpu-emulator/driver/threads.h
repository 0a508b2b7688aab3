// Runs a block of a kernel's threads as fibres. Each runs alone until it synchronises, in a
// shuffled order, and each warp gets as far ahead as it can. So a missing barrier gives wrong bytes.
// Threads that synchronise in different ways, or leave while others wait, abort the process.
#pragma once

#include <algorithm>
#include <csetjmp>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <numeric>
#include <random>
#include <ucontext.h>
#include <vector>

static struct { unsigned x; } threadIdx, blockIdx;

static void require(bool is_so, const char* otherwise) {
  if (is_so) return;
  fprintf(stderr, "the emulated GPU: %s\n", otherwise);
  abort();
}

// Why a thread has stopped. Any other value is the source line at which it waits for its warp.
const int AT_END = -1, AT_BARRIER = -2;

struct Fibre {
  jmp_buf context;
  int stop;
  unsigned offered;
  char stack[64 << 10];
};

static Fibre fibres[1024];
static unsigned started_fibres, exchanged[32];
static bool is_any_at_barrier;
static jmp_buf scheduler;
static const std::function<void()>* kernel;

static void yield(int stop, unsigned value) {
  Fibre& own = fibres[threadIdx.x];
  own.stop = stop;
  own.offered = value;
  if (!_setjmp(own.context)) _longjmp(scheduler, 1);
}

// Returns what every lane of the warp has given.
static const unsigned* exchange(int line, unsigned value) {
  yield(line, value);
  return exchanged;
}

static void start_fibre(unsigned thread) {
  ucontext_t context;
  getcontext(&context);
  context.uc_stack = {fibres[thread].stack, 0, sizeof fibres[thread].stack};
  makecontext(&context, [] { for (;; (*kernel)()) yield(AT_END, 0); }, 0);
  threadIdx.x = thread;
  if (!_setjmp(scheduler)) setcontext(&context);
}

static void resume(unsigned thread) {
  threadIdx.x = thread;
  if (!_setjmp(scheduler)) _longjmp(fibres[thread].context, 1);
}

static std::vector<unsigned> shuffled(unsigned count) {
  static std::minstd_rand random;
  std::vector<unsigned> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::shuffle(order.begin(), order.end(), random);
  return order;
}

// Runs a warp to the next barrier or to its end, and says which.
static int run_warp(unsigned warp) {
  Fibre* lanes = fibres + 32 * warp;
  std::vector<unsigned> order = shuffled(32);
  do {
    std::reverse(order.begin(), order.end());
    for (unsigned lane : order) resume(32 * warp + lane);
    for (unsigned lane : order) {
      require(lanes[lane].stop == lanes[0].stop, "a warp's lanes wait at different places");
      exchanged[lane] = lanes[lane].offered;
    }
  } while (lanes[0].stop >= 0);
  return lanes[0].stop;
}

static void run_block(unsigned block, unsigned threads, const std::function<void()>& body) {
  while (started_fibres < threads) start_fibre(started_fibres++);
  blockIdx.x = block;
  kernel = &body;
  for (unsigned ended = 0; ended == 0;) {
    for (unsigned warp : shuffled(threads / 32)) ended += run_warp(warp) == AT_END;
    require(ended % (threads / 32) == 0, "a warp has left while others wait at a barrier");
    is_any_at_barrier = std::any_of(fibres, fibres + threads, [](Fibre& it) { return it.offered; });
  }
}
