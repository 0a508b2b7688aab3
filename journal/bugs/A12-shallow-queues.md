# A12: Congestion on a shallow queue takes healthy links out

**State:** mended.

**How it showed.** With hosts alone and queues of four packets, up to 4 healthy links were left in 16 s, with losses of 4 to 21%.

**Cause.** Trains of full-size probes overflowed the queues by themselves. A train's tail is not counted, since a full queue drops it. But a queue that counts bytes admits the small probe that ends the train, so the large ones before it
seemed lost in the middle. On a path known to be congested a loss counts only if the next probe met an empty queue, but that allows for the time of the probes before it, which was longer than the whole queue.

**Fix.** The last large probe is the tail, and a train that loses it is not counted, unless it lost them all with its head meeting an empty queue. A short train of large probes that loses two shows congestion. On a congested path a train has
only one large probe. The first of these alone was enough for real ranks, but left 10 of 45 modelled runs with a false verdict, where 26 had one before. With all three none has.

**Test.** `crates/probe/tests/blame.rs`, `shallow_queues_that_count_bytes_take_no_link_out`.

**Cost.** One large probe in eleven is not counted, and on a congested path each costs two small ones. The modelled time to a verdict did not grow.
