"""A hand-written all-reduce hook, unused parameters, and a backward collective on another group.
The control has PyTorch's own `allreduce_hook`."""

import rig
import hooks

want = rig.need(rig.run(hooks.experts(hooks.own), backend="gloo"))
got = rig.run(
    hooks.experts(hooks.H.allreduce_hook if rig.CONTROL else hooks.own), timeout=5, limit=15
)
rig.verdict(got != want, f"{got}; Gloo gives {want}")
