# BU47, BU48: Seeded tests left out the default settings, and three cases were lost

**State:** mended.

**Found by.** A reading of the journal's changed tests.

**How it showed.** No seeded test ran the default settings with messages or subgroups, or made a resync with no step. A test of messages had lost its case of an abandon before a kill, and the carrier's contract ran only with trains.

**Cause.** The tests were changed along with the product, and the second reader's objections were left standing.

**Fix.** `program_fuzz.rs` draws whole programs with the defaults, resyncs with no step among them. Each case of the test of messages now also runs after another rank's abandon, and the contract runs with trains and without. Those two found nothing.

**Test.** `crates/engine/tests/job/program_fuzz.rs`; `no_earlier_error_lets_a_replacements_messages_pass` in `messages.rs` beside it; `crates/nic/tests/contract.rs`.

**Cost.** None.
