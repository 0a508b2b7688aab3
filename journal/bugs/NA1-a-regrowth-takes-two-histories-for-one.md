# NA1: A regrowth takes two histories for one

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** One host was cut off just after it had finished step n. The others shrank, repeated step n with their own sum, and regrew. All gave n + 1, so no state was copied, and the replicas differed for good. It showed in 7 jobs of 7.

**Cause.** Equal steps were taken for equal states.

**Fix.** A process that has worked in a shrunk communicator after an error says so in its vote for a larger one. All then get `StepMismatch`, and among equal steps one of those leads. A rank that has an error in that step says so too, so a copy that fails is made again. [The entry](../one-place-for-all.md) has the choices.

**Test.** `crates/engine/tests/job/histories.rs`.

**Cost.** Such a regrowth raises `StepMismatch` even if the returning rank has loaded the right state by itself. A program that gives a constant step must still compare its states.
