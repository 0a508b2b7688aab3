# CB15: `status` loses a rank whose NICs all have new addresses

**State:** open.

**Found by.** The testing of NICs that change their addresses.

**How it showed.** Once both of a host's NICs had new addresses, `status` said that its rank "cannot be reached (a firewall, or no route)". The job went on.

**Cause.** A rank's control endpoint stays on its first addresses.

**Fix.** None has been tried.

**Test.** `audit/repros/connectors/CB15-status-loses-a-renumbered-rank.py`.

**Cost.** None.
