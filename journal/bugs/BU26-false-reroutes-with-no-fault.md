# BU26: `link-bound.toml` twice had 8 false reroutes with no fault

**State:** open. It has not been reproduced, and no test shows it.

**Found by.** Two [measurements](../speed-and-its-costs.md) of the headline scenario. In the first, the virtual machine's processors waited 24 s for their host.

**Cause.** Not established. Each leaf of that scenario has eight access links, so the count fits one leaf that was taken for dead.
A leaf that is wholly silent is excused as a stall of the emulator, so a plain pause should not be enough.
