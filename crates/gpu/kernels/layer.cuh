// What the reader and the writer of partial sums share. `docs/internals/partial-sums.md` has the format.
#pragma once

#include "warp.cuh"

// A layer's first byte. The values between these stand for a packed layer's exponent bits.
const u32 SPARSE = 0, SHORT = 12, LONG = 13;
const u32 HEADER_BYTES = 5, ENTRY_BYTES = 9;

INLINE u32 sparse_bytes(u32 entries) { return 2 + entries * ENTRY_BYTES; }

// The length that a packed layer's `table` gives to a code.
INLINE u32 nibbles_of(u32 table, u32 code) {
  u32 name = table >> 4 * code & 15;
  return name == 15 ? 16 : name;
}

// The range of a packed layer's exponents.
struct Window {
  u32 base, bits;

  INLINE u64 narrow(u64 word) const {
    u64 offset = (u64)base << 52;
    return (word & SIGN) | (max(word & ~SIGN, offset) - offset) << (11 - bits);
  }

  INLINE u64 widen(u64 narrow) const {
    u64 magnitude = (narrow & ~SIGN) >> (11 - bits);
    return ((narrow & SIGN) | magnitude) + (magnitude ? (u64)base << 52 : 0);
  }
};

// Where the parts of a packed layer lie, from its start, given the lengths of every lane's words.
struct Places {
  u32 pairs, pair_bytes, odd_words, end;
  // Those of this lane's first word of odd length, and of its first word's bytes.
  u32 next_odd, next_byte;

  INLINE Places(u32 count, const u32* nibbles) {
    u32 own = 0;
    EACH(i) own += nibbles[i] % 2 << 16 | nibbles[i] / 2;
    Prefix both(own);
    odd_words = both.total >> 16;
    pairs = HEADER_BYTES + (count + 3) / 4;
    pair_bytes = (odd_words + 1) / 2;
    next_odd = both.before >> 16;
    next_byte = pairs + pair_bytes + (u16)both.before;
    end = pairs + pair_bytes + (u16)both.total;
  }
};
