# AT1: A close just after a handshake passes for a crash

**State:** mended.

**Found by** a tester, on the unchanged programs of `c32f8921`. `c39960d5` has it too.

**How it showed.** Six of eight ranks closed in good order within 20 ms. In 12 jobs of 488, the other two's next message raised `StepFailed`, and named a rank as exited.

**Cause.** An exit makes a rank that is about to leave dial one that stays. Its goodbye waited in the kernel behind its unacknowledged confirmation. It closed with the listener's status unread, so the kernel sent a reset and discarded the goodbye.

**Fix.** Every liveness connection has `TCP_NODELAY`, which only those with a will had.

**Test.** `a_goodbye_is_not_held_behind_an_unacknowledged_confirmation`, in `crates/watch`, fails without it. The tester's script then held in 450 jobs of 450.

**Cost.** Two statuses in quick succession are two packets. A goodbye that the network loses before a reset is still not sent again.
