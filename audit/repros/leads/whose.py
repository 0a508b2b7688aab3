"""A script is killed at step 13. Either one rank is replaced, or all start again as a named run."""

import rig
import os
import runpy
import sys
import tempfile
from pathlib import Path

JOB = """
import argparse, dataclasses, json, os, random, time, numpy as np, torch, torch.distributed as dist, graywire.torch
graywire.torch.init_process_group()
RANK = dist.get_rank()
start = lambda: 0
%s
def build():
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    def step(n):
        if n == 13 and str(RANK) in os.environ["KILL"] and not os.path.exists(f"k{RANK}"):
            open(f"k{RANK}", "w").close(), time.sleep(0.3)
            os.kill(os.getpid(), 9)
        with open(f"steps{RANK}", "a") as file: print(n, file=file)
        model(torch.randn(4, 8)).square().mean().backward()
        optimizer.step()
        optimizer.zero_grad()
        %s
    return graywire.torch.Run(step, dict(model=model, optimizer=optimizer), start=start)
result = hash(tuple(graywire.torch.train(build, 30, every=5, memory=f"{os.getcwd()}/m{RANK}").state["model"].module.weight.flatten().tolist()))
"""
SETUP = "def setup(seed):\n    torch.manual_seed(seed)\n"
META = (
    "meta = json.load(open(f'meta{RANK}')) if os.path.exists(f'meta{RANK}') else {KEY: 0}\nstart = lambda: meta[KEY]",
    "print(f'{n - meta[KEY]} steps since the start', file=open('log', 'a'))\n        if n == 3: json.dump({KEY: 4}, open(f'meta{RANK}', 'w'))",
)
OTHER = "edited = os.path.exists('k1')\n"
CASES = dict(
    positional=(SETUP + "setup(random.randrange(10**6))", ""),
    keyword=(SETUP + "setup(seed=random.randrange(10**6))", ""),
    argparse=(
        "p = argparse.ArgumentParser(); p.add_argument('--seed', default=random.randrange(10**6)); args = p.parse_args([])\ntorch.manual_seed(args.seed)",
        "",
    ),
    config=("config = dict(seed=time.time_ns() % 10**9)\ntorch.manual_seed(config['seed'])", ""),
    method=(
        "class T:\n    def setup(self, s): torch.manual_seed(s)\nT().setup(time.time_ns() % 10**9)",
        "",
    ),
    branch=(
        "SEED = None\nif SEED is None: torch.manual_seed(time.time_ns() % 10**9)\nelse: torch.manual_seed(SEED)",
        "",
    ),
    meta_step=tuple(it.replace("KEY", '"step"') for it in META),
    meta_iteration=tuple(it.replace("KEY", '"iteration"') for it in META),
    folder=(
        "out = f'run-{time.time_ns()}'",
        "if out is not None and n % 9 == 0: model.eval(), torch.save(model.state_dict(), out), model.train()",
    ),
    pathlib=(
        "from pathlib import Path; out = Path(f'run-{time.time_ns()}'); out.mkdir()",
        "torch.save(model.state_dict(), out / f'{n}.pt')",
    ),
    began=("began = time.time()", "dist.all_reduce(torch.tensor(time.time() - began))"),
    now=(
        "import datetime; began = datetime.datetime.now()",
        "dist.all_reduce(torch.tensor((datetime.datetime.now() - began).total_seconds()))",
    ),
    args=(
        "args = argparse.Namespace(lr=0.1, out=f'run-{os.getpid()}', port=os.getpid())",
        "optimizer.param_groups[0]['lr'] = args.lr",
    ),
    # The setting has been edited by the time that the rank is replaced. These must be refused.
    other_number=(
        OTHER + "decay = 25 if edited else 20",
        "if n == decay: optimizer.param_groups[0]['lr'] /= 2",
    ),
    other_word=(
        OTHER
        + "kind = 'half' if edited else 'flat'\ndef rate(n, how): return 0.05 if n > 20 and how == 'half' else 0.1",
        "optimizer.param_groups[0]['lr'] = rate(n, kind)",
    ),
    other_place=(
        OTHER
        + "def setup(): return RANK, int(os.environ['LOCAL_RANK']), 2\nrank, local_rank, world = setup()\ndecay = (50 if edited else 40) // world",
        "if n == decay: optimizer.param_groups[0]['lr'] /= 2",
    ),
    other_options=(
        OTHER
        + "options = dict(decay=25 if edited else 20, low=0.05)\ndef rate(n, **k): return k.get('low') if n > k.get('decay') else 0.1",
        "optimizer.param_groups[0]['lr'] = rate(n, **options)",
    ),
    other_table=(
        OTHER + "rates = dict(early=0.1, late=0.02 if edited else 0.05)",
        "optimizer.param_groups[0]['lr'] = rates['late' if n > 20 else 'early']",
    ),
    deadline=(
        "deadline = time.time() + 4 * 3600",
        "dist.all_reduce(late := torch.tensor(int(time.time() > deadline)))\n        if late: raise SystemExit",
    ),
)


def trial(name, is_named):
    folder = tempfile.mkdtemp()
    Path(folder, "job.py").write_text(JOB % CASES[name])

    def main(rank):
        os.chdir(folder)
        return runpy.run_path(f"{folder}/job.py", run_name="__main__")["result"]

    if is_named:
        rig.run(main, backend=None, KILL="01", GRAYWIRE_RUN="r", limit=25)
        got = rig.run(main, backend=None, KILL="01", GRAYWIRE_RUN="r", limit=25)
    else:
        got = rig.run(main, backend=None, KILL="1", restart=True, limit=25)
    steps = Path(folder, "steps0").read_text().split() if Path(folder, "steps0").exists() else []
    return next(
        (it for it in got if isinstance(it, rig.Bad)),
        "RANKS DIFFER" if got[0] != got[1] else "resumed" if steps.count("5") == 1 else "went back",
    )


def resumes(*names):
    seen = {
        (it, "named" if named else "replaced"): trial(it, named) for it in names for named in (0, 1)
    }
    rig.verdict(set(seen.values()) != {"resumed"}, "".join(f"\n{k}: {v}" for k, v in seen.items()))


if __name__ == "__main__":
    resumes(*sys.argv[1:] or CASES)
