# V1, I1, I6: The documented loop spins for ever after two replacements

**State:** mended.

**Found by.** The testing of views and messages, and of records of clients' requests.

**How it showed.** A second rank was replaced while the first replacement loaded its data. No step ran again, through 13,000 to 21,000 epochs in 45 s, with no timeout or log. A pause between a survivor's two resyncs did the same.

**Cause.** The two resyncs of `catch_up` looked alike. Two ranks that were behind and out of phase each gave their old step while the other gave the highest.

**Fix.** A vote says whether it repeats the last mismatch's highest step. If such a round differs, only those voters are told, and the rest wait for their next try. The printed loop is unchanged. [catching-up.md](../catching-up.md) has the options.

**Test.** `crates/engine/tests/job/heard.rs`, `ranks_that_catch_up_out_of_phase_fall_into_one`. `program_fuzz.rs` runs that loop under random faults.

**Cost.** One more epoch in such a recovery. Members may be told different numbers of mismatches.
