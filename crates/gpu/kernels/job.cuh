// What the host asks for. `src/batch.rs` has the same structures.
#pragma once

#include "warp.cuh"

enum Kind : u32 { COPY, ORDERED, COMBINE, FINISH };
enum Dtype : u32 { BF16, F16, F32 };

// Reported in place of a length.
const u32 MALFORMED = ~0u;

struct Operand {
  // Plain elements are aligned as one element is. A partial sum is aligned to 16 bytes, and 16 more
  // bytes may be read after its end.
  const u8* data;
  // For a partial sum, room for the offset of each block.
  u32* starts;
  u64 bytes;
};

struct Job {
  // First the plain operands, and then the partial sums.
  const Operand* operands;
  u8* out;
  // Where the host wants a copy of what is written to `out`, or null.
  u8* echo;
  u32 plain, partials;
  // A copy's elements are bytes.
  u32 elements;
  // The length of `out`.
  u32 room;
  u32 divisor;
  Kind kind;
  Dtype dtype;
};
