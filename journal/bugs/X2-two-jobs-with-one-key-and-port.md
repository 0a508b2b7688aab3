# X2: Two jobs that share a key and a port, with no launcher, become one

**State:** open. It is what is left of O8 and T6.

**How it showed.** It was reported while those fixes were made and attacked. Such jobs can sum each other's inputs. Two PyTorch jobs that share a key, a port and a group's name can also be joined by relaying their records.

**Cause.** Nothing else tells the two apart, so the second job's ranks pass for replacements.

**Fix.** None has been tried. A fresh `GRAYWIRE_KEY` for each job, which the documents ask for, avoids it.

**Test.** None yet.

**Cost.** None yet.
