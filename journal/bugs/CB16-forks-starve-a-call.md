# CB16: Forks with no pause starve an open call

**State:** open.

**Found by.** A second reading of the changed tests.

**How it showed.** KN9's test of shared memory forked in a tight loop. Twelve calls of 32 MB took 48 s, and once over 120 s under load. The loop was given a pause of 2 ms, which mends nothing.

**Cause.** By reading, KN9's fix: a result is not written during a fork. The old bug, a wrong answer in the child, was worse.

**Fix.** None was tried. The forking thread could finish a committed result itself.

**Test.** None. It takes that test without its pause, on busy cores.
