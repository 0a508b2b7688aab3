# X8802: In one seed, a recovery times out after every fault has ended

**State:** mended.

**Found by.** The random callers of `message_fuzz.rs`, in a wider range of seeds.

**How it showed.** In seed 230, with collectives beside the messages, the faults were healed and all ranks recovered together. That timed out. No other seed up to 3,000 does so, and no message was out of its place.

**Cause.** Of its two ranks, one was in epoch 12 and the other in epoch 7, after replacements and a store that had lost entries. A second try succeeds at once.
That fits `level_epochs`, which passes on missing closes only once a join has timed out. That seed then shifted, and nothing showed the bug.

Seed 4665 of about 9,000 new ones did, and was traced. A replacement had run while the store was empty, so the log came to hold two histories of the early epochs. A later replacement read it as far as epoch 1, and found no close for its own roster there. The others were in epoch 21.

**Fix.** A member that is two epochs or more behind is given its closes at once. One that is a single epoch behind still waits for the log, or for a timeout.

**Test.** `the_last_recovery_of_a_rare_seed_ends_in_time`, in `crates/engine/tests/job/message_fuzz.rs`, with both seeds.

**Cost.** A message for each vote that is so far out of date.
