# AE1: gNMI never names a link whose errors come in repeated bursts

**State:** mended.

**Found by.** The testing of the agents, just after the fix of [LK9](LK9-one-burst-condemns-by-gnmi.md), which made it worse.

**How it showed.** A link corrupted 30% for 0.9 s in every 3, under steady traffic. There was no verdict after ten such bursts.

**Cause.** One clean sample ended all memory of a burst, so each was the first. Before LK9's fix that hid only the bursts that fell within one sample.

**Fix.** A burst that reaches the threshold is remembered for 20 samples, and a second one in that time condemns.

**Test.** `crates/gnmi/tests/rack/main.rs`: `bursts_that_recur_are_named_at_the_second`.

**Cost.** Two such bursts now take a link out even if no sample cuts either. Bursts that are further apart still condemn nothing.
