# GL6: Agents never find a switch that drops frames inside

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** With agents everywhere and `GRAYWIRE_DETECTION=off`, a leaf dropped 2% of what it forwarded. No verdict came in 10 s. The same loss on its cables was found in 50 to 140 ms. With the hosts' detection on, three of its four links were left in 209 to 321 ms.

**Cause.** An agent counts frames only from one end of a cable to the other, and never across a switch.

**Fix.** None has been tried yet. Hosts' agents could probe through their leaf, or a switch's agent could compare its totals in and out.

**Test.** Expected to fail: `audit/repros/links/GL6-agents-never-find-a-switch-that-drops-inside.py`.
