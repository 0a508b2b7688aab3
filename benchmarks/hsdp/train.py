"""Trains the small Llama as a large one is trained: HSDP with tensor and sequence parallelism, bf16,
gradient accumulation, clipping, AdamW and distributed checkpoints. Start it with torchrun.

Without --replica the mesh is (replicate, shard, tensor), and a restart reads the last checkpoint.
With it, this job is one torchft replica of (shard, tensor), and a restart copies a peer's state.
Data depend only on the step and the rank, so every run should end with the same bits.
"""

import argparse
import hashlib
import json
import os
import socket
import time
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from llama import Llama
from torch import Tensor, nn
from torch.distributed import checkpoint
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor

LENGTH, MICROBATCHES = 64, 2
TEXT = torch.tensor(list(Path(argparse.__file__).read_bytes()))


class Trainer:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.timeout = options, timedelta(seconds=options.timeout)
        dist.init_process_group(options.backend, timeout=self.timeout)
        size = dist.get_world_size()
        #: Among the ranks of all replicas.
        self.rank = dist.get_rank() + size * (options.replica or 0)
        self.note("start", pid=os.getpid())
        names = ("replicate", "shard", "tensor")[options.replica is not None :]
        mesh = init_device_mesh("cpu", (2,) * len(names), mesh_dim_names=names)
        if options.backend == "gloo":
            # Its groups do not inherit the timeout.
            for group in mesh.get_all_groups():
                group.set_timeout(self.timeout)
        torch.manual_seed(0)
        self.model = Llama(options.width)
        self.model.parallelize(mesh["tensor"], mesh[names[:-1]])
        self.optimizer = torch.optim.AdamW(self.model.parameters(), lr=1e-3)

    def note(self, event: str, **fields: object) -> None:
        line = json.dumps({"event": event, "time": time.time(), "rank": self.rank, **fields})
        with (self.options.out / "events.jsonl").open("a") as log:
            log.write(f"{line}\n")

    def passes(self, step: int) -> float:
        self.optimizer.zero_grad()
        for micro in range(MICROBATCHES):
            self.model.set_requires_gradient_sync(micro == MICROBATCHES - 1)
            seed = torch.Generator().manual_seed(
                (step * 64 + self.rank // 2) * MICROBATCHES + micro
            )
            starts = torch.randint(len(TEXT) - LENGTH - 1, (2, 1), generator=seed)
            batch = TEXT[starts + torch.arange(LENGTH + 1)]
            logits = self.model(batch[:, :-1]).float().flatten(0, 1)
            loss = nn.functional.cross_entropy(logits, batch[:, 1:].flatten())
            (loss / MICROBATCHES).backward()
        nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
        return loss.item()

    def state(self) -> dict[str, Any]:
        model, optimizer = get_state_dict(self.model, self.optimizer)
        return {"model_state_dict": model, "optim_state_dict": optimizer}

    def train_with_checkpoints(self) -> None:
        out, steps = self.options.out, self.options.steps
        saved = (int(it.parent.name.removeprefix("step-")) for it in out.glob("step-*/.metadata"))
        if start := max(saved, default=0):
            checkpoint.load(state := self.state(), checkpoint_id=out / f"step-{start}")
            set_state_dict(self.model, self.optimizer, **state)
            self.note("reload", step=start)
        for step in range(start, steps):
            loss = self.passes(step)
            self.optimizer.step()
            self.note("step", step=step + 1, loss=loss)
            if (step + 1) % self.options.save_every == 0 and step + 1 < steps:
                checkpoint.save(self.state(), checkpoint_id=out / f"step-{step + 1}")

    def tensors(self) -> list[Tensor]:
        state = self.optimizer.state
        found = [it for own in self.model.parameters() for it in (own, *state[own].values())]
        return [it.detach().to_local() if isinstance(it, DTensor) else it for it in found]

    def heal(self, theirs: list[Tensor]) -> None:
        for own, other in zip(self.tensors(), theirs, strict=True):
            own.copy_(other)
        self.note("heal")

    def train_with_torchft(self) -> None:
        import torchft

        from graywire.torchft import ProcessGroupGraywire

        # This creates the optimizer's state, so that a peer's fits.
        self.state()
        is_ours = self.options.backend == "graywire"
        manager = torchft.Manager(
            pg=(ProcessGroupGraywire if is_ours else torchft.ProcessGroupGloo)(self.timeout),
            state_dict=self.tensors,
            load_state_dict=self.heal,
            # The survivor waits, so that the weights can be compared.
            min_replica_size=2,
            use_async_quorum=False,
            init_sync=False,
            replica_id=str(self.options.replica),
            hostname=socket.gethostname(),
            quorum_timeout=timedelta(seconds=120),
        )
        for module in [*self.model.blocks, self.model]:
            module.set_all_reduce_hook(lambda gradient: manager.allreduce(gradient).wait())
        while manager.current_step() < self.options.steps:
            manager.start_quorum()
            loss = self.passes(manager.current_step())
            if manager.should_commit():
                self.optimizer.step()
                self.note("step", step=manager.current_step(), loss=loss)
        manager.shutdown()

    def finish(self) -> None:
        shards = (it.detach().to_local().numpy().tobytes() for it in self.model.parameters())
        self.note("done", weights=hashlib.sha256(b"".join(shards)).hexdigest()[:16])
        dist.barrier()
        dist.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--backend", required=True)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--steps", type=int, required=True)
    parser.add_argument("--timeout", type=float, required=True)
    parser.add_argument("--width", type=int, required=True)
    parser.add_argument("--save-every", type=int, default=6)
    parser.add_argument("--replica", type=int)
    torch.set_num_threads(1)
    trainer = Trainer(parser.parse_args())
    if trainer.options.replica is None:
        trainer.train_with_checkpoints()
    else:
        trainer.train_with_torchft()
    trainer.finish()


if __name__ == "__main__":
    main()
