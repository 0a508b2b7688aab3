"""Each way of keeping state is either refused by name with no fault, or keeps its bits through faults.

A name that begins with a bug's is the script of that bug, as it reads with `build` and `Run`.
"""

import copy
import dataclasses
import functools
import io
import itertools
import logging
import os
import random
import threading
import time
import typing
from collections import Counter, defaultdict
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook
from torch.nn.utils import parametrize, prune
from training import Drill, assert_refused, assert_same_bits

from graywire.torch import Run

pytestmark = pytest.mark.filterwarnings("ignore:`broadcast_buffers`")
REFUSED, KEPT = {}, {}
CALLS = 0
#: A host is lost in mid-run, and a rank in the last step, just before it would write a checkpoint.
FAULTS = [(0, "update", 7, "host"), (2, "end", 11, "rank")]


class Applying(nn.Module):
    calls = 0

    def __init__(self, function):
        super().__init__()
        self.function = function

    def forward(self, x):
        return self.function(x)


@dataclasses.dataclass
class Progress:
    seen: int = 0


class Base:
    pass


class Derived(Base):
    count = 0


def make_model():
    layers = nn.Linear(8, 8), nn.BatchNorm1d(8), Applying(torch.tanh), nn.Dropout(0.1)
    model = nn.Sequential(*layers, nn.Linear(8, 1))
    model.register_buffer("heat", torch.ones(1), persistent=False)
    return model


def script_of(case):
    """The case adds to the script, and returns a function of the step whose result scales the loss."""

    def script(trip):
        def build():
            model, rank = make_model(), dist.get_rank()
            wrapped = nn.parallel.DistributedDataParallel(model, broadcast_buffers=False)
            optimizer = torch.optim.SGD(model.parameters(), 0.01, 0.9)
            torch.manual_seed(rank)

            def step(n):
                scale = besides(n) or 1
                (wrapped(torch.randn(4, 8)).square().mean() * scale).backward()
                trip("update", n)
                optimizer.step()
                optimizer.zero_grad()
                trip("end", n)

            run = Run(step, {"model": wrapped, "optimizer": optimizer}, ignore=[])
            besides = case(run, model)
            return run

        return build

    return script


def refused(*words):
    return lambda case: REFUSED.update({case.__name__: (case, words)})


def kept(case):
    KEPT[case.__name__] = case


def at(step, change):
    return lambda n: change() and None if n == step else None


@refused("`lengths` has changed")
def x8309_batches_come_from_an_iterator(run, model):
    lengths = iter(list(range(1, 99)))
    return lambda n: 1 / next(lengths)


@refused("`model.module.longest` has changed")
def x8309_a_layer_notes_the_longest_batch(run, model):
    model.longest = 4
    return at(5, lambda: setattr(model, "longest", 9))


@refused("`model.module.0.weight.hooks` has changed")
def x8312_a_hook_is_added_once(run, model):
    return at(5, lambda: model[0].weight.register_hook(lambda gradient: gradient / 2))


@refused("`model.module.scale` has changed")
def x8312_a_tensor_is_filled_once(run, model):
    model.scale = torch.ones(())
    return at(5, lambda: model.scale.fill_(0.5))


@refused("`model.module.stages.0` has changed")
def x8312_a_list_grows_once(run, model):
    model.stages = []
    return at(5, lambda: model.stages.append(5))


@refused("`model.module.state`")
def x8701_a_count_is_inside_an_object(run, model):
    model.state = itertools.count(1)
    return lambda n: 1 / next(model.state)


@refused("`model.module.settings.rate` has changed")
def x8701_settings_hold_a_path(run, model):
    model.settings = SimpleNamespace(path=Path("."), rate=1.0)
    return lambda n: setattr(model.settings, "rate", len(str(model.settings.path)) / 2)


@refused("rank 0: `model.module.shift` has changed")
def x8701_only_one_rank_changes_an_attribute(run, model):
    model.shift = 0
    return at(5, lambda: setattr(model, "shift", int(dist.get_rank() == 0)))


@refused("`model.module.link` has changed")
def x8702_each_step_makes_an_object_from_the_last(run, model):
    model.link = SimpleNamespace(count=0)
    return lambda n: setattr(model, "link", SimpleNamespace(count=model.link.count + 1))


@refused("_comm_hooks")
def x9303_a_communication_hook_has_state(run, model):
    state = powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2)
    run.state["model"].register_comm_hook(state, powerSGD_hook.powerSGD_hook)
    return lambda n: None


