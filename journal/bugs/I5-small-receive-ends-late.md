# I5: A small receive ends late behind large ones

**State:** open.

**Found by.** The testing of clients' records, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Other broken promise.** Breaks D217, D29 and D201. It is of KN25's kind, but is not shown to be those five calls.

**Trigger.** No fault. Seven receives of 240 MB are started, and then one of 8 bytes with a deadline of 50 ms, whose message has arrived. It ends after about 0.2 s, or 3 s on memory that is slow to touch.

**Seen** 6 of 6, and the control 0 of 6, where the large ones use another communicator.

**Cause.** A matched receive leaves the list that has deadlines, and joins one queue in order (`group/copy_out.rs:41-75`). `crates/graywire/src/driver/deadlines.rs:95` allows only for its own copy.

**Fix.** Copy messages by earliest deadline, keeping order within each stream.

**Test.** `audit/repros/history/I5-small-receive-ends-late.py`.
