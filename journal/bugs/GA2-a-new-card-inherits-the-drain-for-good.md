# GA2: A new card inherits the drain for good

**State:** mended.

**Found by.** The testing of the fixes for drains and local users, one of which caused it. The older bug was worse.

**How it showed.** A link was drained, its rank was killed, the card got another MAC address, and the rank restarted in place. The next job held the new card drained. 7c2265bb did not.

**Cause.** G1's first fix knew a card by its IP address.

**Fix.** G1's. An order is also written to the file of the card that the interface has at that moment, since one may be replaced under a running rank.

**Test.** `tools/cli/tests/network/drains.rs`, `a_new_card_ends_a_drain_and_takes_the_next`.

**Cost.** A rank that runs through the change keeps the old card's drain until `undrain`.