@refused("rank 1: `model.module.table` has changed")
def x9502_one_rank_grows_a_cache(run, model):
    model.table = torch.ones(4)
    return at(5, lambda: dist.get_rank() == 1 and setattr(model, "table", torch.ones(9)))


@refused("`box.optimizer` has changed")
def x9519_an_optimizer_is_made_later(run, model):
    box = SimpleNamespace()
    return at(5, lambda: setattr(box, "optimizer", torch.optim.SGD(model.parameters())))


@refused("`model.module.3.p` has changed")
def x10301_a_layers_setting_changes(run, model):
    return at(5, lambda: setattr(model[3], "p", 0.3))


@refused("`box.teacher` has changed")
def x10304_x10501_x10502_x10503_the_model_is_copied_later(run, model):
    box = SimpleNamespace(teacher=None)
    return at(5, lambda: setattr(box, "teacher", copy.deepcopy(model)))


@refused("`model.module.2` has changed")
def x10305_a_layer_is_replaced(run, model):
    return at(5, lambda: model.__setitem__(2, Applying(torch.sin)))


@refused("`model.module.0.weight` has changed")
def x10306_a_layer_is_pruned(run, model):
    return at(5, lambda: prune.l1_unstructured(model[0], "weight", 0.5))


@refused("`calls` has changed, and is not declared")
def a_closure_is_read_only_much_later(run, model):
    calls = 0

    def count(n):
        nonlocal calls
        calls += 1
        return 1 + (calls > 10)

    return count


@refused("CALLS` has changed")
def a_global(run, model):
    def count(n):
        global CALLS
        CALLS += 1

    return count


@refused("`Applying.calls` has changed")
def an_attribute_of_a_class(run, model):
    return lambda n: setattr(Applying, "calls", Applying.calls + 1)


@refused("`os.environ['CALLS']` has changed")
def the_environment(run, model):
    return at(5, lambda: os.environ.update(CALLS="1"))


@refused("`torch.get_num_threads()` has changed")
def a_setting_of_pytorchs(run, model):
    return at(5, lambda: torch.set_num_threads(2))


@refused("`numbers` is a generator")
def a_generator(run, model):
    numbers = (1 / it for it in range(1, 99))
    return lambda n: next(numbers)


@refused("`generator")
def a_random_generator(run, model):
    generator = np.random.default_rng(0)
    return lambda n: generator.random()


@refused("`total` has changed")
def a_tensor_that_is_written_through_its_data(run, model):
    total = torch.ones(1)
    return lambda n: total.data.add_(1).item()


@refused("`batches")
def a_plain_loaders_iterator(run, model):
    batches = iter(torch.utils.data.DataLoader(range(1, 99)))
    return lambda n: 1 / next(batches).item()


@refused("`notes.", "has changed")
def a_value_in_a_functions_cache(run, model):
    notes = functools.cache(lambda: {"count": 0})
    notes()
    return at(5, lambda: notes().update(count=1))


@refused("`box.count` has changed")
def start_sets_a_variable(run, model):
    box = SimpleNamespace(count=0)
    run.start, run.latest = lambda: setattr(box, "count", 1) or 0, lambda: 0
    return lambda n: 1 + box.count * (n > 10)


@refused("`start` gave the ranks different first steps")
def ranks_start_from_different_checkpoints(run, model):
    run.start = run.latest = dist.get_rank
    return lambda n: None


@refused("`order` came out otherwise")
def build_draws_an_unseeded_constant_that_is_read_only_much_later(run, model):
    order = np.random.default_rng().random(4)
    return lambda n: n > 10 and order[0]


class Forgetful:
    count = 0

    def state_dict(self):
        return {}

    def load_state_dict(self, state):
        pass


@refused("`it.count` is not brought back")
def a_state_dict_omits_a_count(run, model):
    run.state["it"] = it = Forgetful()
    return lambda n: setattr(it, "count", it.count + 1)


@refused("`it.total` is not brought back")
def a_state_dict_omits_a_tensor_that_is_read_only_much_later(run, model):
    run.state["it"] = it = Forgetful()
    it.total = torch.zeros(1)
    return lambda n: it.total.add_(1).item() * (n > 10)


@refused("is not brought back")
def parameters_come_to_share_their_memory(run, model):
    run.state |= {"a": (a := torch.ones(1)), "b": (b := torch.ones(1))}
    return lambda n: (n == 0 and setattr(a, "data", b.data)) or (n > 10 and b.add_(1) and a.item())


