# PK4: A program failed to start while another thread was in `init`

**State:** open. It has been seen once.

**Found by.** A run of the Python suite on a loaded machine.

**How it showed.** `subprocess.getoutput` raised `OSError: [Errno 14] Bad address: '/bin/sh'`.

**Cause.** Not traced. A change to the environment during another thread's `vfork` would do that.

**Fix.** None was tried.

**Test.** It was `test_another_user_who_takes_and_drops_a_keyless_stores_name_keeps_no_ranks_apart` that failed. That then passed eight times of eight, on two builds, and no test shows the bug surely.
