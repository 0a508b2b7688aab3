# X1404: A replacement on a store that is behind receives its predecessor's messages

**State:** mended.

**How it showed.** Forgetful seeds 26827 and 29332 never finished, as a replacement waited for ever for a message. In a job of engines it received one that had been sent to its predecessor, in place of its own first, with no error.

**Cause.** A replacement took every message for its own that bore an epoch after the one in which it had read its announcement. A store that has lost closes announces it epochs too early.

**Fix.** It keeps messages back until its first join, and takes only those of that epoch and later. Nobody can have sent to it before.

**Test.** `crates/engine/tests/job/messages.rs`, `a_replacement_on_a_store_that_is_behind_gets_none_of_its_predecessors_messages`, and those seeds in `lab/sim/tests/known_failures.rs`. Also `messages.rs`, `a_replacement_on_an_empty_store_gets_none_of_its_predecessors_messages`, and the random callers of `message_fuzz.rs`, which showed it in 14 of 600 seeds.

**Cost.** None.
