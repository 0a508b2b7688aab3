# X1803: A replacement reopens a winner that the job has outgrown

**State:** mended.

**How it showed.** A job shrank to one rank and grew whole. That rank was replaced at once by a process that asked for the old shrink, and got it. The others shrank without it, and both went on.

**Cause.** A replacement learns of a regrowth only from the close of that epoch, which may reach the log after its own announcement. If all the winner's members were new, nobody in its join knew better.

**Fix.** `engine/shrinks/succession.rs`. A process that has joined nothing opens the last winner only once another member has vouched for it, or all the ranks outside it have exited. A member vouches if it knows of no regrowth,
and has been through a join or been vouched for. [X2401](X2401-replacements-go-on-beside-a-rank-that-saw-only-exits.md) has since changed who vouches, and with that the cost.

**Test.** `crates/engine/tests/job/shrinks.rs`: `a_replacement_does_not_reopen_a_winner_that_the_job_has_outgrown` and the one after it.

**Cost.** A shrunk job that loses all its processes at once cannot be entered again while a rank that it left out is running or silent: it has to start afresh, or grow whole. A replacement's shrink takes one more round trip, and there are two new messages.
