"""PL9: `qualify` ignores a second link.

Promise: `graywire.qualify` fails "for a link that is missed or wrongly blamed" (nccl.md).

Trigger: a standby NIC loses 0.5% all along. It has too little payload to be found until the cut
    gives it more.
Control: that NIC is dead, and so is found before the cut. The report must then end in NOT
    QUALIFIED.
The ranks are the released NCCL on `lab/nccl-rank`, which must have been built beside $GRAYWIRE.
"""

import os
import re
import shlex

from rig import CONTROL, built, checks, main


def qualify():
    checks()
    import real_nccl

    real_nccl.rank_library = lambda: built("libgraywire_nccl_rank.so").resolve(strict=True)
    with real_nccl.Servers(plugin=None, nics=4) as servers:
        servers.switch.drop(["h0-nic3"], 1 if CONTROL else 0.005, ["oifname"])
        there = shlex.join(servers.switch.command())
        command = [
            os.environ["PYTHON"],
            "-m",
            "graywire.qualify",
            servers.master,
            "--gpus=1",
            "--seconds=2",
            "--patience=60",
        ]
        command += ["--bytes", "4096", "1000000", f"--output={servers.folder / 'out'}"]
        command += ["--rank-command", shlex.join(real_nccl.rank_command())]
        command += ["--cut", f"{there} ip link set h0-{{nic}} down"]
        command += ["--mend", f"{there} ip link set h0-{{nic}} up"]
        for host in (0, 1):
            (own := servers.folder / f"tmp{host}").mkdir()
            variables = {"NCCL_NET": None, "NCCL_SOCKET_IFNAME": "manage", "TMPDIR": str(own)}
            servers.ranks.append(
                servers.launch(
                    host, [*command, f"--server={host}"], servers.folder / f"said{host}", variables
                )
            )
        servers.ends()
        report, log = (
            (servers.folder / "out/report0.txt").read_text(),
            (servers.folder / "out/plugin/rank0.log").read_text(),
        )
    print("\n".join(it for it in report.splitlines() if not it.startswith("NCCL_")))
    cut = re.search(r"(\w+) was named as", report)[1]
    others = sorted(set(re.findall(r'"link":"(\w+)"', log)) - {cut})
    if not others:
        return None
    is_told = any(it.startswith("FAILED") and others[0] in it for it in report.splitlines())
    return (
        not is_told,
        f"{cut} was cut, the log also blames {others}, and the report ends in {report.splitlines()[-1]}",
    )


def trial():
    """The standbys' probes may find the loss before the cut, by chance. So it has a few tries."""
    outcomes = []
    while len(outcomes) < (1 if CONTROL else 4) and not any(it and it[0] for it in outcomes):
        outcomes.append(qualify())
    return [it for it in outcomes if it][-1]


main(trial)
