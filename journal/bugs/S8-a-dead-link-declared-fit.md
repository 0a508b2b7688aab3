# S8: A link that is still dead is declared fit

**State:** mended.

**How it showed.** A link dropped everything but kept its carrier. After a pause of the far agent, a restart of the near one or the loss of
the interface, the hook was told `fit`, and the job took the link back.

**Cause.** A port with no neighbour was credited as clean, could meet one only over the dead link, and was announced `fit` unseen.

**Fix.** A verdict of silence is served only against responses over the link. A port that holds one with no neighbour reports it by UDP to
the card's addresses and over its other links to that machine,
with a ticket, so a restarted agent learns of it. The hook is told `fit` only after 32 ticks of answers, and otherwise
`unknown` or `gone`, for which `slurm-drain` resumes no node. A port that has no carrier at a restart is still taken to be unused, and the
hook is told nothing of it, so its drain stands. A lossy link whose far agent has gone becomes `unknown`, and jobs use it again.
A verdict of silence is also kept on disk (`silences.rs`), for when both agents restart. A report was at first believed for only 2 s, so a far agent that stood still (X1901) left the link `unknown`, and
failed a test now and then. The port now takes the verdict for its own.

If `--state` was where another user could write, as in `/tmp`, a file there condemned a sound link, and root would empty whatever a symbolic link there led to. The directory is now used only if it is
the agent's alone (`strangers.rs`: `another_user_who_may_write_its_state_condemns_no_link_and_empties_no_file`).

**Test.** `crates/agent/tests/link`: `a_dead_link_stays_condemned_while_its_neighbour_is_away`. `tools/cli/tests/agent/verdicts.rs`:
`a_dead_link_is_never_called_fit_until_it_works`. `slurm.rs`: `a_node_is_not_resumed_for_a_link_that_nobody_has_seen_to_work`.
For the disk, `a_dead_link_stays_condemned_when_both_its_agents_restart` in the first file, and `..._are_killed` in the second.

**Cost.** The agents' protocol is now version 2, so all must be upgraded together.
Two more messages, and two more values for hooks. A link that mends after its far agent has gone for good stays out until
`graywire agent submit --clear`. The agent has a directory, `--state`.
