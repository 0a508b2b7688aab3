"""Less usual kinds of state are brought back, or refused with no fault if their own loads lose some."""

import collections
import dataclasses
import enum
import os
import pathlib
import socket
import subprocess
import threading
import types

import numpy as np
import pytest
import torch
from plain_loop import Trial
from test_train_internals import fitting, layers, stepping
from test_train_sound import refusal
from torch import nn
from torch.ao.quantization import PerChannelMinMaxObserver
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook
from torch.distributed.algorithms.model_averaging.averagers import PeriodicModelAverager
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import PostLocalSGDOptimizer, ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel

from graywire.torch import Run

pytestmark = pytest.mark.filterwarnings("ignore")


def keeping_gradients(model, before=lambda n: None, **state):
    optimizers = [torch.optim.Adam([it]) for it in model.parameters()]

    def step(n):
        before(n), model.zero_grad()
        model(torch.randn(4, 8)).square().mean().backward()
        for it in optimizers:
            it.step()

    return Run(step, dict(model=model, optimizers=optimizers) | state)


def ta7_old_norms_a_growing_buffer_and_a_list_of_optimizers(_):
    model = layers().append(PerChannelMinMaxObserver(1))
    nn.utils.weight_norm(model[0]), nn.utils.spectral_norm(model[2])
    return keeping_gradients(model)


def tb8_an_empty_shard_has_a_gradient(mesh):
    return keeping_gradients(fully_shard(layers().append(nn.Linear(8, 1)), mesh=mesh))


def tb9_a_layer_with_bucket_views_is_thawed(_):
    options = dict(find_unused_parameters=True, gradient_as_bucket_view=True)
    (model := DistributedDataParallel(layers(), **options)).module[0].requires_grad_(False)
    return keeping_gradients(model, lambda n: model.module[0].requires_grad_(n > 2))


def compressing(**options):
    model = DistributedDataParallel(layers(), **options)
    compressor = powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=3, min_compression_rate=1)
    model.register_comm_hook(compressor, powerSGD_hook.powerSGD_hook)
    return fitting(model, compressor=compressor)


def tb9_only_the_module_in_ddp_is_declared(_):
    run = compressing()
    run.state["model"] = run.state["model"].module
    return run


@dataclasses.dataclass(slots=True)
class Best:
    step: int = 0


class Ring(list):
    at = 0


def tb10_tb11_rare_containers_an_expanded_buffer_and_a_reused_context(_):
    (model := layers()).register_buffer("places", torch.arange(4).expand(4, -1))
    best, ring, total, context = Best(), Ring(), np.zeros(()), torch.autocast("cpu")

    def count(n):
        with context:
            best.step, ring.at, total[...] = best.step + n, ring.at + 1, total + n
        return torch.ones(8) * (best.step + ring.at + float(total))

    return fitting(model, count, best=best, ring=ring, total=total)


def tb11_local_sgd_averages_every_third_step(_):
    inner = torch.optim.SGD((model := layers()).parameters(), 0.1, 0.9)
    return stepping(model, PostLocalSGDOptimizer(inner, PeriodicModelAverager(3)))


def tb15_zero_keeps_the_parameters_in_buckets(_):
    model = DistributedDataParallel(layers())
    options = dict(optimizer_class=torch.optim.Adam, parameters_as_bucket_view=True)
    return stepping(model, ZeroRedundancyOptimizer(model.parameters(), **options))


def tb19_a_vector_becomes_the_parameters(_):
    def halve(n):
        vector = nn.utils.parameters_to_vector(model.parameters()).detach()
        n % 3 or nn.utils.vector_to_parameters(vector / 2, model.parameters())

    return fitting(model := layers(), after=halve)


def tb19_a_constant_set_has_parameters(_):
    pair = {it: nn.Parameter(torch.tensor(float(it == "a"))) for it in "ab"}
    decayed = set(pair.values())
    return Run(lambda n: [it.data.neg_().add_(1) for it in decayed if n == 3], pair)


def tb19_and_is_the_shortest_way_to_them(_):
    decayed = set((model := layers()).parameters())
    return fitting(model, after=lambda n: len(decayed))


class Checkpoint:
    """As in PyTorch's tutorial on distributed checkpoints."""

    def __init__(self, model, optimizer):
        self.parts = model, optimizer

    def state_dict(self):
        return get_state_dict(*self.parts)

    def load_state_dict(self, saved):
        set_state_dict(*self.parts, model_state_dict=saved[0], optim_state_dict=saved[1])


def tb13_tb14_another_object_saves_the_optimizer_too(_):
    run = fitting(DistributedDataParallel(layers()))
    run.state["checkpoint"] = Checkpoint(**run.state)
    return run


