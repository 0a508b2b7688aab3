# X3902: Most of a job cannot shrink without the store if it is all on one server

**State:** open. It narrows [K3](K3-no-shrink-while-the-first-host-is-away.md).

**How it showed.** In a job of engines, the first server had one rank and the store, and lost power. The second had two ranks, and its shrink timed out, though "if most of them answer, a shrink needs no store".

**Cause.** A shrink first ends the epoch that it leaves, and without the store that takes word from a second server ([X1408](X1408-two-servers-lose-one-and-the-store.md)).

**Fix.** None was made. The members could leave without that, and be fenced until they resync. But the second server has the same input if it is only cut off, and so would shrink then too. The first has the same input then as if the second had lost power,
and must take its replacements, since "a job survives the loss and return of any one host". Both sides would go on, with default settings and a store that forgets nothing. That is [X2405](X2405-a-majority-goes-on-beside-its-replacements.md), which is
the worse bug, and which a server that has no store on its side now escapes.

A second reader found the argument sound. Of three things one must go: this shrink, the return of any one host, and that replacements do not go on beside the old processes. The shrink costs least, since it only waits for the store.
It timed out before this was found, too, so the exception in the guarantees corrects a sentence that was false. No frozen promise says that a shrink needs no store, but this case does miss D24, and so stays among the known issues.
The return of any one host [has since been given up](../one-step-once.md), so the argument no longer holds. One host that has several servers now shrinks without the store. One server still cannot, since it cannot end the epoch that it leaves.

**Test.** `crates/engine/tests/job/doubles.rs`, `known_issue_most_of_a_job_cannot_shrink_without_the_store_if_it_is_one_server`.

**Cost.** None.
