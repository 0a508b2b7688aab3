# Z3500: A datagram of cargo that comes twice spoils its train

**State:** partly mended. Repeated cargo that is mostly zeros, or is forged to match, still costs its train.

**Found by.** A second reading of the changed tests, which saw that the test of replays no longer covered the sender's own address.

**How it showed.** With that case restored, 100 pieces took 7,685 frames where they take 4,487. A replay from any other address did the same, if it came while its train was open. No sum was wrong.

**Cause.** Cargo has no headers, so the receiver took any datagram from the right address for the next. A repeated head also began its train afresh, and an old one took the cargo that followed it.

**Fix.** A head has four bytes of sample for each frame's worth of the body, and cargo counts only where it agrees (`transport/src/arrival.rs`). A head opens its train once.

**Test.** `transport/tests/trains.rs`: `replayed_trains_deliver_nothing_twice_and_cost_nothing`, from both addresses and with four delays.

**What is left.** A sample is made from eight bytes, so it cannot tell apart datagrams that are alike there, as in mostly zero data. Those still cost their train, as does cargo that is forged to match.
A checksum of each datagram would end the first of those, for one more pass over every byte.

`known_issue_cargo_that_is_forged_to_match_its_samples_costs_its_train` shows the second. To end both takes a keyed tag for each datagram, which trains exist to avoid. It has not been tried.

**Old heads.** One that was replayed from the sender's own address also cost the open train, since the socket's code did not tell the transport the address. It does now, and the test in `net/src/cargo.rs` checks that.
