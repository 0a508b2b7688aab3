"""A snapshot is a cache: it misses if anything that a step can reach differs between two starts."""

import argparse
import contextlib
import datetime
import fractions
import operator
import os
import pickle
import random
import secrets
import signal
import subprocess
import sys
import time
from functools import partial

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S
from plain_loop import Trial, bits
from test_snapshot_calls import STEPS, attempt  # noqa: F401
from test_train_internals import fitting, layers
from torch.nn.parallel import DistributedDataParallel
from training import init

from graywire import GraywireError
from graywire.torch import Run, train
from graywire.torch._train import records

# ruff: noqa: F811


def fit(memory, dies_at=-1, ignore=(), **changes):
    """Gives the first step that it has run."""
    usual = dict(warmup=2, milestones=[3], frozen=1, schedule="flat", log="", done=0, hidden=0)
    options, seen = argparse.Namespace(**usual | changes), []
    ignored = [seen, "dies_at", "ignored", *ignore]

    def rate(n, length):
        return min(1, n / length)

    def report(n, since):
        speed = n - since
        with open(os.path.join(memory, "log" + options.log), "a") as file:
            file.write(f"{speed}\n")

    def build():
        total = torch.zeros(1)

        def step(n):
            seen.append(n), report(n, options.done)
            if n == dies_at:
                dist.barrier()
                raise KeyboardInterrupt
            gain = rate(n, options.warmup) + (n in options.milestones)
            if n >= options.frozen and (n > 3 or options.schedule == "flat"):
                total.add_(gain + (n == 1) * getattr(options, "neddih"[::-1]))

        return Run(step, {"total": total}, lambda: options.done, ignored, lambda: 0)

    try:
        train(build, STEPS, every=2, memory=memory)
    except KeyboardInterrupt:
        return None
    return seen[0]


OTHERS = [{"warmup": 4}, {"milestones": [3, 4]}, {"frozen": 3}, {"schedule": "late"}]


@pytest.mark.parametrize("changes", [*OTHERS, {"hidden": 1}], ids=str)
def test_j1_a_killed_trial_is_not_resumed_with_another_setting(attempt, tmp_path, changes):
    attempt(lambda: fit(tmp_path, dies_at=7))
    assert attempt(lambda: fit(tmp_path, **changes)) == 0


def test_j1_nor_with_another_chosen_seed(attempt, tmp_path):
    def seeded(seed, **options):
        random.seed(seed), torch.manual_seed(random.randint(0, 9999))
        return fit(tmp_path, **options)

    attempt(partial(seeded, 1, dies_at=7))
    assert attempt(partial(seeded, 2)) == 0


def test_j1_nor_with_another_seed_of_numpys(attempt, tmp_path):
    def seeded(trial, **options):
        np.random.seed(trial["seed"])
        return fit(tmp_path, **options)

    attempt(partial(seeded, {"seed": 1}, dies_at=7))
    assert attempt(partial(seeded, {"seed": 2})) == 0


def test_j1_all_raise_if_a_replacement_has_come_to_another_trial(job, tmp_path):
    def main(warmup):
        def build():
            def step(n):
                if (n, warmup, dist.get_rank()) == (7, 2, 1):
                    os.kill(os.getpid(), signal.SIGKILL)
                total.add_(min(1, n / warmup))

            return Run(step, {"total": (total := torch.zeros(1))})

        init()
        with pytest.raises(GraywireError, match="rank 1 has another `warmup`"):
            train(build, STEPS, every=2, memory=tmp_path)

    job.start(partial(main, 2))
    job.await_death(1)
    job.start(partial(main, 4), 1)
    job.results()


def test_another_log_or_checkpoint_misses_until_ignore_names_it(attempt, tmp_path):
    def again(*ignore):
        return attempt(partial(fit, tmp_path, ignore=ignore, log="b", done=4), GRAYWIRE_RUN="a")

    attempt(lambda: fit(tmp_path, dies_at=7), GRAYWIRE_RUN="a")
    assert "`options.done` differs" in again()
    assert "`options.log` differs" in again("options.done")
    assert again("options.done", "options.log") == 6


def test_tb3_a_namespace_tells_a_trial_from_one_that_has_returned(attempt, tmp_path):
    assert [attempt(partial(fit, tmp_path, hidden=it)) for it in (1, 2, 2)] == [0, 0, 8]


