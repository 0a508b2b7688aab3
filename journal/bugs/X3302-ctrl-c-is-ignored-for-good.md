# X3302: `os.system` on another thread leaves Ctrl-C ignored for good

**State:** mended. W4's fix had brought it.

**How it showed.** One thread made calls while another ran `os.system("true")`. After 2,674 commands the kernel ignored SIGINT, though Python had its handler.

**Cause.** `system` ignores the signal while its command runs. Changing a handler read the kernel's action and then wrote it back, and the command could end in between.

**Fix.** A signal that the kernel ignores gets no stand-in, and that action is never written back.

**Test.** `python/tests/test_shelter.py`, `test_ctrl_c_is_not_left_ignored_when_another_threads_command_ends`.

**Cost.** One more system call for each handler, in each call that is recorded.
