# CB9: On Python 3.13 a forked rank's exception is missed

**State:** open.

**Found by.** The testing of the fixes for the clients' exits and forks.

**How it showed.** The rank raised, and then waited for its open call until the deadline.

**Cause.** From that version on, the finalizers of `multiprocessing` run after the exception has been handled.

**Fix.** None was tried.

**Test.** `audit/repros/clients/CB9-*.py`, which needs that Python.

**Cost.** None.
