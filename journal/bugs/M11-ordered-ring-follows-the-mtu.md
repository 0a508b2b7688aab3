# M11: An `ordered` sum on a ring depends on the MTU

**State:** mended.

**How it showed.** The same inputs gave other bits at an MTU of 9000 than at 1500.

**Cause.** The buffer was cut into rounds by the size of a piece, and each round among the owners. On a ring the owner decides where a sum
begins.

**Fix.** A ring with a fixed order gives each owner one run of the buffer, and cuts that into rounds. Pieces keep their size. The bound
below which a call counts as small is 4 KiB at every MTU; a slow emulated fabric, whose pieces are under 16 KiB, lowers it.
There a piece is eight frames, so at first the bits still followed the frames' size. For a fixed order the bound now comes from the piece that frames of 1 KiB would make.

**Test.** `crates/plan/tests/dataflow`, `a_fixed_order_does_not_follow_the_size_of_a_frame` and
`nor_does_it_on_a_slow_fabric_whose_pieces_are_a_few_frames`.

**Cost.** Plans for `ordered` rings change, and so do their bits from the last build's, and the digest of plans in `rounding.rs`.
