#!/usr/bin/env python3
"""D67: under torchft, a replica of a model with tied weights is never healed in place.

It needs the extra `torchft` in $PYTHON. Two replicas use `PGTransport` with a `state_dict`, which
receives straight into the model. The embedding and the head are one tensor, as in GPT-2. They must
commit three steps in eight tries, and agree. The control uses `ProcessGroupGloo`.
"""

import json
from pathlib import Path

import rig

JOB = """
import json, os, sys, time
from datetime import timedelta
import torch, torch.distributed as dist, torchft
from torchft.checkpointing.pg_transport import PGTransport
from torchft.coordination import LighthouseServer
from graywire.torchft import ProcessGroupGraywire

replica, patience = int(sys.argv[1]), timedelta(seconds=8)
if replica == 0:
    lighthouse = LighthouseServer(bind="127.0.0.1:29510", min_replicas=2)
torch.manual_seed(replica)
model = torch.nn.Sequential(torch.nn.Embedding(50_000, 256), torch.nn.Linear(256, 50_000, bias=False))
model[1].weight = model[0].weight
store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
group = (torchft.ProcessGroupGloo if sys.argv[2] == "gloo" else ProcessGroupGraywire)(timeout=patience)
transport = PGTransport(group, patience, torch.device("cpu"), lambda: manager._manager_state_dict())
manager = torchft.Manager(
    pg=group, min_replica_size=1, state_dict=model.state_dict, load_state_dict=model.load_state_dict,
    replica_id=str(replica), rank=0, world_size=1, hostname="127.0.0.1", store_addr="127.0.0.1",
    store_port=store.port, lighthouse_addr="http://127.0.0.1:29510", checkpoint_transport=transport,
    timeout=patience,
)
optimizer = torchft.Optimizer(manager, torch.optim.SGD(model.parameters(), lr=0.01))
for _ in range(8):
    if manager.current_step() < 3:
        optimizer.zero_grad()
        model(torch.tensor([replica, 5])).square().mean().backward()
        manager.allreduce(model[0].weight.grad).wait()
        optimizer.step()
with open(f"result-{replica}", "w") as file:
    json.dump([manager.current_step(), model[0].weight.double().sum().item()], file)
time.sleep(2)
os._exit(0)
"""


def trial():
    Path("job.py").write_text(JOB)
    backend = "gloo" if rig.IS_CONTROL else "graywire"
    replicas = [rig.Process(rig.PYTHON, "job.py", it, backend) for it in (0, 1)]
    if [it.wait(80) for it in replicas] != [0, 0]:
        replicas[0].show()
        raise rig.CannotRun("a replica did not end well; is torchft installed?")
    got = [json.loads(Path(f"result-{it}").read_text()) for it in (0, 1)]
    print(
        *{
            line[:200]
            for it in replicas
            for line in it.text().splitlines()
            if line.startswith("ValueError")
        }
    )
    return got[0] != got[1] or got[0][0] != 3, f"each replica's steps and weights were {got}"


rig.main(trial)
