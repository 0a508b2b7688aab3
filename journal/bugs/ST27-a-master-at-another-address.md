# ST27: A master that comes back at another address is never found

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** Rank 0's pod was restarted, and the survivors went on dialling its old address.

**Cause.** The name was looked up once.

**Fix.** Ranks on other machines dial the name.

**Test.** `python/tests/test_starts.py`, `test_a_master_may_come_back_at_another_address`.

**Cost.** A thread for lookups in each of those ranks.
