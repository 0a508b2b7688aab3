# BU21 and SC17: A keyless job cannot be joined again beside a restarted script

**State:** by design. It is now refused at once, with the reason.

**Found by.** The review of the journal.

**How it showed.** All ranks timed out, and the error did not say why.

**Cause.** A keyless process chose its store by how many jobs it had joined, so a survivor and a new process chose two.

**Fix.** A launch has one store, so they meet. If both call from a line that has made no job yet, they are one job. Otherwise both are told at once that they are at different jobs. To join again after an error still takes a key, or a resync in the job.
They were first let in together. That brought the wrong sum of [SB16](ST7-a-restarted-sweep-meets-the-next-trial.md) to default settings (SC17), which is worse, and so was undone.

**Test.** `python/tests/test_identity_turns.py`, `test_a_keyless_survivor_that_goes_on_is_told_that_a_restarted_script_is_behind`, with either arriving first.

**Cost.** None.
