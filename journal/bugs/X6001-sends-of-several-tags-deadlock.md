# X6001: Ranks that all send first deadlock if they use several tags or communicators

**State:** mended.

**Found by.** An independent tester of the core library.

**How it showed.** With no fault, two ranks each sent the other eight messages of 64 MiB with eight tags, and waited for those sends. They timed out. So did sends of one tag, if each direction had a communicator of its own.

**Cause.** A stream sent a probe only when it began to wait for the window. All the probes came back together, and made room for one message. Nor did a probe leave its communicator.

**Fix.** A rank probes again whenever it has sent a message and others still wait. A probe is passed on in all of a rank's communicators (`probes.rs`).

**Test.** `crates/engine/tests/job/messages.rs`: `nor_do_they_if_each_sends_with_several_tags` and `nor_if_each_sends_in_a_communicator_of_its_own`.

**Cost.** A probe names its origin by its rank in the job, where it gave its place in the communicator.
