# Packing partial sums by nibbles

**The problem.** On links that are the limit, an all-reduce takes `(1 + p) / 2` floors, where `p` is a partial sum's size over a result's. Eight `bf16` terms with heavy tails had
`p` = 1.48, so the bytes alone were 1.24 floors, and no schedule could reach 1.25 with headers.

## Options

Bits for each element, without the block's header, counted on real sums before any codec was written. The first two columns are the laboratory's inputs, which have Cauchy's tails.

| | `bf16`, 8 terms | `f32`, 8 terms | `bf16`, 8 normal terms |
|---|--:|--:|--:|
| Four lengths in whole bytes, as it was | 22.8 | 39.0 | 20.3 |
| Two lengths, and so one bit of code | 24.8 | 41.0 | 20.2 |
| Fixed point from the block's largest exponent | 26.4 | 43.0 | 19.7 |
| Four bits of exponent, with gradual underflow | 22.0 | 38.1 | 20.3 |
| **Four lengths in nibbles** | 20.9 | 37.1 | 18.8 |
| Four lengths in bits | 20.6 | 36.8 | 18.4 |
| The entropy | 17.8 | 33.9 | 15.9 |

We had guessed that nibbles would need longer codes. They do not, since four lengths still cover nearly every word. A word of odd length puts its first nibble in a list of its own,
so the rest of it goes through the same instruction as before.

Compressing results too would beat the floor, since an exponent has about three bits of entropy. We did not build it: a result could then no longer be lent to local ranks as it arrives.

## What it costs, and who pays

The first version packed everything by nibbles, and was a quarter to two fifths slower. That is the wrong trade wherever the processor is the limit, which it is on any fast NIC.
So the format allows both, every reader takes both, and each writer chooses for each piece: nibbles while its NIC is paced or its frames meet a standing queue, and bytes otherwise.
The choice cannot change a result, and ranks need not agree on it.

GB/s of operands on one core of an idle AMD EPYC, the median of three alternating runs, for `bf16` / `f32`:

| | Before | Bytes | Nibbles |
|---|--:|--:|--:|
| AVX-512, combine 8 raw | 13.3 / 21.2 | 13.2 / 20.7 | 9.2 / 16.5 |
| AVX-512, finish 8 partials | 2.7 / 5.6 | 5.6 / 11.8 | 4.1 / 9.2 |
| AVX2, combine 8 raw | 5.6 / 10.7 | 5.6 / 11.2 | 4.1 / 8.0 |
| AVX2, finish 8 partials | 1.9 / 4.0 | 1.8 / 4.0 | 1.1 / 2.3 |

The second row was a surprise. Nibbles first decoded *faster* than bytes on that processor, which pointed to a false dependency: its zero-masking `vpexpandb` seems to wait for the old value of
its destination. Expanding in place doubled the speed of reading either.

## In floors

Corvane's 2 GB at 400 Gbit/s, in the model that charges for computing, over two to five steps. The aims were 1.25, and 1.10 for `ordered`.

| Servers | 8 | 32 | 64 | 128 | 512 |
|---|--:|--:|--:|--:|--:|
| Exact, now | 1.20 | 1.19 (1.26 in the first step) | 1.21 to 1.26 | 1.22 to 1.27 | 1.24 to 1.28 |
| `ordered` | 1.08 | 1.02 | | 1.02 to 1.05 | |

With computing free, 8 and 32 servers went from 1.24 and 1.25 to 1.18. **From 64 servers on some steps still miss 1.25,** and not by their bytes: with `striping = "static"`, 128 servers take 1.21 in every step.
The scheduler's shares drift among healthy rails. With their gain at zero 64 servers take 1.18 to 1.19, and with shedding off nothing changes.

That drift has [since been mended](scheduler.md#a-queue-of-its-own-making), and both aims are met. These are all the steps of one run each, just before [acknowledgements had priority](priority.md):

| Servers | 128 | 512 |
|---|--:|--:|
| Exact | 1.21, 1.20, 1.20, 1.20 | 1.24, 1.22 |
| `ordered` | 1.02 to 1.03 | 1.03, 1.03 |

With that priority, exact sums on 512 servers take 1.21 and 1.20.

## How we know that it is right

- `layer.rs` writes and reads every pair of mantissa lengths with every width of exponent, and every count of words with every shortest length. All instruction sets must write the same bytes.
- The random trees that are compared with a big-integer oracle now run with each packing, and with both mixed.
- Once, outside the tests, all 2^32 pairs of `bf16` and of `f16` were combined by nibbles, and finished with the negative of one term, across instruction sets. Each matched the sum that used no partial.
