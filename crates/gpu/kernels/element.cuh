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

// Pieces begin at any element, so 16 bytes may have to come from the five words that they touch.
INLINE Quad load_quad(const u8* start) {
  if ((u64)start % 16 == 0) return *(const Quad*)start;
  u32 skew = (u64)start % 4;
  const u32* words = (const u32*)(start - skew);
  Quad quad;
  UNROLLED for (u32 i = 0; i < 4; i++)
    quad.word[i] = __funnelshift_r(words[i], i < 3 || skew ? words[i + 1] : 0, 8 * skew);
  return quad;
}

CALLED Quad load_ragged(const u8* data, u32 at, u32 end) {
  Quad quad = {};
  EACH(i) if (at + 2 * i < end) quad.word[i / 2] |= (u32)((const u16*)(data + at))[i] << i % 2 * 16;
  return quad;
}

CALLED void store_ragged(u8* data, u32 at, u32 end, Quad quad) {
  EACH(i) if (at + 2 * i < end) ((u16*)(data + at))[i] = quad.word[i / 2] >> i % 2 * 16;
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
      quads[j] = at + 16 <= end ? load_quad(data + at) : load_ragged(data, at, end);
    }
  }

  INLINE void store(u8* data, u32 block, u32 elements) const {
    UNROLLED for (u32 j = 0; j < QUADS; j++) {
      u32 at = offset(block, j), end = elements * Type::BYTES;
      if ((u64)data % 16 == 0 && at + 16 <= end) *(Quad*)(data + at) = quads[j];
      else store_ragged(data, at, end, quads[j]);
    }
  }

  static INLINE u32 offset(u32 block, u32 quad) {
    return (block * BLOCK + 8 * lane()) * Type::BYTES + 16 * quad;
  }
};

// Adds one block of each plain operand to `sum`, in order. If the block is whole and aligned,
// nothing lies between the loads of `AHEAD` operands, so those are in flight together.
template <u32 AHEAD, class Type, class Sum>
INLINE void add_plain(Type, const Job& job, u32 block, Sum& sum) {
  auto add = [&](const Elements<Type>& terms) { EACH(i) sum.add(i, Type::widen(terms.get(i))); };
  const Operand *next = job.operands, *end = next + job.plain;
  ROLLED while (AHEAD > 1 && next < end && count_of(block, job.elements) == BLOCK) {
    u32 count = min((u32)(end - next), AHEAD);
    u64 starts[AHEAD], all_starts = 0;
    UNROLLED for (u32 k = 0; k < AHEAD; k++)
      all_starts |= starts[k] = k < count ? (u64)next[k].data : 0;
    if (all_starts % 16) break;
    Elements<Type> terms[AHEAD];
    UNROLLED for (u32 k = 0; k < AHEAD; k++)
      if (k < count) terms[k] = *(const Elements<Type>*)(starts[k] + terms[k].offset(block, 0));
    UNROLLED for (u32 k = 0; k < AHEAD; k++)
      if (k < count) add(terms[k]);
    next += count;
  }
  ROLLED for (Elements<Type> terms; next < end; next++) {
    terms.load(next->data, block, job.elements);
    add(terms);
  }
}
