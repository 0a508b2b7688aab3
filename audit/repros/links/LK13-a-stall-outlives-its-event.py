"""On the emulated fabric, `graywire fault` stalls a link by 6 s, and half a second later clears that.

The link must then work, and return after its hold-down of 1 s. In the control the fault is a lost carrier.
"""

from rig import CONTROL, GRAYWIRE, CannotRun, World, json, main, time, until

SCENARIO = """
[fabric]
servers = 2
nics = 2
servers_per_leaf = 2
spines = 1
nic_rate = "50Mbit"

[job]
steps = 55
buckets = ["f32[4096]"]
"""


def trial():
    with World(0, 0) as world:
        machine = world.leaf
        (machine.folder / "scenario.toml").write_text(SCENARIO)
        run = machine.start(GRAYWIRE, "run", "scenario.toml", "--report", "report.json")
        until(lambda: "scenario " in run.text(), 60, "the end of the twin")
        for order in (["down"] if CONTROL else ["stall", "by=6s"], ["clear"]):
            answer = machine.run(GRAYWIRE, "fault", "s1.n1", *order)
            if answer.returncode:
                raise CannotRun(answer.stderr)
            time.sleep(0.5)
        run.wait(60)
        print(run.text())
        report = json.loads((machine.folder / "report.json").read_text())
    ended, returned = (
        report["faults"][0]["ended_at_ms"],
        report["reroutes"][-1]["returned_at_ms"] or float("inf"),
    )
    return (
        returned - ended > 3000,
        f"fault said {answer.stdout.strip()!r}, and the link returned {returned - ended:.0f} ms later",
    )


main(trial)
