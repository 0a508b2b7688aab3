"""OP9: under NCCL, `status` and `drain` take the wrong cable.

Promise (docs/nccl.md): "`graywire status`, `metrics`, `drain` and `trace` show one machine's links,
    as a job called `nccl`."
A drain takes out the link that it names, and `status` names the link that is faulty.

Trigger: a host's two processes have different NICs, nic0,nic1 and nic2,nic3, as when each takes
    those of its NUMA node.
Then nic2 is drained and undrained, and nic0 loses its carrier.
Control: both processes have all four NICs.
"""

import time
from pathlib import Path

from rig import CONTROL, FOLDER, PYTHON, lan, main, until


def trial():
    hosts, switch = lan(2, nics=4)
    for pair, nics in enumerate(
        ["nic0,nic1,nic2,nic3"] * 2 if CONTROL else ["nic0,nic1", "nic2,nic3"]
    ):
        command = PYTHON, Path(__file__).with_name("plugin_pair.py")
        ends = [
            hosts[it].start(
                *command,
                FOLDER / f"{pair}-{it}",
                FOLDER / f"{pair}-{1 - it}",
                env={"GRAYWIRE_INTERFACES": nics},
            )
            for it in (0, 1)
        ]
        until(
            lambda ends=ends: all("ok 5" in it.text() for it in ends),
            30,
            "the pair to trade messages",
        )
    host = hosts[0]

    def carriers():
        def count():
            rows = (
                it.replace(":", " ").split()
                for it in Path(f"/proc/{host.holder.pid}/net/dev").read_text().splitlines()
            )
            return {it[0]: int(it[9]) for it in rows if it[0].startswith("nic")}

        before, _ = count(), time.sleep(1)
        return {name for name, it in count().items() if it > before[name] + 100_000}

    before, drain = carriers(), host.graywire("drain", "node0:nic2")
    stopped, kept = (
        before - carriers(),
        sum('"drained"' in it.read_text() for it in host.folder.glob("graywire-*/link-*.json")),
    )
    print(drain.stdout, drain.stderr, sep="", end="")
    host.graywire("undrain", "node0:nic2")
    switch.ip("link set h0-nic0 down")
    sick = until(lambda: [it["interface"] for it in host.status()["sick_links"]], 10, "a verdict")
    print(
        host.graywire("status").stdout, host.graywire("drain", "node0:nic0").stderr, sep="", end=""
    )
    line = (
        f"the drain of nic2 took the payload off {sorted(stopped)}, "
        f"and kept {kept} drains; with nic0 dead, status names {sick}"
    )
    return bool(stopped - {"nic2"}) or kept > 1 or sick != ["nic0"], line


main(trial)
