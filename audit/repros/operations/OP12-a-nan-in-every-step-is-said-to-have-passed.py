"""OP12: a NaN in every step is said to have passed.

Promise (docs/runbook.md, docs/internals/operations.md): `status` names the rank that sends NaNs,
    and `BadNumbers` pages.
Only "a NaN or an infinity that has passed, as a loss scaler's does", is left to the footer.

Trigger: DDP with layers of one size, and a GradScaler. From step 20 on, rank 1 has a NaN in one
    layer's gradient in every step, as from a bad memory cell. So the scaler skips every update, and
    the job learns nothing.
Control: the NaNs fill all of rank 1's gradients.
"""

import re
import time

from rig import CONTROL, CannotRun, Job, lan, main, until

PROGRAM = """
import os, time, torch, torch.distributed as dist
dist.init_process_group("graywire")
layers = torch.nn.Sequential(*(torch.nn.Linear(256, 256, bias=False) for _ in range(8)))
model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.25)
optimizer = torch.optim.SGD(model.parameters(), 0.01)
scaler = torch.amp.GradScaler("cpu", backoff_factor=0.99)

def spoil(gradient):
    if step >= 20 and dist.get_rank() == 1:
        gradient = gradient.clone()
        gradient[slice(None) if os.environ["ALL"] == "True" else (3, 5)] = float("nan")
    return gradient

for layer in layers if os.environ["ALL"] == "True" else [layers[4]]:
    layer.weight.register_hook(spoil)
for layer in layers:
    # A real layer's backward pass takes time.
    layer.weight.register_hook(lambda _: time.sleep(0.01))
for step in range(10**6):
    before = scaler.get_scale()
    scaler.scale(model(torch.randn(8, 256)).square().mean()).backward()
    scaler.step(optimizer), scaler.update(), optimizer.zero_grad()
    print("ok", step, "skipped" if scaler.get_scale() < before else "learnt", flush=True)
    time.sleep(0.1)
"""


def trial():
    hosts, _ = lan(2)
    job = Job(hosts, PROGRAM, MASTER_PORT=29500, OMP_NUM_THREADS=1, ALL=CONTROL)
    until(lambda: job.steps() > 50, 60, "the NaNs to begin")
    healths, pages = [], 0
    for _ in range(30):
        healths.append(hosts[0].status()["health"])
        pages += any(name == "bad_numbers" and value == 1 for name, _, value in hosts[0].metrics())
        time.sleep(0.23)
    print(hosts[0].graywire("status").stdout)
    fates = re.findall(r"^ok \d+ (\w+)", job.ranks[0].text(), re.M)
    if "learnt" in fates[20:] or "skipped" in fates[:20]:
        raise CannotRun("the job did not skip just the steps with NaNs")
    line = (
        f"the job skipped its last {len(fates) - 20} updates; "
        f"status said healthy {healths.count('healthy')} times in 30, "
        f"and the alert's expression held {pages} times"
    )
    return healths.count("healthy") > 15, line


main(trial)
