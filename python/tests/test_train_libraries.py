"""What training scripts commonly use needs no `ignore`, and keeps its bits through a lost host."""

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel
from torch.optim import lr_scheduler
from training import Drill, assert_same_bits

from graywire.torch import Run

LOST = [(0, "update", 7, "host")]


def drill(folder, scripts, **options):
    return Drill(folder, scripts, prepare=lambda: init_device_mesh("cpu", (4,)), **options).run()


def fitting(trip, model, loss_of, **state):
    optimizer = torch.optim.AdamW(model.parameters())
    torch.manual_seed(dist.get_rank())

    def step(n):
        loss_of().backward()
        trip("update", n)
        optimizer.step()
        optimizer.zero_grad()

    return Run(step, {"model": model, "optimizer": optimizer, **state})


def test_a_llama_from_hugging_face(tmp_path):
    llama = pytest.importorskip("transformers.models.llama.modeling_llama")
    sizes = dict(hidden_size=16, intermediate_size=32, num_attention_heads=2, vocab_size=32)

    def scripted(is_sharded):
        def script(trip, mesh):
            def build():
                model = llama.LlamaForCausalLM(llama.LlamaConfig(num_hidden_layers=2, **sizes))
                if is_sharded:
                    model.gradient_checkpointing_enable()
                    for module in [*model.model.layers, model]:
                        fully_shard(module, mesh=mesh)
                else:
                    model = DistributedDataParallel(model)

                def loss_of():
                    text = torch.randint(32, (2, 8))
                    return model(text, labels=text, use_cache=not is_sharded).loss

                return fitting(trip, model, loss_of)

            return build

        return script, LOST

    for ends in drill(tmp_path, {it: scripted(it) for it in (False, True)}).values():
        assert_same_bits(ends)


def test_torchdatas_loader(tmp_path):
    torchdata = pytest.importorskip("torchdata.stateful_dataloader")

    class Endless:
        def __init__(self, loader):
            self.loader, self.iterator = loader, iter(loader)

        def __next__(self):
            if (batch := next(self.iterator, None)) is None:
                self.iterator = iter(self.loader)
            return next(self.iterator) if batch is None else batch

        def state_dict(self):
            return self.loader.state_dict()

        def load_state_dict(self, state):
            self.loader.load_state_dict(state)
            self.iterator = iter(self.loader)

    def scripted(form, **options):
        def script(trip, _):
            def build():
                model = DistributedDataParallel(nn.Linear(2, 1))
                rows = torch.randn(7, 2) + dist.get_rank()
                loader = torchdata.StatefulDataLoader(rows, batch_size=2, shuffle=True, **options)
                if form == "an epoch a step":
                    return fitting(
                        trip, model, lambda: model(torch.cat(list(loader))[0]), it=loader
                    )
                if form == "wrapped":
                    data = Endless(loader)
                    return fitting(trip, model, lambda: model(next(data)).sum(), data=data)
                notes = [0]
                if form == "by epochs":
                    sampler = torchdata.sampler.StatefulDistributedSampler(rows, 1, 0)
                    loader = torchdata.StatefulDataLoader(rows, 2, sampler=sampler)
                batches = iter(loader)

                def loss_of():
                    nonlocal batches
                    if (batch := next(batches, None)) is None:
                        if form == "by epochs":
                            notes[0] += 1
                            sampler.set_epoch(notes[0])
                        batch = next(batches := iter(loader))
                    return model(batch).sum()

                return fitting(trip, model, loss_of, loader=loader, notes=notes)

            return build

        # An epoch has four batches, and these go back to each place in one.
        return script, [(1, "update", it, "fail") for it in (4, 5, 6)] + [(0, "update", 8, "host")]

    scripts = {it: scripted(it) for it in ("an epoch a step", "wrapped", "plain", "by epochs")}
    scripts |= {f"{it}, workers": scripted(it, num_workers=1) for it in ("wrapped", "plain")}
    for ends in drill(tmp_path, scripts, every=1).values():
        assert_same_bits(ends)


def test_schedulers_a_scaler_and_compiled_code(tmp_path):
    def script(trip, mesh):
        def build():
            first, second = (nn.Sequential(nn.Linear(4, 4), nn.GELU()) for _ in range(2))
            first.compile(backend="aot_eager")
            fully_shard(first, mesh=mesh)
            second = torch.compile(DistributedDataParallel(second), backend="aot_eager")
            penalty = torch.compile(lambda x: x.square().mean(), backend="aot_eager")
            optimizer = torch.optim.AdamW(
                [*first.parameters(), *second.parameters()], foreach=False
            )
            other = torch.optim.SGD((head := nn.Linear(4, 1)).parameters(), 0.1)
            phases = [
                lr_scheduler.LinearLR(optimizer),
                lr_scheduler.CosineAnnealingLR(optimizer, 9),
            ]
            scheduler = lr_scheduler.SequentialLR(optimizer, phases, [5])
            plateau = lr_scheduler.ReduceLROnPlateau(other, patience=1)
            scaler = torch.amp.GradScaler("cpu", growth_interval=3)
            torch.manual_seed(dist.get_rank())

            def step(n):
                penalty(second(first(torch.randn(2, 4)))).backward()
                loss = head(torch.randn(4)).square()
                scaler.scale(loss * (float("inf") if n == 3 else 1)).backward()
                trip("update", n)
                scaler.step(other), scaler.update(), other.zero_grad(), plateau.step(loss.item())
                optimizer.step(), optimizer.zero_grad(), scheduler.step()

            models = dict(first=first, second=second, head=head, optimizer=optimizer, other=other)
            return Run(step, models | dict(scheduler=scheduler, plateau=plateau, scaler=scaler))

        return build

    assert_same_bits(drill(tmp_path, {"all": (script, LOST)})["all"])
