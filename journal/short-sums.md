# Summing 16-bit floats in `f32`

**The problem.** The exact sum of four `bf16` operands ran at 9.6 GB/s in cache, against 63 for the ordered one.
Writing a partial ran at 6.0, and finishing two at 3.5. Every block was widened to `f64`, copied, and rounded or
encoded at eight lanes a vector, though an `f32` holds nearly every such sum.

## The roofline

These are estimates from counting instructions, for a Zen 4 core at about 3.7 GHz. It does two 512-bit operations
a cycle, of which one may be an addition and one a shuffle, and stores one vector in two cycles. A block of 256
elements is 16 vectors of `f32`.

| `bf16`, cycles a block | Vector operations | Roofline | Before |
|---|---|--:|--:|
| Ordered, 4 raw | 64 to widen, 48 to add, 56 to round | 84 | 120 |
| Finish 4 raw | The same, 48 more additions, 16 comparisons | 116 | 790 |
| Combine 4 raw | 176 to add and check, about 330 to encode | 250 | 1,260 |
| Finish 2 partials | About 170 to decode each, 104 to add, check and round | 220 | 1,080 |

## The design

A block is first added in `f32`, once rounding down and once rounding up (`short.rs`). Equal bounds prove the sum
exact. Bounds that round to the same element prove the result. Any other block is summed as an
[expansion](exact-sums.md), from the start. Without directed rounding, the bounds come from adding up the sizes of
TwoSum's errors. While trying loses time more often than it gains, only one block in 16 is tried.

The codec is written once for words of either width, and a number has the same bytes from both. So partials are
unchanged, and nothing outside the crate can tell which way a block went. A partial's word that is too long for an
`f32` is split into two.

Two smaller changes came with it:

- Rounding an `f64` to odd takes four integer operations in place of two conversions and two comparisons.
- Two raw `f32`s or `f64`s are finished by one native addition, which is already rounded once.

## Speed

GB/s of operands, before / after, from `crates/sum/examples/speeds.rs`. Each is the best of four alternating runs
on a busy machine, where the ordered sum ran at 30 and not 63. So only the ratios mean much, and those within a
tenth mean little. Two partials have four terms each, and eight have eight.

| | Finish 2 | Finish 4 | Finish 8 | Combine 4 | Combine 8 | Finish 2 partials | Finish 8 partials |
|---|--:|--:|--:|--:|--:|--:|--:|
| AVX-512 `bf16`, normal | 3.3 / 14.2 | 5.9 / 20.0 | 8.9 / 22.2 | 3.6 / 7.2 | 5.8 / 10.4 | 2.2 / 5.3 | 2.9 / 5.6 |
| Cauchy | 3.4 / 14.5 | 6.1 / 19.8 | 8.9 / 22.1 | 3.7 / 6.3 | 6.0 / 8.1 | 2.3 / 4.3 | 3.1 / 3.6 |
| Over 60 binades | 1.3 / 9.0 | 1.8 / 1.9 | 1.9 / 2.0 | 1.2 / 1.2 | 1.6 / 1.6 | 0.9 / 1.0 | 1.1 / 1.1 |
| AVX-512 `f16`, Cauchy | 3.0 / 10.4 | 5.0 / 14.8 | 7.3 / 16.6 | 3.6 / 4.6 | 5.5 / 5.4 | 2.0 / 2.8 | **3.0 / 2.7** |
| AVX-512 `f32`, Cauchy | 9.9 / 56.7 | 14.5 / 14.8 | 18.1 / 18.7 | 6.7 / 7.2 | 10.5 / 10.7 | 5.4 / 5.3 | 6.5 / 6.2 |
| AVX2 `bf16`, Cauchy | 1.9 / 5.3 | 3.1 / 5.8 | 4.1 / 6.2 | 1.9 / 2.2 | **3.1 / 2.8** | 0.9 / 1.1 | **1.1 / 0.9** |
| Portable `f32`, Cauchy | 2.7 / 28.5 | 3.6 / 3.6 | **4.6 / 3.9** | **1.8 / 1.6** | **2.8 / 2.4** | 0.9 / 0.9 | 0.8 / 0.9 |

Masked data with -0, and data whose scale varies, ran like normal data in an earlier version. AVX2's figures over
60 binades were spoiled by load; in an earlier version, on an idle machine, combining was a tenth slower.

Finishing four takes 1.5 times the ordered sum's time, where the roofline says 1.4. Combining and reading partials
are still about 2 to 2.5 times their rooflines. The 16-bit losses come from blocks that are tried and then summed
again. Summing only the doubtful elements again [came later](hard-elements.md). The portable loss is not explained.

We accepted the losses in bold, of up to about a sixth, for the gains on `bf16` with AVX-512, which is the usual case.

## Other options

- **Bounds in memory, rounded by a second pass** that every instruction set shared. Storing them was a fifth of the
  time, so AVX-512 now rounds in registers. That took finishing four raw `bf16` from about 16.5 to 22 GB/s, on a
  busy machine where the ordered sum ran at 30.
- **Boxed layers,** which change places and are not copied. By themselves they gain up to a fifth for `f32` on
  AVX-512 (finish 4: 14.9 to 17.7) and lose an eighth on AVX2 (8.5 to 7.5).
- **Resting only after eight failures in a row** left eight `f16` partials at 2.2, against 3.0 before.
- **The processor's inexact flag** would check a sum for nothing, on every instruction set. It was not built: the
  compiler does not know that arithmetic sets the flag, and an emulator that ignores the flag would give wrong sums.
- **Bounds that exclude their ends** would settle a tie that one crumb breaks. It was not built, since wild data has
  crumbs of both signs in nearly every block.
- **Another format.** About half of a combine is choosing lengths and squeezing bytes. Between ranks that share
  memory, or on links that are not the limit, a block could be its 256 `f32`s as they are: 200% of native size
  against about 120, and a roofline of about 100 cycles to combine four and 50 to finish two. This is arithmetic,
  and has not been measured.

## How we know that it is right

- `tests/short.rs` puts one hard element in a block of easy ones, so that the block is really tried in `f32`, and
  compares with big integers: ties, cancellation, crumbs at the last bit of an `f32`, subnormals, overflow, NaN,
  -0, quotients next to a tie and ragged ends. It also compares a partial's bytes with an expansion's, and damages
  each byte of a header in every way.
- Once, outside the tests, 864 MB of partials and results were the same as those of the code before, over four
  types, six kinds of data, seven trees, both packings and three instruction sets.
- Once, all 2^32 pairs of `bf16` and of `f16` were finished on AVX-512, directly and through a partial. Each matched
  one rounded addition.
- Those two runs came before the last changes to resting, boxing and the portable count of bits.
- No bugs were planted, so what these tests would miss is not known.

Two of the designs that lost are kept as patches, [`boxed`](short-sums-boxed.patch) and [`two-pass`](short-sums-two-pass.patch).
