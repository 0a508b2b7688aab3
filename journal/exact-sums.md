# Exact sums

## The problem

A float sum must be the true sum rounded once, whatever tree computed it, so a partial sum may lose
nothing. Our first sketch sent partials at double width with a list of residuals. Links are the
bottleneck, and half of an all-reduce's bytes are partials, so double width costs 1.5x the time before
anything else goes wrong. It also has cliffs: bf16 in f32 needs a residual for most elements at 4,096
ranks, and f64 has no wider type at all.

## Holding a sum

| Option | Verdict |
|---|---|
| Double width plus a residual list | Not built: three cases (fits, residual, widen again), and none serves f64 |
| One wide fixed-point integer an element | About 600 bytes an element. Kept only to round the rare hard element (`wide.rs`) |
| Layers of `f64`, each holding the errors of the one above, added as needed | Chosen (`expansion.rs`) |

Layers make "every element needs a residual" the same code as the usual case, run again. The top layer
is the plain IEEE sum, so infinities, NaN and -0 need no code. The one thing that layers cannot do is
survive an f64 sum that overflows on the way; terms of 2^960 or more are scaled and summed apart.

Rounding twice is avoided by rounding to odd on the way down. An average of narrow floats is then one
f64 division (`round.rs` says why that is safe). An f64 average is a guess and a correction, and goes to
the wide integer only when that lands too near a tie to be sure.

A thread may have flush-to-zero set, which silently changes even a conversion. Each call checks the
control register, and sets and restores it if need be.

## Sending a sum

An exact sum's bits run from the top of its largest term to the last place of its smallest. That is a
few bits more than native, and differs from element to element, so any width fixed for a block pays for
its worst element. We send each word's exponent relative to its block of 256, drop its trailing zero
bytes, and spend two bits on which of four lengths it has (`layer.rs`). Whole bytes waste 3.5 bits a word
on average, but one AVX-512 instruction packs eight words. Lengths in nibbles would win back two bits
and spend one on longer codes, we thought. They [came later](tight-sums.md), and the table below is for whole bytes.

Size in percent of native, where double width is 200
(`cargo run --release -p graywire-sum --example partial_sizes`):

| Contributions | 2 | 8 | 32 | 256 | 4,096 | 32,768 |
|---|---|---|---|---|---|---|
| bf16, normal | 111 | 127 | 151 | 174 | 213 | 244 |
| bf16, Cauchy | 119 | 148 | 170 | 210 | 261 | 300 |
| f16, Cauchy | 145 | 165 | 190 | 216 | 253 | 288 |
| f32, normal | 106 | 113 | 125 | 137 | 156 | 173 |
| f32, Cauchy | 110 | 124 | 135 | 154 | 186 | 215 |
| f64, Cauchy | 110 | 120 | 129 | 141 | 157 | 169 |
| f32, nine in ten zero | 25 | 61 | 105 | 124 | 140 | 155 |
| bf16, exponents uniform over 60 binades | 272 | 441 | 517 | 553 | 604 | 646 |

A single contribution travels as it is. `partial_percent` is fitted to Cauchy data, tightly packed, and a test holds
it to that.

The first version took the four longest lengths. We expected choosing them from a histogram to shrink
everything. On dense data it changed next to nothing; it pays on sparse data, where one of the four
becomes zero (f32 over 8: 84% to 61%; f64: 87% to 60%). The histogram is about 30% of the encoder's time.

Not built: sending a few guard bits and an error bound, and asking again for the elements whose
rounding is in doubt. It would be smaller still, but puts a round trip and retained inputs into a fold
that is now a pure function.

## Speed

Summing 16-bit floats [in `f32`](short-sums.md) is up to three times as fast.

GB/s of operands at native size on one 2.3 GHz core, 64 KiB pieces in cache, Cauchy data
(`cargo bench -p graywire-sum`). The machine was shared, with a load of 10 to 160 on 32 cores, so
differences under a fifth mean little. The last four rows are medians of three runs.

| bf16 / f32 | Combine 8 raw | Finish 8 partials | Combine 2 partials |
|---|---|---|---|
| TwoSum on every addition, scalar codec (768517a) | 2.9 / 6.1 | 0.2 / 0.3 | 0.2 / 0.3 |
| Range check, vector codec, mostly compiler-vectorised (abb97a3) | 5.1 / 13.2 | 3.1 / 6.5 | 1.9 / 3.4 |
| **AVX-512 kernels** | 9.8 / 15.3 | 4.4 / 10.4 | 2.2 / 4.2 |
| AVX2 | 3.7 / 7.3 | 1.5 / 3.3 | 0.8 / 1.8 |
| Portable (SSE2) | 1.8 / 3.0 | 0.7 / 1.5 | 0.4 / 0.8 |
| Ordered, AVX-512 | 40 / 72 | | |

- We guessed that one generic loop would do for every instruction set. It does for the ordered folds.
  For bf16 the compiler shuffled lanes between the 16-bit range check and the 64-bit sums, and it widened
  two-bit table look-ups to 32 bits.
- What doubled bf16 was checking by directed rounding: add rounding up, add rounding down, compare once.
  That is cheap enough to try in f32 first, at twice the lanes, and redo only the tiles that fail.
- Real inputs are in no cache, and there the exact sum was far behind the ordered one (bf16 4.3 against
  7.9, f32 5.9 against 8.5), because memory idled while a block was encoded. Prefetching the next block
  gave 7.4 against 8.8 and 8.7 against 11.8.
- Encoding is about half of a combine. A ring decodes and encodes at every hop, so it pays most.
- Data over 60 binades takes two or three layers: 2.7 / 6.0 to combine. The slowest case measured is
  finishing f64 of that kind, where most elements need the wide integer: 0.4.

## How we know that it is right

Random trees, types and hostile shapes are compared with a big-integer oracle on every instruction set,
and on mixtures of them. We then planted six bugs, and the random tests missed three: a range check one
binade too generous, an f64 average trusted near a tie, and one trusted near underflow. Each needs an
input that chance does not make, so two tests now build those inputs, and all six are caught.

The code for ARM's control register has never been run.