@pytest.mark.parametrize("name", [it for it in dir() if it.startswith(("ta7", "tb"))])
def test_every_step_has_a_plain_loops_bits(tmp_path, name):
    Trial(tmp_path, globals()[name]).check([8])


def test_ta7_transformers_gives_hidden_states(tmp_path):
    transformers = pytest.importorskip("transformers")
    sizes = dict(hidden_size=8, intermediate_size=8, num_attention_heads=2, vocab_size=8)
    kind, config = transformers.LlamaModel, transformers.LlamaConfig

    def script(_):
        model, words = kind(config(num_hidden_layers=1, **sizes)), torch.ones(1, 2).long()
        return Run(lambda n: model(words, output_hidden_states=n % 2 == 1), {"model": model})

    assert refusal(tmp_path, script, is_restarted=True) == "None"


def test_tb13_a_state_dict_that_changes_a_tensor_is_refused(tmp_path):
    def script(_):
        total = torch.zeros(1)
        saver = types.SimpleNamespace(state_dict=lambda: total.add_(1).item(), load_state_dict=id)
        return Run(lambda n: None, {"total": total, "saver": saver})

    assert "a `state_dict` changes `total`" in refusal(tmp_path, script)


Phase = enum.Enum("Phase", "WARM MAIN")
LOSSES = {
    "tb1_a_member": (lambda: Phase.WARM, lambda it: Phase.MAIN, lambda it: Phase.WARM),
    "tb1_a_function": (lambda: min, lambda it: max, lambda it: min),
    "tb2_a_bound": (lambda: collections.deque(maxlen=9), lambda it: it, collections.deque),
    "tb2_an_order": (lambda: {0, 8}, lambda it: set([8, 0]), lambda it: set(sorted(it))),
}


@pytest.mark.parametrize("name", LOSSES)
def test_a_load_that_loses_it_is_refused_with_no_fault(tmp_path, name):
    make, change, load = LOSSES[name]

    class Holder:
        def state_dict(self):
            return sorted(self.part) if isinstance(self.part, set | collections.deque) else None

        def load_state_dict(self, saved):
            self.part = load(saved)

        def pick(self):
            return self.part.pop()

    def script(_):
        (holder := Holder()).part = make()
        return Run(lambda n: setattr(holder, "part", change(holder.part)), {"holder": holder})

    assert "by step 2, rank 0: `holder.part." in refusal(tmp_path, script)


@pytest.mark.xfail(strict=True, reason="DDP does not show what it has learnt of a static graph")
def test_known_issue_tb9_a_static_graph_with_powersgd_is_brought_back(tmp_path):
    Trial(tmp_path, lambda _: compressing(static_graph=True)).check([8])


def joining(_):
    def step(n):
        with model.join():
            run.step(n)

    run = fitting(model := DistributedDataParallel(layers()))
    return Run(step, run.state)


def reading_nodes(_):
    from torchdata import nodes

    batches = iter(loader := nodes.Loader(nodes.IterableWrapper(torch.randn(64, 8))))
    return fitting(layers(), lambda n: next(batches), loader=loader)


@pytest.mark.xfail(strict=True, reason="TB11: each changes what no load brings back")
@pytest.mark.parametrize("script", [joining, reading_nodes])
def test_known_issue_tb11_it_is_taken(tmp_path, script):
    assert refusal(tmp_path, script) == "None"


@pytest.mark.xfail(strict=True, reason="to run it twice would spoil a count in a file")
def test_known_issue_bu6_a_step_that_varies_by_a_file_is_refused_with_no_fault(tmp_path):
    def script(_):
        read = pathlib.Path("/proc/sys/kernel/random/uuid").read_text
        return Run(lambda n: notes.append(read()), {"notes": (notes := [])})

    assert "other bits" in refusal(tmp_path, script)


def in_another_process(n):
    command = 'printf . >> "count$RANK"; wc -c < "count$RANK"'
    return int(subprocess.check_output(command, shell=True, env=os.environ))


def in_a_librarys_global(n):
    threading.main_thread().name += "."
    return len(threading.main_thread().name)


def in_a_lasting_thread(n):
    """BU39. It shares only a file descriptor with the steps."""

    def count(connection, so_far=0):
        while connection.recv(1):
            connection.send(bytes([so_far := so_far + 1]))

    if all(it.name != "counter" for it in threading.enumerate()):
        near, far = socket.socketpair()
        os.dup2(near.detach(), 700)
        threading.Thread(target=count, args=[far], name="counter", daemon=True).start()
    os.write(700, b".")
    return os.read(700, 1)[0]
