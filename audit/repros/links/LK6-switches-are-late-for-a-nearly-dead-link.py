"""On the emulated fabric, with the switches' detection, one access link loses 99.7% of what its host sends.

In the control it loses all of it. Each is run with five seeds.
"""

from rig import CONTROL, main, run_fabric

SCENARIO = f"""
[fabric]
servers = 2
nics = 2
servers_per_leaf = 2
spines = 1

[job]
steps = 16
buckets = ["f32[65536]"]

[[event]]
at = "step 3"
target = "s1.n1"
kind = "loss"
rate = {1.0 if CONTROL else 0.997}
direction = "up"
"""


def trial():
    times = [
        run_fabric(SCENARIO, "--seed", seed)[1]["faults"][0]["rerouted_ms"] for seed in range(1, 6)
    ]
    late = sum(it is None or it > 200 for it in times)
    return (
        late >= 2,
        f"the link was left after {', '.join('never' if it is None else f'{it:.0f} ms' for it in times)}",
    )


main(trial)
