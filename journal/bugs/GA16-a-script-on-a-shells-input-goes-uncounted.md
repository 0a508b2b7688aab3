# GA16: A script on a shell's input goes uncounted under `timeout`

**State:** mended.

**Found by.** A tester of `12447fd6`.

**How it showed.** With no launcher, each rank's loop came on its shell's input, as with `ssh host bash <<EOF`, and ran `timeout 600 python train.py`. Rank 1's first run was killed, and its second trial was summed with rank 0's first.

**Cause.** A shell that named no script, and whose command had a process group of its own, passed for an interactive one. `timeout` makes such a group.

**Fix.** A shell whose input is a file, a pipe or a socket runs a script, unless it was given `-i`. That is how the shell itself decides.

**Test.** `python/tests/test_wrappers_by_hand.py`, `test_so_is_one_whose_loop_comes_on_a_shells_input`.

**Cost.** An interactive shell counts as a wrapper while it runs a loop such as `while read ...; done <file`.