def test_tb20_so_does_a_librarys_function(attempt, tmp_path):
    def script(kind):
        return fit(tmp_path, kind=kind)

    assert [attempt(partial(script, it)) for it in (torch.sin, torch.cos, torch.cos)] == [0, 0, 8]


#: Each start is a new interpreter, with other hashes and other names of FSDP2's.
PROGRAM = """
import os, torch, torch.distributed as dist, graywire.torch
from torch.distributed.fsdp import fully_shard
from transformers import GenerationConfig, LlamaConfig
dist.init_process_group("graywire", store=dist.HashStore(), rank=0, world_size=1)
mesh = dist.device_mesh.init_device_mesh("cpu", (1,))

class Layer(torch.nn.Linear):
    get_extra_state, set_extra_state = lambda self: 0, lambda self, state: None

def build():
    model = fully_shard(Layer(2, 2), mesh=mesh)
    model.generation_config = GenerationConfig.from_model_config(LlamaConfig())
    step = lambda n: print(n, end="", flush=True) or (n == 7 and os._exit(0))
    return graywire.torch.Run(step, {"model": model})

graywire.torch.train(build, 9, every=2, memory="memory")
"""


def test_tb17_tb18_a_new_interpreter_resumes(tmp_path):
    pytest.importorskip("transformers")
    options = dict(cwd=tmp_path, env=os.environ | {"GRAYWIRE_RUN": "a"}, timeout=PATIENCE_S)
    starts = [subprocess.check_output([sys.executable, "-c", PROGRAM], **options) for _ in range(2)]
    assert starts == [b"01234567", b"67"]


def test_a_later_calls_record_of_version_1_is_left_for_that_call():
    fields = 1, "call 2 of train()", 8, 0, 12, [[]], [[]], None
    record = records.decode(np.frombuffer(pickle.dumps(fields), np.uint8))
    assert not record.is_first and record.script == "call 2 of train()"


def test_q5_a_drawn_seed_and_an_ignored_name_do_not(attempt, tmp_path):
    def sow(number):
        random.seed(number), torch.manual_seed(number)

    def script():
        sow(random.randint(1, 10**9))
        log = secrets.token_hex(4)
        return fit(tmp_path, ignore=["options.log"], log=log)

    assert [attempt(script) for _ in range(2)] == [0, 8]


def by_a_keyword(memory, **options):
    def sow(number):
        random.seed(number), torch.manual_seed(number)

    sow(number=random.randint(1, 10**9))
    return fit(memory, **options)


def by_a_method(memory, **options):
    class Sower:
        def sow(self, number):
            torch.manual_seed(number)

    Sower().sow(time.time_ns() % 10**9)
    return fit(memory, **options)


def by_a_constructor(memory, **options):
    class Sower:
        def __init__(self):
            self.number = os.getpid()
            torch.manual_seed(self.number)

    Sower()
    return fit(memory, **options)


def by_a_tables_default(memory, **options):
    (config := {}).setdefault("seed", os.getpid())
    torch.manual_seed(config["seed"])
    return fit(memory, **options)


@pytest.mark.parametrize(
    "script", [by_a_keyword, by_a_tables_default, by_a_method, by_a_constructor]
)
def test_tc4_however_the_drawn_seed_is_passed_on(attempt, tmp_path, script):
    attempt(partial(script, tmp_path, dies_at=7))
    assert [attempt(partial(script, tmp_path)) for _ in range(2)] == [6, 8]


def test_tc4_a_drawn_name_beside_a_chosen_seed_does_not_hide_it(attempt, tmp_path):
    def script(trial, **options):
        config = {"seed": trial, "name": f"run-{time.time()}"}
        torch.manual_seed(config["seed"])
        print(f"{config['name']} has the seed {trial}")
        return fit(tmp_path, **options)

    attempt(partial(script, 1, dies_at=7))
    assert attempt(partial(script, 2)) == 0


