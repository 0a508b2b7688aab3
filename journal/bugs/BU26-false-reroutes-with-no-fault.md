# BU26: `link-bound.toml` twice had 8 false reroutes with no fault

**State:** open. Its likeness has been reproduced, by starving one emulated leaf of a processor.

**Found by.** Two [measurements](../speed-and-its-costs.md) of the headline scenario. In the first, the virtual machine's processors waited 24 s for their host.

**Cause.** Each leaf of that scenario has eight access links. A leaf of three links was given idle priority beside a busy loop, and seven runs of seven then had 6 or 9 false reroutes.
In the one whose report was read, the leaf stalled for up to 0.55 s and no link had a verdict. Ranks moved their payload to the other rail, as they should beside a leaf that forwards nothing.
The judge knows only the scenario's faults, so it counted each link that had carried nothing in a whole step. The first two reports were not at hand to compare.

**Failed attempt.** To stop the leaf with `SIGSTOP` shows nothing. The lab takes that for a real pause of the switch, and has its neighbours condemn it.

**Fix.** None was made. The report does say that a switch fell behind, and could call P4 unsure then, but that would also excuse real false shifts in such a run.

**Test.** `audit/repros/BU26-a-starved-leaf-counts-as-false-reroutes.py`. The suite has no expected failure: it takes a real process that the kernel starves, so no test could be sure to fail on a loaded machine, and in the simulator no switch falls behind.
