// The one kernel. Each block of threads does one job, and its warps take the job's blocks of
// elements in turn. `journal/gpu-sums.md` says why, and `scripts/build-kernels` makes the PTX.
//
// An exact sum tries up to three widths: bounds in `f32`, bounds in `f64`, and a wide integer.

#include "element.cuh"
#include "reader.cuh"
#include "sums.cuh"
#include "writer.cuh"

// The divisors for which a quotient may be rounded to `f32` and then to 16 bits, and to `f64` and
// then to 32 bits. `short.rs` and `round.rs` in `graywire-sum` give the reasons.
const u32 MAX_SHORT_DIVISOR = 1 << 12, MAX_QUICK_DIVISOR = 1 << 26;

INLINE bool in_any_lane(bool is_so) { return __any_sync(ALL_LANES, is_so); }
CALLED float divide(float sum, u32 divisor) { return __fdiv_rn(sum, divisor); }
CALLED double divide(double sum, u32 divisor) { return __ddiv_rn(sum, divisor); }

template <class Type, class Float> INLINE u32 nearest_quotient(Type type, Float sum, u32 divisor) {
  return nearest(type, divisor == 1 ? sum : divide(sum, divisor));
}

CALLED void add_in_doubles(const Job& job, u32 block, Bounds<double>& out) {
  Bounds<double> sum;
  with_type(job.dtype, [&](auto type) { add_plain<4>(type, job, block, sum); });
  add_partials(job, block, sum);
  out = sum;
}

// Says whether every term was sound.
CALLED bool add_widely(const Job& job, u32 block, Wide& sum) {
  with_type(job.dtype, [&](auto type) { add_plain<1>(type, job, block, sum); });
  add_partials(job, block, sum);
  sum.settle();
  return !sum.is_unsound;
}

// Rounding keeps order, so bounds that round alike give the result. Stores the block and returns
// true if that holds for every element.
template <class Type, class Float>
INLINE bool finish_between(Type type, const Job& job, u32 block, const Bounds<Float>& sum) {
  Elements<Type> results;
  bool is_in_doubt = false;
  EACH(i) {
    u32 result = nearest_quotient(type, sum.high[i], job.divisor);
    if (!sum.is_exact(i)) is_in_doubt |= result != nearest_quotient(type, sum.low[i], job.divisor);
    results.set(i, result);
  }
  if (in_any_lane(is_in_doubt)) return false;
  results.store(job.out, block, job.elements);
  return true;
}

CALLED bool finish_widely(const Job& job, u32 block) {
  Wide sum;
  bool is_sound = add_widely(job, block, sum);
  double quotients[8];
  ROLLED for (u32 i = 0; i < 8; i++) quotients[i] = sum.quotient(i, job.divisor);
  with_type(job.dtype, [&](auto type) {
    Elements<decltype(type)> results;
    EACH(i) results.set(i, nearest(type, quotients[i]));
    results.store(job.out, block, job.elements);
  });
  return is_sound;
}

template <class Type> INLINE bool finish_block(Type type, const Job& job, u32 block) {
  if (Type::BYTES == 2 && job.partials == 0 && job.divisor <= MAX_SHORT_DIVISOR) {
    Bounds<float> sum;
    add_plain<8>(type, job, block, sum);
    if (finish_between(type, job, block, sum)) return true;
  }
  if (job.divisor <= MAX_QUICK_DIVISOR) {
    Bounds<double> sum;
    add_in_doubles(job, block, sum);
    if (finish_between(type, job, block, sum)) return true;
  }
  return finish_widely(job, block);
}

template <class Type> INLINE void add_in_order(Type type, const Job& job, u32 block) {
  Rounded sum;
  add_plain<4>(type, job, block, sum);
  Elements<Type> results;
  EACH(i) results.set(i, nearest_quotient(type, sum.value[i], job.divisor));
  results.store(job.out, block, job.elements);
}

// Makes plain elements, and returns their length.
INLINE u32 make_elements(const Job& job, bool& is_sound) {
  with_type(job.dtype, [&](auto type) {
    ROLLED for (u32 block = warp(); block * BLOCK < job.elements; block += WARPS) {
      if (job.kind == ORDERED) add_in_order(type, job, block);
      else is_sound &= finish_block(type, job, block);
    }
  });
  return job.elements * (job.dtype == F32 ? 4 : 2);
}

