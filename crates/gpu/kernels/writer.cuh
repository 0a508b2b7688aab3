// Writes one layer of a partial sum, with the bytes of the processor's tight packing.
//
// All the lanes of a warp call each function together. Each returns the layer's length, and only
// measures the layer if `out` is null. The words past `count` are +0.
#pragma once

#include "job.cuh"
#include "layer.cuh"

INLINE void put(u8* out, u64 value, u32 bytes) {
  ROLLED for (u32 at = 0; at < bytes; at++, value >>= 8) out[at] = value;
}

// Bit `i` of `kept` says whether the lane's word `i` has an entry.
INLINE u32 write_sparse(const u64* words, u32 kept, u8* out) {
  Prefix entries(__popc(kept));
  if (out) {
    if (lane() == 0) put(out, SPARSE | entries.total << 8, 2);
    ROLLED for (u8* entry = out + sparse_bytes(entries.before); kept; entry += ENTRY_BYTES) {
      u32 i = __ffs(kept) - 1;
      kept &= kept - 1;
      entry[0] = 8 * lane() + i;
      put(entry + 1, words[i], 8);
    }
  }
  return sparse_bytes(entries.total);
}

INLINE u32 count_all(u32 marks) { return __reduce_add_sync(ALL_LANES, (u32)__popc(marks)); }

// Chooses a table of four lengths. Lane `n` counts the words that need `n` nibbles. While there
// are too many such classes, the class that wastes least by it joins the next longer class.
INLINE u32 choose_table(const u32* needed, u32 count) {
  u32 classes = 0, members = 0;
  EACH(i) if (8 * lane() + i < count) classes |= 1 << needed[i];
  classes = __reduce_or_sync(ALL_LANES, classes);
  ROLLED for (u32 rest = __popc(classes) > 4 ? classes : 0; rest; rest &= rest - 1) {
    u32 length = __ffs(rest) - 1, marks = 0;
    EACH(i) marks |= (8 * lane() + i < count && needed[i] == length) << i;
    u32 total = count_all(marks);
    if (lane() == length) members = total;
  }
  ROLLED while (__popc(classes) > 4) {
    u32 gap = __ffs(classes >> lane() >> 1);
    u32 bid = classes >> lane() & 1 && gap ? members * gap << 5 | lane() : ~0u;
    u32 cheapest = __reduce_min_sync(ALL_LANES, bid) % 32;
    u32 moved = __shfl_sync(ALL_LANES, members, cheapest);
    if (lane() == cheapest + __ffs(classes >> cheapest >> 1)) members += moved;
    classes ^= 1 << cheapest;
  }
  u32 table = 0;
  UNROLLED for (u32 code = 0; code < 4; code++) {
    table |= min((u32)__ffs(classes) - 1, 15u) << 4 * code;
    if (__popc(classes) > 1) classes &= classes - 1;
  }
  return table;
}

// Packs `values` so that byte `i` of `bytes` holds the values `i`, `i + bytes` and so on.
INLINE void interleave(const u8* values, u32 count, u32 bits, u32 bytes, u8* out) {
  __syncwarp();
  ROLLED for (u32 at = lane(); at < bytes; at += 32) {
    u32 byte = 0;
    ROLLED for (u32 index = at, shift = 0; index < count; index += bytes, shift += bits)
      byte |= values[index] << shift;
    out[at] = byte;
  }
}

CALLED u32 write_layer(const u64* words, u32 count, u8* out) {
  u32 present = 0, least = 2047, most = 0;
  EACH(i) present |= (words[i] != 0) << i;
  EACH(i) if (words[i] << 1) {
    u32 exponent = words[i] << 1 >> 53;
    least = min(least, exponent);
    most = max(most, exponent);
  }
  most = __reduce_max_sync(ALL_LANES, most);
  u32 base = max(min(__reduce_min_sync(ALL_LANES, least), most), 1u) - 1;
  Window window = {base, 32u - __clz(max(most - base, 1u))};

  u32 nibbles[8], codes[8];
  EACH(i) {
    u64 narrow = window.narrow(words[i]);
    u32 needed = narrow ? 16 - (__ffsll(narrow) - 1) / 4 : 0;
    nibbles[i] = needed == 15 ? 16 : needed;
  }
  u32 table = choose_table(nibbles, count);
  EACH(i) {
    codes[i] = 0;
    UNROLLED for (u32 code = 0; code < 3; code++) codes[i] += nibbles[i] > nibbles_of(table, code);
    nibbles[i] = 8 * lane() + i < count ? nibbles_of(table, codes[i]) : 0;
  }
  Places places(count, nibbles);
  if (sparse_bytes(count_all(present)) < places.end) return write_sparse(words, present, out);
  if (!out) return places.end;

  __shared__ u8 all_codes[WARPS][BLOCK], first_nibbles[WARPS][BLOCK];
  if (lane() == 0) put(out, window.bits | base << 8 | (u64)table << 24, HEADER_BYTES);
  EACH(i) {
    all_codes[warp()][8 * lane() + i] = codes[i];
    u64 narrow = window.narrow(words[i]);
    if (nibbles[i] % 2) {
      first_nibbles[warp()][places.next_odd++] = narrow >> 60;
      narrow <<= 4;
    }
    u32 whole = nibbles[i] / 2;
    if (whole) put(out + places.next_byte, narrow >> (64 - 8 * whole), whole);
    places.next_byte += whole;
  }
  interleave(all_codes[warp()], count, 2, (count + 3) / 4, out + HEADER_BYTES);
  interleave(first_nibbles[warp()], places.odd_words, 4, places.pair_bytes, out + places.pairs);
  __syncwarp();
  return places.end;
}