def add_up(memory, term, dies_at=-1, ignore=()):
    """Only the first step uses the term. Gives the first step that it has run."""
    seen = []

    def build():
        def step(n):
            seen.append(n)
            if n == dies_at:
                dist.barrier()
                raise KeyboardInterrupt
            total.add_(0 if n else term(n))

        return Run(step, {"total": (total := torch.zeros(1))}, ignore=[seen, "dies_at", *ignore])

    with contextlib.suppress(KeyboardInterrupt):
        train(build, STEPS, every=2, memory=memory)
        return seen[0]


def under_a_computed_key(memory, number, *end):
    rates = {"early": number, "late": 0}
    return add_up(memory, lambda n: rates["late" if n else "early"], *end)


def beside_the_local_rank(memory, number, *end):
    def place():
        return int(os.environ["LOCAL_RANK"]), 2

    _, size = place()
    share = number / size
    return add_up(memory, lambda n: share, *end)


def as_a_default(memory, number, *end):
    return add_up(memory, lambda n, gain=number: gain, *end)


def in_a_partial(memory, number, *end):
    return add_up(memory, partial(lambda gain, n: gain, number), *end)


def in_a_librarys_layer(memory, number, *end):
    bend = torch.nn.LeakyReLU(number)
    return add_up(memory, lambda n: bend(-torch.ones(1)), *end)


@pytest.mark.parametrize(
    "script",
    [under_a_computed_key, beside_the_local_rank, as_a_default, in_a_partial, in_a_librarys_layer],
)
def test_tc9_a_setting_is_noticed_though_no_step_names_it(attempt, tmp_path, script):
    attempt(partial(script, tmp_path, 1, 7))
    assert attempt(partial(script, tmp_path, 2)) == 0


def that_only_a_library_reads(memory, number, *end):
    rates = {"early": number}
    return add_up(memory, lambda n: operator.itemgetter("early")(rates), *end)


def in_a_librarys_object(memory, number, *end):
    share = fractions.Fraction(number, 3)
    return add_up(memory, lambda n: float(share), *end)


def in_a_member_that_has_gone(memory, number, *end):
    rates = {"early": 1} if number == 1 else {}
    return add_up(memory, lambda n: sum(rates.values()), *end)


def in_the_length_of_a_list(memory, number, *end):
    stages = [object() for _ in range(number)]
    return add_up(memory, lambda n: len(stages), *end)


def in_code_with_no_source(memory, number, *end):
    return add_up(memory, eval(f"lambda n: {number}", globals()), *end)


def in_the_environment(memory, number, *end):
    os.environ.update({"GAIN": "5"} if number == 1 else {})
    return add_up(memory, lambda n: int(os.getenv("GAIN", "1")), *end)


def in_a_chosen_path(memory, number, *end):
    (data := memory / f"data{number}.{dist.get_rank()}").write_text(str(number))
    return add_up(memory, lambda n: int(data.read_text()), *end)


def in_a_path_beside_a_clock(memory, number, *end):
    options = argparse.Namespace(data=f"data/{number}", began=time.time())
    return add_up(memory, lambda n: int(options.data[-1]), *end)


def in_a_path_beside_a_dated_one(memory, number, *end):
    table = {"data": f"data/{number}", "out": f"runs/{time.time_ns()}"}
    return add_up(memory, lambda n: int(table["data"][-1]), *end, ignore=["table.out"])


def in_a_number_as_large_as_a_time(memory, number, *end):
    tokens = float(TODAY + number)
    return add_up(memory, lambda n: tokens % 10, *end)


def in_a_date(memory, number, *end):
    cutoff = datetime.datetime(2020, 1, number)
    return add_up(memory, lambda n: cutoff.day, *end)


def in_the_order_of_numbers(memory, number, *end):
    stages = dict.fromkeys([number, 3 - number])
    return add_up(memory, lambda n: next(iter(stages)), *end)


def in_a_librarys_module(memory, number, *end):
    library = [None, operator, random][number]
    return add_up(memory, lambda n: len(library.__name__), *end)


def in_a_path_with_a_dated_namesake(memory, number, *end):
    def open_log():
        path = f"runs/{time.time_ns()}"
        return len(path)

    open_log()
    path = f"data/{number}"
    return add_up(memory, lambda n: int(path[-1]), *end)


def in_a_drawn_path(memory, number, *end):
    path = f"data/{random.randint(number, number)}"
    return add_up(memory, lambda n: int(path[-1]), *end)


TODAY = time.time() // 1e5 * 1e5


