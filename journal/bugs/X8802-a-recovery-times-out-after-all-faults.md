# X8802: In one seed, a recovery times out after every fault has ended

**State:** open, and untraced.

**Found by.** The random callers of `message_fuzz.rs`, in a wider range of seeds.

**How it showed.** In seed 230, with collectives beside the messages, the faults were healed and all ranks recovered together. That timed out. No other seed up to 3,000 does so, and no message was out of its place.

**Cause.** Unknown. Its faults are deaf and paused ranks, replacements, and a store that lags and loses entries. It may be the test's, and whether a second try succeeds is not known.

**Test.** `crates/engine/tests/job/message_fuzz.rs`, `known_issue_the_last_recovery_of_one_seed_times_out`.
