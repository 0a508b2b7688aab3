"""OP5: the drain of a host ends its launcher, with no spare.

Promise (docs/runbook.md, "Taking a host out"): after `graywire drain HOST`, "that launcher waits
    until there is a spare, and then exits". The command says the same.

Trigger: the launchers have `--signals-to-handle SIGTERM,SIGINT,SIGUSR1`, as torchrun's help
    suggests for Slurm, and as docs/internals/launcher.md allows. A host is drained while no spare
    is free.
Control: the flag lacks SIGUSR1.
"""

import secrets
import time

from rig import CONTROL, FOLDER, PYTHON, lan, main, until

SCRIPT = """
import time, torch, graywire.torch
graywire.torch.init_process_group()

def build():
    total = torch.zeros(4)

    def step(n):
        ones = torch.ones(4)
        torch.distributed.all_reduce(ones)
        total.add_(ones)
        print("step", n, flush=True)
        time.sleep(0.1)

    return graywire.torch.Run(step, {"total": total})

graywire.torch.train(build, 100_000, every=5)
"""


def trial():
    hosts, _ = lan(2)
    (script := FOLDER / "script.py").write_text(SCRIPT)
    flags = [
        "--nnodes",
        2,
        "--spares",
        1,
        "--rdzv-endpoint",
        "10.0.0.1:29400",
        "--rdzv-conf",
        "join_timeout=30",
    ]
    flags += ["--signals-to-handle", "SIGTERM,SIGINT" + ",SIGUSR1" * (not CONTROL)]
    env = {
        "GRAYWIRE_KEY": secrets.token_hex(16),
        "GRAYWIRE_INTERFACES": "nic0,nic1",
        "OMP_NUM_THREADS": 1,
    }
    launchers = [it.start(PYTHON, "-m", "graywire.run", *flags, script, env=env) for it in hosts]
    until(lambda: "step 20" in launchers[0].text(), 90, "the job to step")
    answer = hosts[0].graywire("drain", "node1")
    print(answer.stdout, answer.stderr, sep="", end="")
    if answer.returncode:
        return False, "the drain was refused"
    time.sleep(3)
    before = launchers[0].text().count("step ")
    until(lambda: launchers[0].poll() is not None, 45)
    steps, ends = launchers[0].text().count("step ") - before, [it.poll() for it in launchers]
    print(
        *(line for it in launchers for line in it.text().splitlines() if "graywire.run" in line),
        sep="\n",
    )
    return (
        ends[1] is not None,
        f"with no spare, the job made {steps} more steps, and the launchers' exit statuses are {ends}",
    )


main(trial)
