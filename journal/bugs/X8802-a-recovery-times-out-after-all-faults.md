# X8802: In one seed, a recovery times out after every fault has ended

**State:** open. It costs one join timeout.

**Found by.** The random callers of `message_fuzz.rs`, in a wider range of seeds.

**How it showed.** In seed 230, with collectives beside the messages, the faults were healed and all ranks recovered together. That timed out. No other seed up to 3,000 does so, and no message was out of its place.

**Cause.** Of its two ranks, one was in epoch 12 and the other in epoch 7, after replacements and a store that had lost entries. A second try succeeds at once.
That fits `level_epochs`, which passes on missing closes only once a join has timed out. Why the log had not brought them is untraced.

**Test.** None shows it now. The fuzzer's callers have since had to [give a step after a replacement](../no-count-outlives-a-process.md), which changed every seed's story, and none up to 3,000
times out. Nothing was done about the cause. Seed 230 stays, as `the_last_recovery_of_a_rare_seed_ends_in_time`.