@refused("`Inner.count` has changed")
def an_attribute_of_a_class_from_which_pytorch_has_derived_one(run, model):
    class Inner(nn.Linear):
        count = 0

    model.inner = parametrize.register_parametrization(Inner(1, 1), "bias", nn.Identity())
    base = lambda: type(model.inner).__base__  # noqa: E731
    return lambda n: setattr(base(), "count", base().count + 1)


@refused("`sink` is a Sink")
def a_file_like_object_counts(run, model):
    sink = type("Sink", (io.RawIOBase,), {"count": 0})()
    return lambda n: setattr(sink, "count", sink.count + 1)


@refused("is not brought back")
def declared_state_shares_a_list_that_a_load_would_part(run, model):
    late = []
    run.state["notes"] = notes = {"late": late}
    return lambda n: n > 10 and (notes["late"].append(n) or len(late))


@refused("`notes.late.<memory>` is not brought back")
def declared_state_holds_a_view_that_a_load_would_part(run, model):
    late = torch.ones(2)
    run.state["notes"] = notes = {"late": late[0]}
    return lambda n: n > 10 and notes["late"].add_(1) and late.sum().item()


@refused("unreduced gradients")
def ddp_notes_which_parameters_were_used_in_earlier_steps(run, model):
    run.state["other"] = other = nn.parallel.DistributedDataParallel(
        nn.Linear(1, 1), find_unused_parameters=True
    )

    def accumulate(n):
        with other.no_sync():
            other(torch.ones(1)).backward()

    return accumulate


@refused("`notes` cannot be saved", "a set's order")
def a_set_is_declared(run, model):
    run.state["notes"] = notes = {"seen": {8, 0}}
    return lambda n: next(iter(notes["seen"]))


@refused("`notes.last.<memory>` is not brought back")
def declared_state_holds_a_view_of_a_gradient(run, model):
    run.state |= {"notes": (notes := {}), "it": (it := torch.ones(1, requires_grad=True))}
    it.grad = torch.zeros(1)
    return at(0, lambda: notes.update(last=it.grad.detach()))


@refused("the gradients' memory")
def gradients_are_views_of_a_declared_tensor(run, model):
    run.state |= {"flat": (flat := torch.zeros(2)), "it": (it := torch.ones(1, requires_grad=True))}
    it.grad = flat[1:]
    return lambda n: None


@refused("part.<memory>` is not brought back")
def an_optimizer_keeps_a_view(run, model):
    state = run.state["optimizer"].state
    return at(1, lambda: state[model[0].bias].update(flat=(it := torch.ones(2)), part=it[1:]))


@refused("momentum_buffer.age` is not brought back")
def a_momentum_has_an_attribute(run, model):
    state = run.state["optimizer"].state
    return at(1, lambda: setattr(state[model[0].bias]["momentum_buffer"], "age", 1))


@refused("optimizers' settings")
def an_optimizers_group_shares_a_list(run, model):
    run.state["notes"] = {"stages": run.state["optimizer"].param_groups[0].setdefault("stages", [])}
    return lambda n: None


@refused("`it.stride()` has changed")
def a_declared_tensor_is_transposed(run, model):
    run.state["it"] = it = torch.ones(2, 2)
    return at(5, lambda: it.t_() is None)


@refused("`calls.0` has changed")
def only_an_autograd_node_holds_a_hook(run, model):
    calls, edge = [], torch.autograd.graph.get_gradient_edge(model[0].bias)
    edge.node.register_prehook(lambda _: calls.append(0))
    return lambda n: None


@refused("`log.best` has changed")
def a_logger_has_an_attribute(run, model):
    log = logging.getLogger("a_logger_has_an_attribute")
    return at(5, lambda: setattr(log, "best", 1))


@refused("`validate.best` has changed")
def a_decorated_function_has_an_attribute(run, model):
    validate = torch.no_grad()(lambda: setattr(validate, "best", 1))
    return lambda n: n == 5 and validate()


@refused("`calls.0` has changed")
def a_dictionarys_factory_counts(run, model):
    calls = []
    table = defaultdict(lambda: calls.append(0))
    return lambda n: table[0] or table.clear()


@refused("`Derived.count` has changed")
def a_class_is_found_as_a_subclass(run, model):
    return at(5, lambda: setattr(Base.__subclasses__()[0], "count", 1))


