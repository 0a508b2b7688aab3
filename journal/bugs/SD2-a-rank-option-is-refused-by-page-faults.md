# SD2: A wrapper's second job is refused if it is given `--rank`

**State:** partly mended.

**Found by.** A fourth testing of starts.

**How it showed.** `python train.py --rank $R; python test.py --rank $R` was refused under `mpirun`. `7c2265bb` started it.

**Cause.** Commands could differ in the rank only if the wrappers' page faults were within 400, and rank 0 of any job takes more than that beyond the others.

**Fix.** A number that follows such a word as `rank`, `node` or `gpu`, and is that rank's own, needs no such evidence. `log$R.txt` still does, since it looks like `fold1.yaml`. A relative tolerance would miss a short trial after a long program.

**Test.** `crates/settings/src/origin.rs`, `a_number_that_is_named_as_the_rank_is_that_whatever_the_wrappers_have_run`. Expected to fail: `known_issue_wrappers_that_have_run_one_large_program_seem_out_of_step`.

**Cost.** A sweep over such an option is missed if each rank is at the trial whose value is its own number.
