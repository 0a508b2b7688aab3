# AU6: Under agents, an idle job takes a mended link back late

**State:** partly mended. It has not shown since, but its cause was never proved.

**Found by** a tester, on the unchanged programs of `feadc611`. `c39960d5` showed it in none of 36 tries.

**How it showed.** Three servers had two NICs of 200 Mbit/s and agents, and the job was idle. A leaf forwarded nothing to one server for half a second. In 14 of 54 tries the link came back after 3 to over 10 s, where its hold-down was 1 s. Without agents, none of 24 did.

**Cause.** Probably [AU2](AU2-a-mended-thin-link-stays-out.md)'s: the gauge had settled on a scarce path by chance, and a watched link never measures again.

**Fix.** AU1's and AU2's. On `ea5c8607` the tester's script then took the link back within 1 s in all 12 tries.

**Test.** It has none of its own. AU2's is expected to fail.
