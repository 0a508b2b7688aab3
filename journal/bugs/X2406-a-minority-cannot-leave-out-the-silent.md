# X2406: Half of a job or less cannot leave out ranks that are silent

**State:** impossible. It is a cost of [X1501](X1501-a-store-that-forgets-lets-two-shrinks-win.md)'s fix, and narrows D24: at 5ce9171 any ranks could shrink, and so both sides of a cut did.

**How it showed.** The first of two servers loses power. The second's `shrink` times out, even with etcd, until the first answers or its exit is seen.

**Cause.** Suppose that each of two disjoint sets of ranks may win with no word from the other. Cut them apart, let the first win, and take the store back to the disk that it had before. The second now sees just what it would
if the first had lost power, and wins too. So of two disjoint sets, one at most may win in silence. Graywire gives that to the larger, or to the half with the lowest rank.

**Fix.** None exists while the store may forget. To trust etcd not to would bring back two jobs after a restore, which is the worse bug. A job that must go on without any one server needs three servers, or two where the one to be kept has the lowest rank.
With etcd the lost ranks can still be replaced.

**Test.** `crates/engine/tests/job/succession.rs`, `known_issue_the_second_of_two_servers_cannot_leave_out_a_first_that_is_silent`.

**Cost.** None.

**A second look.** The proof holds for half of a job or less. It does not cover a job of over nine ranks that loses most of its deciders, and few ranks. There the silent set that may win is five deciders, by choice, so 507 servers of 512 wait if those very five are silent. One run of servers must be 228 long to hold them. A fix would make every shrink need most of the ranks too, and has not been tried, so that case is open: `crates/engine/tests/job/impasses.rs`, `known_issue_most_of_a_large_job_cannot_shrink_without_most_of_its_deciders`.
