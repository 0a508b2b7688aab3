# Summing hard elements singly

## The problem

Values of every exponent took 15 to 25 times as long as gradients in a whole job, and missed their deadline ([SS1](bugs/SS1-every-exponent-misses-the-deadline.md)).
Heavy tails cost too. `crates/sum/examples/speeds.rs` now has the two steps of two servers of eight ranks: one server writes a plain partial of eight operands (`pla8`),
and the other finishes that with its own eight (`8+p`). They showed three cliffs.

| Cliff | Cost with AVX-512, against normal `bf16` |
|---|---|
| One element that an `f32` could not hold sent all 256 of its block to an expansion | 2.5 times for `pla8` on Cauchy's tails, and 3.5 over 16 binades |
| A partial with one long word was read twice and split whole, and that counted as a loss, so the quick way rested | 2 times for `8+p` |
| A third layer sent each element that had a word in it to the wide integer | 300 times for `8+p` on every exponent |

## The design

1. **A kernel names the elements that it doubts** (`doubts.rs`). Up to 32 in a block are summed again, one at a time, in `f64`. A partial keeps their long words as the sparse entries
   that its format already had, and a reader spills those into a second short layer.
2. **Crumbs below the second word seldom matter.** Rounding to odd needs only the sign of what the first two words lose in being added. If that loss is over twice all the rest, the rest is left out
   (`outweighs` in `round.rs`).
3. **A block whose layers would be longer than its terms travels as its terms.** Eight `bf16`s take 16 bytes an element, where five layers took about 36. The next 15 blocks that fail the quick way are taken to be
   as wide, and skip the expansion. This is a new kind of block, so the GPU's reader has it too. That has run only on the emulator.
4. **AVX2 finds each addition's error,** where it only checked that there was none and otherwise began again. For `bf16` it first compares the terms' sizes in 16-bit lanes, which proves most tiles exact.

## Speed

GB/s of operands in cache, before / after: `0de285dc` and `19a28712`, in turn, on an idle EPYC with no AVX-512. Each is the median of three runs. Single runs were up to two fifths slower, for both commits.

| AVX2 | Finish 4 | Finish 8 | Pack 8 | `pla8` | `8+p` |
|---|--:|--:|--:|--:|--:|
| `bf16`, normal | 13.6 / 13.5 | 12.6 / 15.2 | 5.7 / 6.0 | 11.5 / 14.4 | 8.1 / 12.8 |
| Cauchy | 10.9 / 10.7 | 9.2 / 9.3 | 4.7 / 4.6 | 8.2 / 10.2 | 5.5 / 7.1 |
| 16 binades | **12.4 / 9.3** | 7.5 / 8.0 | 4.2 / 4.3 | 6.3 / 9.1 | 4.2 / 6.2 |
| 60 binades | 1.3 / 2.9 | 1.4 / 5.2 | 1.1 / 1.1 | 1.5 / 1.5 | 1.4 / 1.4 |
| Every exponent | 0.1 / 3.1 | 0.1 / 4.5 | 0.5 / 5.4 | 0.7 / 6.9 | 0.1 / 3.3 |
| `f16`, normal | **11.7 / 9.9** | **12.9 / 10.3** | **6.1 / 5.4** | **13.2 / 10.8** | **12.2 / 10.0** |
| Cauchy | 6.4 / 7.4 | 4.1 / 6.9 | 2.3 / 4.1 | 2.8 / 8.5 | 2.8 / 5.9 |
| `f32`, normal | 12.4 / 12.3 | 15.0 / 15.3 | 7.8 / 7.6 | 13.5 / 13.0 | 13.6 / 14.1 |
| Every exponent | 0.1 / 1.9 | 0.2 / 1.4 | 1.0 / 1.0 | 1.4 / 11.5 | 0.2 / 0.8 |

The losses in bold are those of part 4 where the sizes prove nothing. We took them for the gains on heavy tails. In two runs of the old code `8+p` on normal data was disturbed; the other, and the warm-up, gave 11.

With AVX-512 there is only one run of each, on a very busy Zen 4, before part 2 applied to single elements. The ordered sum ran at 36 in both.

| AVX-512, `bf16` | Finish 8 | `pla8` | `8+p` |
|---|--:|--:|--:|
| Normal | 30.5 / 28.7 | 22.4 / 23.3 | **26.8 / 23.8** |
| Cauchy | 29.1 / 28.4 | 11.8 / 20.3 | 21.1 / 20.5 |
| 16 binades | 28.0 / 25.3 | 9.0 / 19.6 | 12.3 / 18.8 |
| 60 binades | 2.5 / 7.4 | 2.4 / 1.9 | 2.5 / 2.3 |
| Every exponent | 0.1 / 3.4 | 1.4 / 9.6 | 0.1 / 2.4 |

Parts 1 to 3 were measured only together, though each row shows mostly one: part 1 in Cauchy's and 16 binades, part 2 in `f32`'s finishing, and part 3 in `pla8` on every exponent.

In a whole job on 2 x 8, every exponent now takes [1.4 to 1.6 times as long](racing-servers.md#after-the-first-changes) as ordinary data. It took 16 to 17 times.

## What failed, and what was not built

- **Part 4 without the sizes** (`567786b2`) took normal `bf16` from 12.6 to 9.5 for `pla8`. Finding an error takes nine operations, and we had guessed that the units for multiplying would hide them.
- **The sizes alone,** for every instruction set. They allow 13 binades for eight terms, so about half of the elements over 16 binades would be in doubt.
- **Terms whenever an `f64` is not enough.** Over 60 binades eight `f32`s would take 32 bytes where two layers take 16, and a byte on the network costs more than the expansion saves.
- **60 binades are now the slowest `bf16`,** at a tenth of normal data's speed in `pla8` and `8+p`. Too many elements are in doubt, yet the layers are shorter than the terms. Bounds in `f64` would be the next step.
- **Opening a block** builds its list of plain operands anew. That is the likely cost of up to a tenth on normal data with AVX-512.

## How we know that it is right

The tests against big integers are unchanged. A new one breaks ties by crumbs that nearly cancel. Six bugs were planted, and all were caught: crumbs always left out, crumbs weighed at a quarter (by the new test alone),
a NaN that is not doubted in each of two kernels, a second layer of +0, and sizes that allow one binade too many.
