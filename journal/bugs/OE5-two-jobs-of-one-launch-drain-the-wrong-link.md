# OE5: Two jobs of one key and launch drain the wrong link

**State:** mended.

**Found by.** The testing of the fixes for drains and `status`.

**How it showed.** They ran on two ports, against the documents. `drain node1:nic1` succeeded and drained `nic0`.

**Cause.** An operator told jobs apart by name, key and launch, so one job's names met the other's ranks.

**Fix.** A rank's socket also bears a mark of its store's address. One job's ranks may spell that differently, so groups that differ in nothing else are one job if their directories have a rank in common.
Nothing orders two stores' launches, so a command that needs one job now asks for `--job` where it took whichever answered first.

A first version marked the emulated fabric's ranks too. Each has its own way to the store, so `status` showed six jobs of one rank. They bear no mark now, since their key is their run's.
A mark that the ranks agree on as they gather would need a second socket, and would not place a rank that is still starting.

**Test.** `tools/cli/tests/network/cables.rs`: `two_jobs_of_one_key_and_launch_are_told_apart` and `ranks_that_spell_their_store_differently_are_one_job`.

**Cost.** Where stores are spelt differently, each directory is read twice. Two marks are equal once in 65,536.
