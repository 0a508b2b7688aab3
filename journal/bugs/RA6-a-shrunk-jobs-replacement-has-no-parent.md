# RA6: A replacement in a shrunk job can never rejoin the job's subgroups (lost job)

**State:** open.

**Found by.** The testing of outcomes, shrinks and messages, at `7c2265bb`, whose lines are cited. No fix has been tried.

This widens the first lead of `views`.

- **Breaks** D77 ("this covers subgroups and shrinks"), D24 and D78.
- **Trigger.** Each host has a subgroup of its ranks. One host is lost and shrunk away, and the others go on with their subgroups. One rank is then replaced by `init(without_servers=[2])`, resyncs, and opens its subgroup by the same name and ranks. It and its neighbour time out, naming nobody.
- **Showed** 3 of 3; control, with no shrink, 0 of 3. It first stalled two random runs at their first such kill. Both passed once all subgroups were opened from the shrunk communicator.
- **Cause.** A subgroup's name includes its parent's id (`crates/graywire/src/communicator/subgroups.rs:24`). `start_world` returns only the shrunk communicator, and drops the job's (`python/graywire/_communicator.py`, `return world.shrink(...)`).
- **Fix.** Give Python the parent, such as `comm.origin`, or a `connect` like Rust's. Mind `engine/requests.rs:58`: that parent has never joined.
- **Elsewhere.** By reading, such a process cannot take part in a regrowth either. Nor can a replacement enter a shrunk *subgroup*, since Python's `subgroup` waits for all of its first members.

**Test.** `audit/repros/views/RA6-a-shrunk-jobs-replacement-has-no-parent.py`.
