// What all the kernels' files use. A warp works on one block of 256 elements, and each of its lanes
// on 8 consecutive elements. No file includes a system header, so NVRTC needs no toolkit.
#pragma once

typedef unsigned char u8;
typedef unsigned short u16;
typedef unsigned u32;
typedef unsigned long long u64;

// The emulator has its own forms of these.
#ifdef __CUDACC__
#define KERNEL extern "C" __global__ __launch_bounds__(32 * WARPS, 1) void
#define INLINE __device__ __forceinline__
#define CALLED __device__ __noinline__
#define UNROLLED _Pragma("unroll")
#define ROLLED _Pragma("unroll 1")

INLINE float from_half(u16 half) {
  float value;
  asm("cvt.f32.f16 %0, %1;" : "=f"(value) : "h"(half));
  return value;
}

INLINE u16 nearest_half(float value) {
  u16 half;
  asm("cvt.rn.f16.f32 %0, %1;" : "=h"(half) : "f"(value));
  return half;
}
#endif

#define EACH(i) UNROLLED for (u32 i = 0; i < 8; i++)

const u32 WARPS = 16, ALL_LANES = ~0u, BLOCK = 256;
const u64 SIGN = (u64)1 << 63;

struct alignas(16) Quad {
  u32 word[4];
};

INLINE u32 lane() { return threadIdx.x % 32; }
INLINE u32 warp() { return threadIdx.x / 32; }
INLINE u64 bits_of(double value) { return __double_as_longlong(value); }
INLINE double double_of(u64 bits) { return __longlong_as_double(bits); }

// How many elements the block has, which is fewer at a ragged end.
INLINE u32 count_of(u32 block, u32 elements) { return min(elements - block * BLOCK, BLOCK); }

// The sum of `value` over the lanes before this lane, and over all lanes.
struct Prefix {
  u32 before, total;

  INLINE explicit Prefix(u32 value) {
    u32 through = value;
    UNROLLED for (u32 step = 1; step < 32; step *= 2) {
      u32 below = __shfl_up_sync(ALL_LANES, through, step);
      if (lane() >= step) through += below;
    }
    before = through - value;
    total = __shfl_sync(ALL_LANES, through, 31);
  }
};
