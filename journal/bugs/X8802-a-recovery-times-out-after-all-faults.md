# X8802: In one seed, a recovery times out after every fault has ended

**State:** open. It costs one join timeout.

**Found by.** The random callers of `message_fuzz.rs`, in a wider range of seeds.

**How it showed.** In seed 230, with collectives beside the messages, the faults were healed and all ranks recovered together. That timed out. No other seed up to 3,000 does so, and no message was out of its place.

**Cause.** Of its two ranks, one was in epoch 12 and the other in epoch 7, after replacements and a store that had lost entries. A second try succeeds at once.
That fits `level_epochs`, which passes on missing closes only once a join has timed out. Why the log had not brought them is untraced.

**Test.** `crates/engine/tests/job/message_fuzz.rs`, `known_issue_the_last_recovery_of_one_seed_times_out`.
