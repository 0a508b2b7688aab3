# X5301: Among three hosts with one paused, a link that loses both ways stays

**State:** mended.

**How it showed.** With real ranks, a link that lost 5% both ways beside a paused rank took 580 ms or stayed in 3 onsets of 12, where none had before [A8](A8-a-deaf-link-among-three-hosts.md)'s last fix. Once, a link that had stayed so was left
two seconds later, when it was healthy and its reflector was not.

**Cause.** That fix gave the way down a test with one reflector, which waits for that one to clear itself. Trains go to the test that has come furthest, and this one had decided and wanted none. So the test of the way up got none either.
Such a test also kept its one reflector after the pause, and with it its old losses, which by the code explains the healthy link.

**Fix.** A test that only waits for its lone reflector leaves the trains to the other. It takes on other reflectors as soon as they answer again, and one of them then passes a sound link. The same real trial then left all of 18 links within 83 ms.

**Test.** `crates/probe/tests/blame.rs`, `nor_does_a_test_that_waits_hold_up_the_other`. The old losses have no test of their own.

**Cost.** None.
