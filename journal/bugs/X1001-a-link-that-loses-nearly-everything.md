# X1001: Hosts alone leave a link that loses nearly everything late, or never

**State:** open.

**How it showed.** With real ranks, a link that lost 90% one way was still in service after 600 ms. On the model, at 200 Mbit/s, 90% took up to 625 ms and 97% mostly over 1.5 s, among three servers or four. 50% took at most 164 ms.

**Cause.** It falls between the two tests. Any echo ends a silence, so the link is not dead. A loss counts only between two echoes of one train, and after so heavy a loss trains are of 8, as on a congested path. At 97%, 2% of them have two echoes.

**Fix.** None was tried. The probes ahead of a train's first echo could count, if that echo met an empty queue, which would give evidence from a fifth of those trains. But the head of a train is also lost while an address is resolved or a reflector starts,
so P4 would have to be shown again.

**Test.** `crates/probe/tests/blame.rs`, `known_issue_a_link_that_loses_nearly_everything_is_late`.

**Cost.** None.
