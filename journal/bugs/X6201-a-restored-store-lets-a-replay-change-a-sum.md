# X6201 = X6215 = X6216: After a store is restored from a backup, a replayed frame changes a sum

**State:** mended.

**Found by.** An independent tester of operations.

**How it showed.** A job was restarted whole with its key, its store went back to a backup, and it was restarted again. A stranger with no key resent one datagram of the first restart. For inputs of 1 and 2, one rank was OK with 1001 and the other with 3.

It needed no stranger. With `GRAYWIRE_PORTS`, an old rank that lingered sent its piece to the restarted job (X6215). That happened with a sound store too, if the old job had recovered while it was down, so that both had one epoch's number (X6216).

**Cause.** The frames' key is salted by the job's first processes, and only incarnations told its restarts apart. The restored store gave the same ones out again, so both restarts had the same streams, numbers and tags.

**Fix.** The tag of a segment, and of its acknowledgement, also covers the time at which the receiver started, if that is a replacement. Its announcement has borne that time since [X1401](X1401-an-incarnation-is-taken-twice.md), and nobody listens to a replacement before reading it.
Probes are not salted. They carry nothing of a sum.

**Test.** `crates/engine/tests/job/replays.rs`.

**Cost.** Protocol: the tags have changed. A replacement takes no tagged frame from a rank that has yet to read its announcement, so it relays nothing for that rank until then.
