# N10: Copies of delivered messages pile up on a path that does not deliver

**State:** mended.

**How it showed.** With N8's fault on one rail, every step succeeded by the other, and six ranks grew by about 1 MiB a second. A pair that was cut left some copies behind in each slow step.

**Cause.** Spare copies run on so as to measure their path, and nothing ended them.

**Fix.** N8's keeps new messages off such a path. Besides, a path keeps only one copy of the delivered messages that are over 2 s old.

**Test.** `crates/multipath/tests/last_resorts.rs`: `copies_of_delivered_messages_do_not_pile_up_on_a_dead_path`.

**Cost.** None.