// Writes a block that one layer cannot hold, or only measures the block if `out` is null.
CALLED u32 write_widely(const Job& job, u32 block, u8* out, bool& is_sound) {
  Wide sum;
  is_sound &= add_widely(job, block, sum);
  u32 layers = 1, length = 1, count = count_of(block, job.elements);
  ROLLED for (u32 i = 0; i < 8; i++) layers = max(layers, sum.depth(i));
  layers = __reduce_max_sync(ALL_LANES, layers);
  if (out && lane() == 0) out[0] = layers;
  ROLLED for (u32 depth = 0; depth < layers; depth++) {
    u64 words[8];
    ROLLED for (u32 i = 0; i < 8; i++) words[i] = bits_of(sum.word(i, depth));
    length += write_layer(words, count, out ? out + length : out);
  }
  return length;
}

// Makes a partial sum, and returns its length, even if that exceeds the room. Blocks differ in
// length, so in each round the warps measure their blocks, tell each other, and only then write.
INLINE u32 make_partial(const Job& job, bool& is_sound) {
  __shared__ u32 lengths[WARPS];
  u32 end = 0;
  ROLLED for (u32 first = 0; first * BLOCK < job.elements; first += WARPS) {
    u32 block = first + warp(), length = 0;
    u64 words[8];
    bool is_wide = false;
    auto write = [&](u8* out) {
      if (is_wide) return write_widely(job, block, out, is_sound);
      if (out && lane() == 0) out[0] = 1;
      return 1 + write_layer(words, count_of(block, job.elements), out ? out + 1 : out);
    };
    if (block * BLOCK < job.elements) {
      Bounds<double> sum;
      add_in_doubles(job, block, sum);
      EACH(i) {
        is_wide |= !sum.is_exact(i);
        words[i] = bits_of(sum.high[i]);
      }
      is_wide = in_any_lane(is_wide);
      length = write(nullptr);
    }
    if (lane() == 0) lengths[warp()] = length;
    __syncthreads();
    Prefix all(lane() < WARPS ? lengths[lane()] : 0);
    __syncthreads();
    u32 start = end + __shfl_sync(ALL_LANES, all.before, warp());
    if (length > 0 && start + length <= job.room) write(job.out + start);
    end += all.total;
  }
  // Any partial sum of just this length would be taken for plain elements.
  if (end != job.elements * (job.dtype == F32 ? 4 : 2)) return end;
  if (threadIdx.x == 0 && end < job.room) job.out[end] = 0;
  return end + 1;
}

// It writes whole quads wherever it can, since PCIe is slow at small writes.
CALLED void copy(u8* to, const u8* from, u32 bytes) {
  u32 head = min((u32)-(u64)to % 16, bytes), tail = bytes - (bytes - head) % 16, own = threadIdx.x;
  for (u32 at = head + 16 * own; at < tail; at += 16 * 32 * WARPS)
    *(Quad*)(to + at) = load_quad(from + at);
  if (own < head) to[own] = from[own];
  if (tail + own < bytes) to[tail + own] = from[tail + own];
}

// Sets each job's entry in `lengths` to the length of what the job makes, or to `MALFORMED`.
KERNEL run_jobs(const Job* jobs, u32* lengths) {
  __shared__ Job job;
  if (threadIdx.x == 0) job = jobs[blockIdx.x];
  __syncthreads();

  bool is_sound = true;
  ROLLED for (u32 k = warp(); k < job.partials; k += WARPS)
    is_sound &= find_blocks(job.operands[job.plain + k], job.dtype, job.elements);
  u32 length = job.elements;
  if (!__syncthreads_or(!is_sound)) {
    if (job.kind == COPY) copy(job.out, job.operands[0].data, length);
    else length = job.kind == COMBINE ? make_partial(job, is_sound) : make_elements(job, is_sound);
  }
  if (__syncthreads_or(!is_sound)) length = MALFORMED;
  if (job.echo && length <= job.room) copy(job.echo, job.out, length);
  if (threadIdx.x == 0) lengths[blockIdx.x] = length;
}