@refused("the thread `feeder`")
def a_thread_fills_a_list(run, model):
    box, has_begun = [], threading.Event()
    feed = lambda: has_begun.set() or threading.Event().wait() or box  # noqa: E731
    threading.Thread(target=feed, name="feeder", daemon=True).start()
    has_begun.wait()
    return lambda n: len(box)


@refused("cudnn_benchmark()` has changed")
def a_backends_flag(run, model):
    return at(5, lambda: setattr(torch.backends.cudnn, "benchmark", True))


@refused("`count` cannot be saved", "has no `state_dict`")
def a_number_is_declared(run, model):
    run.state["count"] = 0
    return lambda n: None


@refused("`notes` cannot be saved")
def declared_state_cannot_be_pickled(run, model):
    run.state["notes"] = notes = {}
    return at(5, lambda: notes.update(function=lambda: 0))


@refused("`build` made a process group")
def a_group_is_made_in_build(run, model):
    dist.new_group()
    return lambda n: None


@kept
def x8309_x8312_x8701_x8702_x10301_x10305_declared(run, model):
    run.state["notes"] = notes = {"p": 0.1, "sin": False, "longest": 0, "link": None, "stages": []}
    model[2].function = lambda x: x.sin() if notes["sin"] else x.tanh()
    model[3].forward = lambda x: nn.functional.dropout(x, notes["p"])
    model[0].weight.register_hook(lambda gradient: gradient / (1 + len(notes["stages"])))

    def decide(n):
        notes["longest"] = max(notes["longest"], torch.randint(99, ()).item())
        notes["p"] += 0.1 * ((dist.get_rank(), n) in [(0, 5), (0, 7)])
        notes["sin"] |= n == 5
        notes["stages"] += [n] * (n == 7)
        notes["link"] = SimpleNamespace(count=n and notes["link"].count + 1)
        return 1 + (notes["longest"] + notes["link"].count) / 99

    return decide


@kept
def x7007_steps_make_a_sum_at_the_end_of_an_epoch(run, model):
    run.state["score"] = score = torch.ones(1)
    return lambda n: n % 3 == 0 and (dist.all_reduce(score) or 1 / score.item())


