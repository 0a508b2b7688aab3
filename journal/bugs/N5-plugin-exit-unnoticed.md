# N5: The plugin does not notice an exit if the leaver has over a second of sends queued

**State:** mended.

**How it showed.** With 96 MiB queued, an exit was noticed only at the deadline.

**Cause.** The goodbye waited until all was delivered, and the process ended first.

**Fix.** A leaver says goodbye after three quarters of its last second, whatever is left. Unfinished messages fail on the receiver.

**Test.** `tools/cli/tests/network/nics.rs`: `a_departure_is_told_though_much_is_undelivered`.

**Cost.** None.
