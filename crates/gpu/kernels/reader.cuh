// Reads partial sums, which come from the network and may hold anything. A stray address would end
// the caller's whole CUDA context, so only `byte` and `eight` touch a partial sum, and both clamp
// the offset. A layer that runs past the end is then refused.
#pragma once

#include "element.cuh"
#include "job.cuh"
#include "layer.cuh"

// All the lanes of a warp call each method together, and get the same answer.
struct Reader {
  const u8* data;
  u32 bytes, at;

  INLINE Reader(const Operand& partial, u32 start)
      : data(partial.data), bytes(partial.bytes), at(start) {}

  INLINE u32 byte(u32 offset) const { return data[min(at + offset, bytes)]; }

  INLINE u64 eight(u32 offset) const {
    u32 start = min(at + offset, bytes), shift = start % 8 * 8;
    const u64* aligned = (const u64*)data + start / 8;
    return aligned[0] >> shift | aligned[1] << 1 << (63 - shift);
  }

  INLINE bool skip(u32 length) { return (at += length) <= bytes; }

  // Takes a count of layers or of terms, which is 0 beyond the end.
  INLINE u32 take_count() {
    u32 count = byte(0);
    return skip(1) ? count : 0;
  }

  // Takes a layer of `count` words, and says whether the layer is sound. Other words become +0.
  INLINE bool take_layer(u32 count, u64* words) {
    u32 form = byte(0), first = 8 * lane();
    if (form > LONG) return false;
    if (form != SPARSE && form < SHORT) return take_packed(count, words);
    EACH(i) words[i] = 0;
    if (form == SPARSE) return take_sparse(count, words);
    u32 width = form == LONG ? 8 : 4;
    EACH(i) if (first + i < count) {
      u64 bits = eight(1 + (first + i) * width);
      words[i] = form == LONG ? bits : bits_of(__uint_as_float(bits));
    }
    return skip(1 + count * width) && (form == LONG || take_sparse(count, words));
  }

  // Takes a term of `count` plain elements, as words. Other words become +0.
  INLINE bool take_term(Dtype dtype, u32 count, u64* words) {
    u32 width = dtype == F32 ? 4 : 2, first = 8 * lane();
    EACH(i) words[i] = 0;
    with_type(dtype, [&](auto type) {
      EACH(i) if (first + i < count) words[i] = bits_of(type.widen(eight((first + i) * width)));
    });
    return skip(count * width);
  }

  INLINE bool take_sparse(u32 count, u64* words) {
    u32 end = sparse_bytes(byte(1));
    ROLLED for (u32 entry = 2; entry < end; entry += ENTRY_BYTES) {
      u32 index = byte(entry);
      if (index >= count) return false;
      u64 word = eight(entry + 1);
      EACH(i) if (index == 8 * lane() + i) words[i] = word;
    }
    return byte(0) == SPARSE && skip(end);
  }

  INLINE bool take_packed(u32 count, u64* words) {
    u64 header = eight(0);
    Window window = {(u16)(header >> 8), (u8)header};
    u32 stride = (count + 3) / 4, nibbles[8];
    EACH(i) {
      u32 index = 8 * lane() + i;
      u32 quarter = (index >= stride) + (index >= 2 * stride) + (index >= 3 * stride);
      u32 code = byte(HEADER_BYTES + index - quarter * stride) >> 2 * quarter & 3;
      nibbles[i] = index < count ? nibbles_of(header >> 24, code) : 0;
    }
    Places places(count, nibbles);
    EACH(i) {
      u32 whole = nibbles[i] / 2;
      u64 narrow = whole ? eight(places.next_byte) << (64 - 8 * whole) : 0;
      places.next_byte += whole;
      if (nibbles[i] % 2) {
        u32 odd = places.next_odd++, is_high = odd >= places.pair_bytes;
        u64 pair = byte(places.pairs + odd - is_high * places.pair_bytes);
        narrow = narrow >> 4 | pair >> 4 * is_high << 60;
      }
      words[i] = window.widen(narrow);
    }
    return skip(places.end);
  }
};

// Notes where each block of a partial sum starts, and says whether the whole is sound.
CALLED bool find_blocks(const Operand& partial, Dtype dtype, u32 elements) {
  Reader reader(partial, 0);
  ROLLED for (u32 block = 0; block * BLOCK < elements; block++) {
    if (lane() == 0) partial.starts[block] = reader.at;
    u32 layers = reader.take_count(), terms = layers ? 0 : reader.take_count();
    if (layers + terms == 0) return false;
    ROLLED for (u64 unused[8]; terms > 0; terms--)
      if (!reader.take_term(dtype, count_of(block, elements), unused)) return false;
    ROLLED for (u64 unused[8]; layers > 0; layers--)
      if (!reader.take_layer(count_of(block, elements), unused)) return false;
  }
  return reader.at == reader.bytes || (reader.at + 1 == reader.bytes && reader.byte(0) == 0);
}

// Adds one block of each partial sum to `sum`. They have all passed `find_blocks`.
template <class Sum> INLINE void add_partials(const Job& job, u32 block, Sum& sum) {
  ROLLED for (u32 k = job.plain; k < job.plain + job.partials; k++) {
    Reader reader(job.operands[k], job.operands[k].starts[block]);
    u32 layers = reader.take_count(), parts = layers ? layers : reader.take_count();
    ROLLED for (u32 part = 0, count = count_of(block, job.elements); part < parts; part++) {
      u64 words[8] = {};
      if (layers) reader.take_layer(count, words);
      else reader.take_term(job.dtype, count, words);
      // Of layers, only the top one's zeros have a sign, and adding -0 changes nothing.
      EACH(i) sum.add(i, double_of(layers && part > 0 && words[i] == 0 ? SIGN : words[i]));
    }
  }
}
