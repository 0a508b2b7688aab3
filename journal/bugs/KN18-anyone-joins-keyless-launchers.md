# KN18, BU8: With no key, anyone who reaches the launchers can join them

**State:** mended.

**Found by.** A reading of the known issues, on `7c2265bb`.

**How it showed.** The documents said so.

**Cause.** The messages' key followed from the command line alone.

**Fix.** With no key, a launcher whose endpoint is another machine is refused, with the line that makes one. The rest listen on the loopback, and hear only sockets that the kernel lists as their user's. A weak key is refused, and a lone host makes up its own.

**Test.** The first two tests of `test_run_networks.py`.

**Cost.** An upgrade step. The endpoint's own launcher cannot know that others are elsewhere, so it only warns, and waits.
