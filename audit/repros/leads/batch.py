"""`batch.py CASE...`: cases of cases.py in a plain loop, under `train`, and with ranks killed.

With OLD=DIR STAGE=write|read, a named run is killed under one Python and resumed under another."""

import rig
import hashlib
import os
import random
import sys
import tempfile
import time
import logging
from pathlib import Path
import numpy as np
import torch
import torch._dynamo
import torch.distributed as dist
import graywire.torch

os.environ["HF_HUB_OFFLINE"] = "1"
import cases

STEPS = 22


def bits(run):
    h = hashlib.sha256()
    for it in run.state.values():
        if isinstance(it, torch.nn.Module):
            for _, x in sorted([*it.named_parameters(), *it.named_buffers()], key=lambda it: it[0]):
                h.update(getattr(x, "_local_tensor", x).detach().double().clone().numpy().tobytes())
    return h.hexdigest()[:8]


def trial(name, mode, folder=None, kills=None):
    folder = folder or tempfile.mkdtemp()
    kills = kills or {
        "kill": eval(os.environ.get("KILLS", "[(1, 6), (1, 14), (1, 18)]")),
        "write": [(0, 10), (1, 10)],
    }.get(mode, ())

    def main(rank):
        sys.argv = ["job.py"]
        os.chdir(folder)
        if os.environ.get("DUMP"):
            __import__("faulthandler").dump_traceback_later(6)
        if not os.environ.get("VERBOSE"):
            logging.getLogger("graywire").setLevel("ERROR")
        graywire.torch.init_process_group()
        mesh = dist.device_mesh.init_device_mesh("cpu", (2,))
        script = getattr(cases, name)

        def build():
            torch.manual_seed(0), random.seed(rank), np.random.seed(rank)
            run = script(mesh)
            whole = run.step

            def step(n):
                if (rank, n) in kills and not os.path.exists(f"k{rank}-{n}"):
                    Path(f"k{rank}-{n}").touch()
                    mode == "write" and time.sleep(0.3)
                    os.kill(os.getpid(), 9)
                with open(f"steps{rank}", "a") as f:
                    print(n, file=f)
                whole(n)

            run.step = step
            return run

        if mode == "plain":
            run = build()
            for n in range(run.start(), STEPS):
                run.step(n)
            return bits(run)
        return bits(
            graywire.torch.train(
                build, STEPS, every=int(os.environ.get("EVERY", 4)), memory=f"{folder}/m{rank}"
            )
        )

    env = {"GRAYWIRE_RUN": "old"} if mode in ("write", "read") else {}
    got = rig.run(
        main, backend=None, restart=mode == "kill", limit=float(os.environ.get("LIMIT", 45)), **env
    )
    steps = Path(folder, "steps0").read_text().split() if Path(folder, "steps0").exists() else []
    return got, steps


if __name__ == "__main__":
    names = [it for it in vars(cases) if it.startswith(tuple(sys.argv[1:]))]
    stage = os.environ.get("STAGE")
    for name in names:
        t = time.time()
        if stage:
            os.makedirs(folder := f"{os.environ['OLD']}/{name}", exist_ok=True)
            if stage == "write":
                got, _ = trial(name, "write", folder)
                print(name, got[0][:100], flush=True)
                continue
            if not os.path.exists(folder + "/k0-10"):
                continue
        plain, _ = trial(name, "plain")
        if any(isinstance(it, rig.Bad) for it in plain):
            print(name, "PLAIN FAILS", plain[0], flush=True)
            continue
        out = []
        for mode in ["read"] if stage else ["calm", "kill"]:
            got, steps = trial(name, mode, folder if stage else None)
            bad = [it for it in got if isinstance(it, rig.Bad)]
            out.append(
                f"{mode}:"
                + ("ok" if got == plain else bad[0] if bad else "WRONG BITS")
                + " FROM-START" * (steps.count("0") > 1)
            )
            if got != plain:
                break
        print(name, *out, f"{time.time() - t:.0f}s", flush=True)


def same_bits_or_refused(*names):
    """The bug shows if a run with kills ends with other bits. The control has no kill."""
    seen = {}
    for name in names:
        plain = rig.need(trial(name, "plain")[0])
        got = trial(name, "calm" if rig.CONTROL else "kill")[0]
        seen[name] = (
            "refused"
            if rig.all_refused(got)
            else "same"
            if rig.need(got) == plain
            else "OTHER BITS"
        )
    rig.verdict("OTHER BITS" in seen.values(), str(seen))


def taken(mode, *names):
    """The bug shows unless each ends with a plain loop's bits. The control is the mode before."""
    seen = {}
    for name in names:
        plain = rig.need(trial(name, "plain")[0])
        got = trial(name, {"kill": "calm", "calm": "plain"}[mode] if rig.CONTROL else mode)[0]
        seen[name] = "same" if got == plain else got[0]
    rig.verdict(set(seen.values()) != {"same"}, str(seen))
