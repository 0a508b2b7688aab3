# FF5: An earlier abort makes a clean exit drop its sends

**State:** mended.

**Found by.** A tester, on the programs of `9fee6ddf`.

**How it showed.** One connection was aborted, and another went on. Its last send completed in an outage of 4 s, the process exited cleanly, and the receiver got an error.

**Cause.** The flag of FF1 stayed set until the next connection.

**Fix.** An abort concerns only the sends that came before it.

**Test.** `an_exit_waits_out_an_outage_for_a_completed_send_unless_the_job_was_aborted` in `tools/cli/tests/network/nccl/stalls.rs`.

**Cost.** A send of another communicator that is undelivered at the moment of the abort is written off too. It is still sent, but an exit waits only a second for it.
