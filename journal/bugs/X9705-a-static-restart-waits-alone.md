# X9705: A worker that a static torchrun restarts alone no longer replaces its rank

**State:** mended. It came with the first form of [X9407](X9407-a-restart-by-torchrun-sums-a-lingering-rank.md)'s fix.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** With `--node-rank`, an agent restarted its worker while the others ran on. That waited in a new attempt, and the survivors timed out.

**Cause.** Every restart by torchrun was taken for one of all ranks.

**Fix.** A worker takes no attempt if its parent's command asks for a static rendezvous, which no variable tells.

**Test.** `settings/launch.rs`, `a_static_rendezvous_is_known_by_its_command`.

**Cost.** A static agent that is started in another way, or whose worker has a wrapper, is taken for an elastic one, which is the safe side. Its workers need `GRAYWIRE_ATTEMPT=latest` to replace ranks.
