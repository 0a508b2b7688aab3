# OA8: A restarted agent forgets a submitted verdict

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** A verdict was confirmed for an hour. After a restart of the agent, the job was back on the link.

**Cause.** It was held in memory alone.

**Fix.** It is kept in `submitted/` of the state directory, with its end. A thread writes it as the receipt is sent, since the detector must not wait for a disk.

**Test.** `a_submission_outlasts_a_restart_and_so_does_its_withdrawal`.

**Cost.** One more folder and thread. `silent/` is unchanged.
