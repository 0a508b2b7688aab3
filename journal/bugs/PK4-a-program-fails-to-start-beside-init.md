# PK4: A program failed to start while another thread was in `init`

**State:** mended. The fault was the test's.

**Found by.** A run of the Python suite on a loaded machine.

**How it showed.** `subprocess.getoutput` raised `OSError: [Errno 14] Bad address: '/bin/sh'`.

**Cause.** The test's other thread imported NumPy, which sets and unsets `OPENBLAS_MAIN_FREE`. The child of a `vfork` shares the environment, so `execve` can count a variable that has gone when it comes to copy it.
A loop of just those two writes, with no Graywire, failed 97 of 1,815 such calls with that error. Hooks on `setenv`, `unsetenv` and `putenv` showed no write by `import graywire` or by `init`.
Under a torchrun of several nodes `init` imports PyTorch, and so NumPy, if the program has not.

**Fix.** The test imports NumPy before it starts the thread. No other test starts a program beside a thread that imports or writes the environment.

**Test.** `test_another_user_who_takes_and_drops_a_keyless_stores_name_keeps_no_ranks_apart`.

**Cost.** None.
