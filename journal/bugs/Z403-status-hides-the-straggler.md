# Z403: `status` calls ranks late that are only waiting

**State:** mended.

**How it showed.** With rank 7 of a mesh hanging, it listed ranks 4 to 7 as late.

**Cause.** It looked at each communicator alone.

**Fix.** It leaves out a rank that is itself waiting, unless the waits form a circle.

**Test.** `waits_are_followed_from_one_communicator_to_the_next`.
