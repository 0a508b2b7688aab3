# TC1: A hook waits beside another group's call

**State:** open.

**Found by.** The testing of the fixes for training.

**How it showed.** With a hook of one's own and `find_unused_parameters`, a collective of another group in the backward pass failed at its deadline. It works on Gloo and in `7c2265bb`.

**Cause.** CB12's fix holds the backward pass at each hook, and the ranks reach the hook and that call in different orders. The old bug, wrong gradients with no error, was worse.

**Fix.** None was tried. Later hooks could be queued behind the callbacks, and not waited for, if DDP's own last call were queued too.

**Test.** `audit/repros/leads/TC1-*.py`.
