"""A carrier flaps by the pattern that docs/scenarios.md gives as its example: 300 ms down, 2 s up.

The link is left within a few milliseconds of each outage, so P3 must not be ruled broken. In the control the same two
outages are written as two events.
"""

from rig import CONTROL, main, run_fabric

EVENT = '[[event]]\ntarget = "s1.n1"\nkind = "down"\n'
FLAPS = f'{EVENT}at = "1s"\nfor = "2600ms"\npattern = ["300ms", "2s"]\n'
SINGLY = f'{EVENT}at = "1s"\nfor = "300ms"\n{EVENT}at = "3300ms"\nfor = "300ms"\n'
SCENARIO = f"""
[fabric]
servers = 2
nics = 2
servers_per_leaf = 2
spines = 1
nic_rate = "50Mbit"

[job]
steps = 20
buckets = ["f32[4096]"]

{SINGLY if CONTROL else FLAPS}
"""


def trial():
    process, report = run_fabric(SCENARIO)
    print(process.output)
    evidence = report["evidence"]["rerouted"]
    return (
        "to leave" in evidence,
        f"exit status {process.returncode}, P3 {report['rulings']['rerouted']}: {evidence}",
    )


main(trial)
