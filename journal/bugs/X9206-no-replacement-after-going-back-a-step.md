# X9206: A job that has shrunk twice and gone back a step can take no replacement

**State:** mended, while the job has a member that it has had since it was last whole. Without one it is [X8901](X8901-a-shrunk-job-ends-with-its-last-founder.md).

**Found by.** An independent tester of shrinks, with real processes.

**How it showed.** A job shrank to four servers and then to three, and the four resynced their communicator. A rank's replacement asked for those four, the survivors recovered, and all timed out.

**Cause.** A request could reopen only the last winner. Any other ranks were taken for a new shrink.

**Fix.** A replacement that asks for the ranks of an earlier winner asks those where they are waiting, and follows (`follow_back` in `enquiry.rs`). It enters the earlier winner only on the word of a founder that is joining it, and that has the job's state: it comes from the last winner, or has made a call since the return.
That founder must know of no later vote by a member, and of no regrowth that may have committed.

**Test.** `crates/engine/tests/job/returns.rs`.

**Cost.** The enquiry's reply has changed. Such a replacement waits up to 100 ms longer. Where no founder can give its word, the members have to shrink to the same ranks anew, as just after the step back ([X9902](X9902-no-replacement-just-after-a-step-back.md)).
