# X3601: One end of a cut is named alone, for a shorter trouble beside it

**State:** mended.

**How it showed.** `a_cut_between_two_machines_names_both` failed about once in 15 runs under load, with "rank 2 stopped answering". The same happens under a controlled clock, with no load and no late reply, if the cut falls at the right point of a call.

**Cause.** The test cuts three pairs at once. Two of them find forwarders within a second, but are silent until then. So rank 0 too had reported rank 2, and if nobody happened to report rank 1, two reports against none were taken for proof.
Any stall in the reported rank's server counted as proof as well, however brief.

**Fix.** One end is named alone only if it has not replied, or its server has a lossy link, or a second rank found it silent for at least half as long. Weaker evidence still decides which of the two is named first.

**Test.** `crates/engine/tests/job/failures.rs`, `shorter_troubles_beside_that_cut_single_out_neither_end`. The real test is as it was before, and passed 150 runs of 150, ten at once on three cores.

**Cost.** A few errors that named one rank now name two, of which that one is the first. An end that is kept from running for the whole half margin in which it should reply is still named alone.
