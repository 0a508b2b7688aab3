# PL7: The plugin calls a slow NIC dead

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A NIC fell to 2 Mbit/s behind a queue that dropped nothing. The log called it silent, with a loss of 1.0, again and again. The job went on. At 10 Mbit/s it showed in one run of three.

**Cause.** The plugin's sessions (`session/rails.rs`) take a path for dead once its answers have waited for about 100 ms.

**Fix.** None has been tried yet. The path could be called late once its frames prove to have arrived.

**Test.** Expected to fail: `audit/repros/plugin/PL7-a-slow-nic-is-called-dead.py`.
