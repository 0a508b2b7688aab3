# BU21: A keyless job cannot be joined again beside a restarted script

**State:** mended.

**Found by.** The review of the journal.

**How it showed.** All ranks timed out, and the error did not say why.

**Cause.** A keyless process chose its store by how many jobs it had joined, so a survivor and a new process chose two.

**Fix.** A launch has one store, and the new process follows the survivor to its part, as in [X9405](X9405-a-second-init-is-no-new-job.md).

**Test.** `python/tests/test_identity_turns.py`, `test_a_keyless_survivor_that_starts_again_meets_a_restarted_script`, with either arriving first.

**Cost.** What is left of [SB16](ST7-a-restarted-sweep-meets-the-next-trial.md) now applies to keyless jobs too. Of two keyless jobs that one launch has open at once, only the later takes replacements.
