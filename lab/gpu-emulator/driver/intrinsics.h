// The parts of CUDA C++ that the kernel uses, for an ordinary compiler.
#pragma once

#include <cmath>
#include <cstring>

#include "threads.h"

#define KERNEL static void
#define INLINE inline
#define CALLED inline
#define UNROLLED
#define ROLLED
#define __shared__ static
#define HERE int line = __builtin_LINE()
using std::max, std::min;

static bool __syncthreads_or(bool value) {
  yield(AT_BARRIER, value);
  return is_any_at_barrier;
}
static void __syncthreads() { __syncthreads_or(false); }
static void __syncwarp(HERE) { exchange(line, 0); }

static unsigned __shfl_sync(unsigned, unsigned value, unsigned from, HERE) {
  return exchange(line, value)[from % 32];
}
static unsigned __shfl_up_sync(unsigned, unsigned value, unsigned by, HERE) {
  unsigned lane = threadIdx.x % 32;
  return exchange(line, value)[lane >= by ? lane - by : lane];
}

template <class Step> static unsigned reduce(int line, unsigned value, Step step) {
  const unsigned* all = exchange(line, value);
  return std::accumulate(all + 1, all + 32, all[0], step);
}
static bool __any_sync(unsigned, bool value, HERE) { return reduce(line, value, std::bit_or()); }
static unsigned __reduce_or_sync(unsigned, unsigned value, HERE) {
  return reduce(line, value, std::bit_or());
}
static unsigned __reduce_add_sync(unsigned, unsigned value, HERE) {
  return reduce(line, value, std::plus());
}
static unsigned __reduce_min_sync(unsigned, unsigned value, HERE) {
  return reduce(line, value, [](unsigned a, unsigned b) { return min(a, b); });
}
static unsigned __reduce_max_sync(unsigned, unsigned value, HERE) {
  return reduce(line, value, [](unsigned a, unsigned b) { return max(a, b); });
}

// The sum rounded toward `limit`, an infinity. To change the processor's mode would be far slower.
template <class Float> static Float add_toward(Float limit, Float a, Float b) {
  Float sum = a + b;
  if (sum == 0 && limit < 0) return std::signbit(a) || std::signbit(b) ? -0.0 : 0.0;
  if (!std::isfinite(a) || !std::isfinite(b)) return sum;
  Float lost = std::abs(a) >= std::abs(b) ? b - (sum - a) : a - (sum - b);
  return (limit > 0 ? lost > 0 : lost < 0) ? std::nextafter(sum, limit) : sum;
}
static float __fadd_rd(float a, float b) { return add_toward<float>(-INFINITY, a, b); }
static float __fadd_ru(float a, float b) { return add_toward<float>(INFINITY, a, b); }
static double __dadd_rd(double a, double b) { return add_toward<double>(-INFINITY, a, b); }
static double __dadd_ru(double a, double b) { return add_toward<double>(INFINITY, a, b); }
static float __fadd_rn(float a, float b) { return a + b; }
static float __fdiv_rn(float a, float b) { return a / b; }
static double __ddiv_rn(double a, double b) { return a / b; }
static float __double2float_rn(double value) { return value; }
static float __double2float_rz(double value) {
  float nearest = value;
  return std::abs(nearest) > std::abs(value) ? std::nextafter(nearest, 0.0f) : nearest;
}

static float from_half(unsigned short half) {
  int exponent = half >> 10 & 31, fraction = half & 1023;
  float size = std::ldexp((float)(exponent ? 1024 + fraction : fraction), max(exponent, 1) - 25);
  if (exponent == 31) size = fraction ? NAN : INFINITY;
  return half >> 15 ? -size : size;
}
static unsigned short nearest_half(float value) {
  float size = min(std::abs(value), 65536.0f);
  int exponent = max(std::ilogb(size), -14);
  int units = std::nearbyint(std::ldexp(size, 10 - exponent));
  return std::signbit(value) << 15 | ((exponent + 14 << 10) + units);
}

template <class To, class From> static To same_bits(From from) {
  To to;
  memcpy(&to, &from, sizeof to);
  return to;
}
static unsigned __float_as_uint(float a) { return same_bits<unsigned>(a); }
static float __uint_as_float(unsigned a) { return same_bits<float>(a); }
static long long __double_as_longlong(double a) { return same_bits<long long>(a); }
static double __longlong_as_double(long long a) { return same_bits<double>(a); }
static unsigned __funnelshift_r(unsigned low, unsigned high, unsigned by) {
  return ((unsigned long long)high << 32 | low) >> by % 32;
}
static int __popc(unsigned a) { return __builtin_popcount(a); }
static int __ffs(unsigned a) { return __builtin_ffs(a); }
static int __ffsll(long long a) { return __builtin_ffsll(a); }
static int __clz(unsigned a) { return a ? __builtin_clz(a) : 32; }