@pytest.mark.parametrize(
    "script",
    [
        in_a_path_beside_a_clock,
        in_a_path_beside_a_dated_one,
        in_a_number_as_large_as_a_time,
        in_a_date,
        in_the_order_of_numbers,
        in_a_librarys_module,
        in_a_path_with_a_dated_namesake,
        in_a_drawn_path,
        that_only_a_library_reads,
        in_a_librarys_object,
        in_a_member_that_has_gone,
        in_the_length_of_a_list,
        in_code_with_no_source,
        in_the_environment,
        in_a_chosen_path,
    ],
)
def test_j1_whatever_a_step_can_reach_must_be_as_it_was(attempt, tmp_path, script):
    for number, first in (2, 0), (1, 6):
        (memory := tmp_path / str(number)).mkdir()
        attempt(partial(script, memory, 1, 7))
        assert attempt(partial(script, memory, number)) == first


def test_a_files_contents_are_the_callers_to_keep(attempt, tmp_path):
    def script(number, *end):
        (data := tmp_path / f"data{dist.get_rank()}").write_text(str(number))
        return add_up(tmp_path, lambda n: int(data.read_text()), *end)

    assert [attempt(partial(script, *it)) for it in ((1, 7), (2, -1))] == [None, 6]


def test_tc5_a_deadline_and_an_ignored_folder_and_step_are_no_settings(attempt, tmp_path):
    def script(done, dies_at):
        meta, deadline, seen = {"step": done}, time.time() + 3600, []
        folder = f"runs/{time.time_ns()}"

        def build():
            def step(n):
                seen.append(n), print(n - meta["step"])
                dist.all_reduce(late := torch.tensor(int(time.time() > deadline)))
                if late or n == dies_at:
                    raise KeyboardInterrupt
                optimizer.step()
                if folder is not None:
                    model.eval(), print(folder), model.train()

            optimizer = torch.optim.SGD((model := torch.nn.Linear(1, 1)).parameters())
            state = dict(model=model, optimizer=optimizer)
            return Run(step, state, ignore=[seen, meta, "dies_at", "folder"])

        with contextlib.suppress(KeyboardInterrupt):
            train(build, STEPS, every=2, memory=tmp_path)
        return seen[0]

    assert [attempt(partial(script, *it)) for it in ((0, 7), (4, -1))] == [0, 6]


def test_tc6_a_word_that_a_seeded_generator_has_picked_is_one(attempt, tmp_path):
    def gain(how):
        return float(how == "flat")

    def script(trial):
        search = random.Random(0)
        kind = [["flat", "half"][search.randrange(2)] for _ in range(3)][trial]
        return add_up(tmp_path, lambda n: gain(kind))

    assert [attempt(partial(script, it)) for it in (1, 2, 2)] == [0, 0, 8]


def test_with_no_fault_a_step_that_reads_a_clock_runs_once(job, tmp_path):
    def main():
        rank, log = init(), []

        def build():
            torch.manual_seed(rank)
            model = DistributedDataParallel(layers(), gradient_as_bucket_view=True)
            run = fitting(model, lambda n: torch.randn(4, 8) * (time.time() > 0))
            return Run(
                lambda n: (run.step(n), log.append((n, bits(run.state)))), run.state, ignore=[log]
            )

        for n, run in enumerate([build()] * 14):
            run.step(n)
        train(build, 14, every=4, memory=tmp_path)
        return log[:14], log[14:]

    job.size = 2
    for plain, calm in job.run(main):
        assert calm == plain


def test_tc3_a_doubted_step_that_writes_a_file_runs_once(tmp_path):
    def script(_):
        model = DistributedDataParallel(layers(), gradient_as_bucket_view=True)
        return fitting(model, lambda n: torch.randn(4, 8) * (time.time() > 0))

    Trial(tmp_path, script).check_calm()


def test_bu6_a_clock_that_is_only_logged_raises_no_doubt(tmp_path):
    def script(_):
        def step(n):
            began = time.perf_counter()
            total.add_(1)
            if (taken := time.perf_counter() - began) > 0:
                print(round(taken, 3)), times.append(taken)

        return Run(step, {"total": (total := torch.zeros(1))}, ignore=[times := []])

    Trial(tmp_path, script).check_calm()
