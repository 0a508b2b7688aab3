// Loads and stores a lane's 8 elements, at any alignment and at a ragged end.
#pragma once

#include "job.cuh"

// `widen` takes an element's bits, and `nearest` gives them. Every NaN becomes the canonical one.
struct Bf16 {
  static const u32 BYTES = 2;
  static INLINE float widen(u32 bits) { return __uint_as_float(bits << 16); }
  static INLINE u32 nearest(float value) {
    u32 bits = __float_as_uint(value);
    return value != value ? 0x7FC0 : (bits + 0x7FFF + (bits >> 16 & 1)) >> 16;
  }
};

struct Half {
  static const u32 BYTES = 2;
  static INLINE float widen(u32 bits) { return from_half(bits); }
  static INLINE u32 nearest(float value) { return value != value ? 0x7E00 : nearest_half(value); }
};

struct Single {
  static const u32 BYTES = 4;
  static INLINE float widen(u32 bits) { return __uint_as_float(bits); }
  static INLINE u32 nearest(float value) {
    return value != value ? 0x7FC00000 : __float_as_uint(value);
  }
};

template <class Use> INLINE void with_type(Dtype dtype, Use use) {
  if (dtype == BF16) use(Bf16());
  else if (dtype == F16) use(Half());
  else use(Single());
}

template <class Type> INLINE u32 nearest(Type, float value) { return Type::nearest(value); }

// Rounding to odd first makes it safe to round again, to 16 bits.
template <class Type> INLINE u32 nearest(Type, double value) {
  if (Type::BYTES == 4) return Type::nearest(__double2float_rn(value));
  float cut = __double2float_rz(value);
  return Type::nearest(__uint_as_float(__float_as_uint(cut) | (cut != value)));
}

CALLED Quad load_ragged(const u8* data, u32 at, u32 end) {
  Quad quad = {};
  EACH(i) if (at + 2 * i < end) quad.word[i / 2] |= (u32)((const u16*)(data + at))[i] << i % 2 * 16;
  return quad;
}

CALLED void store_ragged(u8* data, u32 at, u32 end, Quad quad) {
  EACH(i) if (at + 2 * i < end) ((u16*)(data + at))[i] = quad.word[i / 2] >> i % 2 * 16;
}

INLINE bool is_whole_quad(const u8* data, u32 at, u32 end) {
  return (u64)data % 16 == 0 && at + 16 <= end;
}

// The bits of a lane's elements in one block. Elements past the end are read as +0.
template <class Type> struct Elements {
  static const u32 QUADS = Type::BYTES / 2;
  Quad quads[QUADS] = {};

  INLINE u32 get(u32 i) const {
    return QUADS == 2 ? quads[i / 4 % QUADS].word[i % 4] : quads[0].word[i / 2] >> i % 2 * 16;
  }

  INLINE void set(u32 i, u32 bits) {
    if (QUADS == 2) quads[i / 4 % QUADS].word[i % 4] = bits;
    else quads[0].word[i / 2] |= bits << i % 2 * 16;
  }

  INLINE void load(const u8* data, u32 block, u32 elements) {
    UNROLLED for (u32 j = 0; j < QUADS; j++) {
      u32 at = offset(block, j), end = elements * Type::BYTES;
      if (is_whole_quad(data, at, end)) quads[j] = *(const Quad*)(data + at);
      else quads[j] = load_ragged(data, at, end);
    }
  }

  INLINE void store(u8* data, u32 block, u32 elements) const {
    UNROLLED for (u32 j = 0; j < QUADS; j++) {
      u32 at = offset(block, j), end = elements * Type::BYTES;
      if (is_whole_quad(data, at, end)) *(Quad*)(data + at) = quads[j];
      else store_ragged(data, at, end, quads[j]);
    }
  }

  static INLINE u32 offset(u32 block, u32 quad) {
    return (block * BLOCK + 8 * lane()) * Type::BYTES + 16 * quad;
  }
};

// Adds one block of each plain operand to `sum`, in order. `AHEAD` loads are in flight at a time.
template <u32 AHEAD, class Type, class Sum>
INLINE void add_plain(Type, const Job& job, u32 block, Sum& sum) {
  ROLLED for (u32 first = 0; first < job.plain; first += AHEAD) {
    Elements<Type> terms[AHEAD];
    UNROLLED for (u32 k = 0; k < AHEAD; k++)
      if (first + k < job.plain) terms[k].load(job.operands[first + k].data, block, job.elements);
    UNROLLED for (u32 k = 0; k < AHEAD; k++)
      if (first + k < job.plain) EACH(i) sum.add(i, Type::widen(terms[k].get(i)));
  }
}
