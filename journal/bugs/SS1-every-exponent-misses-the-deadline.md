# SS1: Values of every exponent sum so slowly that a step misses its deadline, and the error blames the network

**State:** partly mended. The arithmetic is mended. An error still cannot name it as the cause.

**How it showed.** Two servers of four ranks summed 25 MiB of `bf16` whose exponents covered the type's whole range. That took 2.4 s, where gradients took 0.12. With a deadline of ten ordinary calls
the step failed, 4 times of 4, mostly with "the network is too slow or lossy".

**Cause.** Such sums need five layers, and every element with a word in the third was rounded by the wide integer, at 0.1 GB/s.

**Fix.** [Hard elements are summed singly](../hard-elements.md), crumbs that cannot matter are left out, and a block that is wider than its terms travels as its terms. Wide blocks of `f32` are [rounded from an estimate](../memory-traffic.md#wide-blocks-are-estimated).

**Test.** `values_of_every_exponent_take_no_more_than_their_terms`, and the row `every-exponent` of `benchmarks/race/all`.

**Cost.** Up to a fifth of the speed of normal `f16`'s sums with no AVX-512. Such data still sends up to three times the bytes, so a deadline near an ordinary call's time can be missed.
