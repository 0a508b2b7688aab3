# ST5: The command line does not tell programs apart

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** Two programs were summed if each was in a container, or both were `python main.py` or `python -`.

**Cause.** A parent that could not be seen was taken for the launcher, and only the command line was compared.

**Fix.** A container counts as a wrapper. A program includes the directory that its wrapper chose, and the code of a script on the standard input. See [who-is-in-a-job.md](../who-is-in-a-job.md).

**Test.** `python/tests/launchers.py`, `test_nor_is_it_if_the_two_look_alike`.

**Cost.** A wrapper that gives each rank a random directory needs `exec` or a launch.
