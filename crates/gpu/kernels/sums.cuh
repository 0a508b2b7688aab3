// The running sums of a lane's 8 elements. Each starts at -0, to which adding is exact.
#pragma once

#include "warp.cuh"

// At native width, for ordered sums.
struct Rounded {
  float value[8];

  INLINE Rounded() { EACH(i) value[i] = -0.0f; }
  INLINE void add(u32 i, float term) { value[i] = __fadd_rn(value[i], term); }
};

INLINE float add_down(float a, float b) { return __fadd_rd(a, b); }
INLINE float add_up(float a, float b) { return __fadd_ru(a, b); }
INLINE double add_down(double a, double b) { return __dadd_rd(a, b); }
INLINE double add_up(double a, double b) { return __dadd_ru(a, b); }

// Interval arithmetic: the true sum lies between the bounds. Only `high` has the right sign of zero.
template <class Float> struct Bounds {
  Float low[8], high[8];

  INLINE Bounds() { EACH(i) low[i] = high[i] = -0.0f; }

  INLINE void add(u32 i, Float term) {
    low[i] = add_down(low[i], term);
    high[i] = add_up(high[i], term);
  }

  // One bound alone may be NaN because that bound overflowed, and then met an infinity.
  INLINE bool is_exact(u32 i) const {
    return low[i] == high[i] || (low[i] != low[i] && high[i] != high[i]);
  }
};

// Kulisch's long accumulator: the sure way, for the blocks that bounds leave in doubt. A sum is an
// integer in units of the least `f32`, in two's complement until `settle`, and then a magnitude.
struct Wide {
  static const int LIMBS = 11, UNIT = -149, WORD_BITS = 53;
  u32 limbs[8][LIMBS] = {};
  // The sum if it is not finite, and otherwise a zero of its sign.
  float sign[8];
  // Whether a term could not be a sum of elements. No rank writes such a partial sum.
  bool is_unsound = false;

  INLINE Wide() { EACH(i) sign[i] = -0.0f; }

  CALLED void add(u32 i, double term) {
    int exponent = bits_of(term) << 1 >> 53;
    sign[i] += __double2float_rn(exponent == 2047 ? term : term * 0.0);
    if (exponent == 2047 || term == 0) return;
    u64 mantissa = bits_of(term) << 12 >> 12 | (u64)1 << 52;
    int zeros = __ffsll(mantissa) - 1, place = exponent - 1075 + zeros - UNIT;
    if (place < 0 || exponent - 1023 - UNIT >= 32 * (LIMBS - 1)) {
      is_unsound = true;
      return;
    }
    mantissa >>= zeros;
    long long carry = 0, digit = (u32)(mantissa << place % 32);
    mantissa >>= 32 - place % 32;
    ROLLED for (int limb = place / 32; limb < LIMBS; limb++) {
      carry += limbs[i][limb] + (term < 0 ? -digit : digit);
      limbs[i][limb] = carry;
      carry >>= 32;
      digit = (u32)mantissa;
      mantissa >>= 32;
    }
  }

  // Ends the adding.
  INLINE void settle() {
    ROLLED for (u32 i = 0; i < 8; i++) {
      bool is_negative = limbs[i][LIMBS - 1] >> 31, is_finite = sign[i] == 0;
      u64 carry = is_negative;
      ROLLED for (int limb = 0; limb < LIMBS; limb++, carry >>= 32) {
        carry += is_negative ? ~limbs[i][limb] : limbs[i][limb];
        limbs[i][limb] = is_finite ? carry : 0;
      }
      if (length(i) > 0) sign[i] = is_negative ? -0.0f : 0.0f;
    }
  }

  // How many words it takes to hold the sum.
  INLINE u32 depth(u32 i) const {
    return length(i) ? (length(i) - lowest(i) + WORD_BITS - 1) / WORD_BITS : 1;
  }

  // One of those words, counted from the most significant.
  INLINE double word(u32 i, int depth) const {
    int from = length(i) - WORD_BITS * (depth + 1);
    u64 digits = bits_from(i, from) << (64 - WORD_BITS) >> (64 - WORD_BITS);
    return digits ? scaled(i, digits, from) : depth == 0 ? sign[i] : 0.0f;
  }

  // The sum over `divisor`, rounded to odd, with at least 28 bits.
  INLINE double quotient(u32 i, u32 divisor) const {
    if (length(i) == 0) return sign[i];
    int from = length(i) - 64;
    u64 head = bits_from(i, from), whole = head / divisor;
    int excess = whole >> 40 ? 12 : 0;
    bool is_inexact = (whole >> excess << excess) * divisor != head || lowest(i) < from;
    return scaled(i, whole >> excess | is_inexact, from + excess);
  }

  INLINE double scaled(u32 i, u64 digits, int place) const {
    return digits * double_of((u64)(place + UNIT + 1023) << 52 | bits_of(sign[i]));
  }

  CALLED int length(u32 i) const {
    ROLLED for (int limb = LIMBS - 1; limb >= 0; limb--)
      if (limbs[i][limb]) return 32 * limb + 32 - __clz(limbs[i][limb]);
    return 0;
  }

  CALLED int lowest(u32 i) const {
    ROLLED for (int limb = 0; limb < LIMBS; limb++)
      if (limbs[i][limb]) return 32 * limb + __ffs(limbs[i][limb]) - 1;
    return 0;
  }

  // 64 bits of the sum, from a place that may lie below the unit.
  CALLED u64 bits_from(u32 i, int from) const {
    u64 bits = 0;
    ROLLED for (int limb = 0; limb < LIMBS; limb++) {
      int shift = 32 * limb - from;
      if (shift >= 0 && shift < 64) bits |= (u64)limbs[i][limb] << shift;
      if (shift < 0 && shift > -32) bits |= limbs[i][limb] >> -shift;
    }
    return bits;
  }
};