@kept
def x7901_an_object_saves_itself_and_is_used_only_in_some_epochs(run, model):
    counts = {"steps": 0}
    holder = SimpleNamespace(state_dict=counts.copy, load_state_dict=counts.update)
    run.state |= {"holder": holder, "counts": counts}
    return lambda n: (n // 3 != 2 and counts.update(steps=n)) or 1 / (1 + counts["steps"])


@kept
def x9502_a_cache_is_ignored(run, model):
    model.cache = {}
    run.ignore.append(model.cache)
    return lambda n: model.cache.setdefault(n * dist.get_rank(), 1)


@kept
def x9508_a_step_writes_to_the_momentum(run, model):
    state = run.state["optimizer"].state
    return lambda n: n >= 7 and state[model[0].bias]["momentum_buffer"].mul_(0.5) is None


@kept
def x9519_x10306_declared(run, model):
    model.register_buffer("mask", torch.ones(8, 8))
    run.state["head"] = head = nn.Linear(8, 1).requires_grad_(False)
    run.state["late"] = late = torch.optim.Adam(head.parameters())

    def switch(n):
        with torch.no_grad():
            if n == 3:
                model.mask.copy_(model[0].weight.abs() > 0.1)
                head.requires_grad_()
            model[0].weight.mul_(model.mask)
        if n >= 3:
            head(torch.randn(8)).square().backward()
            late.step()

    return switch


@kept
def x10304_x10501_x10502_x10503_declared(run, model):
    run.state["teacher"] = teacher = copy.deepcopy(model).eval().requires_grad_(False)

    def distil(n):
        model.heat.mul_(0.9)
        if n == 3:
            teacher.load_state_dict(model.state_dict())
            teacher.heat.copy_(model.heat)
        return n > 8 and 1 + (teacher(torch.ones(1, 8)).abs() * teacher.heat).item()

    return distil


@kept
def generators_and_containers(run, model):
    own = np.random.default_rng(0), random.Random(0), torch.Generator().manual_seed(0)
    seen, losses = Counter(), []
    notes = {"words": {}, "layout": torch.ones(2, 3).t(), "sparse": torch.eye(2).to_sparse()}
    run.state |= dict(zip("abc", own, strict=True), seen=seen, losses=losses, notes=notes)

    def draw(n):
        if n == 0:
            random.seed(0), np.random.seed(0)
        seen[n % 3] += 1
        notes["words"][str(n)] = None
        losses.append(own[0].random() + own[1].random() + torch.rand((), generator=own[2]).item())
        return (losses[-1] + random.random() + np.random.rand()) / 9 / notes["layout"].stride(1)

    return draw


@kept
def numpys_objects_and_a_dataclass(run, model):
    parent, old, array = np.random.default_rng(1), np.random.RandomState(1), np.ones(3)
    run.state |= dict(parent=parent, old=old, array=array, progress=(progress := Progress()))

    def draw(n):
        array[:] += old.rand()
        progress.seen += 1
        return (parent.spawn(1)[0].random() if n % 4 == 3 else 1) / array[0] / progress.seen

    return draw


@kept
def extra_state(run, model):
    class Counting(nn.Identity):
        count = 0

        def get_extra_state(self):
            return self.count

        def set_extra_state(self, count):
            self.count = count

    model.append(counting := Counting())
    counting.count = 0
    return lambda n: setattr(counting, "count", counting.count + 1) or 1 / counting.count


@kept
def a_scheduler_and_master_weights(run, model):
    master = torch.ones(3, dtype=torch.bfloat16, requires_grad=True)
    run.state["other"] = other = torch.optim.SGD([master], 0.1)
    group = run.state["optimizer"].param_groups[0]
    run.state["scheduler"] = scheduler = torch.optim.lr_scheduler.LambdaLR(
        run.state["optimizer"], lambda n: 1 / (1 + n)
    )

    def both(n):
        master.square().sum().backward()
        other.step()
        sum_ = other.state[master].setdefault("sum", torch.zeros((), dtype=torch.float64))
        if n:
            scheduler.step()
        return sum_.add_(group["lr"] / 3).item() + master[0].item()

    return both


@kept
def a_variable_and_the_environment_are_ignored_by_name(run, model):
    began = time.time()
    run.ignore += ["began", "LAST_STEP"]

    def log(n):
        nonlocal began
        began, os.environ["LAST_STEP"] = time.time(), str(n)

    return log


@kept
def an_optimizers_setting_is_a_list_from_a_configuration(run, model):
    log, config = logging.getLogger("configured"), {"betas": [0.9, 0.95]}
    run.state["head"] = head = nn.Linear(1, 1)
    run.state["other"] = other = torch.optim.Adam([{"params": head.parameters(), **config}])
    return lambda n: log.info("%s", config) or head(torch.ones(1)).backward() or other.step()


@kept
def start_reads_a_checkpoint(run, model):
    run.start, run.latest = lambda: (nn.init.ones_(model[0].bias), 3)[1], lambda: 3
    return lambda n: None


@kept
def z3201_the_step_reaches_type_variables(run, model):
    variables = typing.TypeVar("T"), typing.ParamSpec("P").args
    return lambda n: 1 / len(variables)


@refused("`variable.", "count` has changed")
def z3201_a_type_variable_holds_a_count(run, model):
    variable = typing.TypeVar("variable")
    variable.count = 0
    return at(5, lambda: setattr(variable, "count", 1))


@pytest.fixture(scope="module")
def ends(tmp_path_factory):
    scripts = {name: (script_of(case), FAULTS) for name, case in KEPT.items()}
    late_clock = script_of(lambda *_: lambda n: 1 + (n > 2) * time.time() % 1)
    scripts["a_clock"] = script_of(lambda *_: lambda n: 1 + time.time() % 1), FAULTS[:1]
    scripts["a_late_clock"] = late_clock, FAULTS[:1]
    scripts |= {name: (script_of(case), []) for name, (case, _) in REFUSED.items()}
    return Drill(tmp_path_factory.mktemp("scripts"), scripts).run()


@pytest.mark.parametrize("name", REFUSED)
def test_with_no_fault_it_is_refused(ends, name):
    assert_refused(ends[name], *REFUSED[name][1])


@pytest.mark.parametrize("name", KEPT)
def test_through_faults_it_keeps_its_bits(ends, name):
    assert_same_bits(ends[name])


@pytest.mark.parametrize("name", ["a_clock", "a_late_clock"])
def test_a_replay_that_gives_other_bits_is_refused(ends, name):
    assert_refused(ends[name], "gave other bits", "`compare=False`")
