"""Under a launcher that starts scripts again, a snapshot goes to the call that made it, and no other."""

import atexit
import contextlib
import os
import socket
import subprocess
import sys
import time
from functools import partial

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, Job
from test_rendezvous import free_port
from test_train_runs import await_empty
from training import init

from graywire.run.copies import Copies, last_kept
from graywire.torch import Refused, Run, train

STEPS = 9

#: Each worker is a job of its own. In the first attempt, the first program of each fails by itself.
PROGRAM = """
import os, signal, sys, time, torch, torch.distributed as dist, graywire.torch
dist.init_process_group("graywire", store=dist.HashStore(), rank=0, world_size=1)
seen = []

def build():
    total = torch.zeros(1)
    def step(n):
        seen.append(n)
        amount, rank = int(os.environ["AMOUNT"]), int(os.environ["RANK"])
        total.add_((n == 0) * (amount + rank))
        if n == 7 and os.environ["TORCHELASTIC_RESTART_COUNT"] == "0":
            assert amount == 20, "it has diverged"
            open(f"waits{rank}", "w").close()
            while rank or not os.path.exists("waits1"):
                time.sleep(0.01)
            os.kill(os.getppid(), signal.SIGKILL), os.kill(os.getpid(), signal.SIGKILL)
    return graywire.torch.Run(step, {"total": total}, ignore=[seen])

run = graywire.torch.train(build, 9, every=2, memory="memory")
with open("results", "a") as file:
    file.write(f"{run.state['total'].item():.0f}:{seen[0]} ")
"""

#: Rank 0 fails once after `train`, when rank 1 has exited.
SAVER = """
import atexit, os, time
atexit.register(lambda: open("exited", "w").close())
import graywire.torch
graywire.torch.init_process_group()
start = lambda: print("started", flush=True) or 0
run = lambda: graywire.torch.Run(lambda n: None, {}, start, latest=lambda: 0)
graywire.torch.train(run, 9, every=2, memory="memory")
if os.environ["RANK"] == os.environ["TORCHELASTIC_RESTART_COUNT"] == "0":
    while not os.path.exists("exited"):
        time.sleep(0.01)
    raise OSError("the weights could not be saved")
"""

#: It comes last to the last barrier, and loses its core before it has asked how that ended.
SLOW_AGENT = """
import time
from torch.distributed import run
from torch.distributed.elastic.utils import store

def slowly(store, world_size, key_prefix, enter=store._barrier_nonblocking):
    is_last = key_prefix.endswith("terminal_state")
    time.sleep(is_last / 2)
    key = enter(store, world_size, key_prefix)
    time.sleep(is_last * 2)
    return key

store._barrier_nonblocking = slowly
run.main()
"""


def trial(memory, rate=1, early=0, fails=None, is_noisy=False):
    """Gives the first step, and the result. No replay shows `early`, which only step 0 reads."""
    seen, began, faults = [], time.time(), [fails]

    def build():
        weight = torch.randint(1000, (1,)).double().requires_grad_()
        optimizer = torch.optim.SGD([weight], rate)
        notes = {"noise": is_noisy and np.random.default_rng().random(), "drawn": weight.item()}

        def step(n):
            seen.append((n, time.time() - began))
            dist.barrier()
            if n == 7 and faults[0]:
                raise faults[0]
            (weight * (1 + early * (n == 0))).sum().backward()
            optimizer.step(), optimizer.zero_grad()

        return Run(step, dict(weight=weight, sgd=optimizer, notes=notes), ignore=[seen, faults])

    with contextlib.suppress(KeyboardInterrupt, FloatingPointError):
        state = train(build, STEPS, every=2, memory=memory).state
        return seen[0][0], state["notes"]["drawn"] - state["weight"].item()


@pytest.fixture
def attempt():
    """Runs a script as one attempt of a launcher's, whose ranks are then killed."""

    def run(script, **variables):
        def main():
            init()
            torch.seed()
            try:
                return script()
            except Refused as error:
                return str(error)

        job = Job()
        job.size = 2
        job.variables |= {"GRAYWIRE_SUPERVISOR": f"{launcher.pid} run", **variables}
        try:
            first, second = job.run(main)
            assert first == second
            return first
        finally:
            job.end()

    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as launcher:
        run.launcher = launcher
        yield run
        launcher.kill()


def test_a_restart_resumes_despite_random_weights_entropy_and_a_clock(attempt, tmp_path):
    attempt(lambda: trial(tmp_path, fails=KeyboardInterrupt, is_noisy=True))
    assert attempt(lambda: trial(tmp_path, is_noisy=True)) == (6, STEPS)
    attempt.launcher.kill()
    await_empty(tmp_path)


@pytest.mark.parametrize("end", [None, FloatingPointError, KeyboardInterrupt])
def test_a_trial_that_is_built_otherwise_never_resumes_the_last(attempt, tmp_path, end):
    attempt(lambda: trial(tmp_path, fails=end))
    assert attempt(lambda: trial(tmp_path, rate=2)) == (0, 2 * STEPS)


@pytest.mark.parametrize("end", [None, FloatingPointError])
def test_nor_does_one_with_any_other_value_once_the_script_has_left_the_last(
    attempt, tmp_path, end
):
    attempt(lambda: trial(tmp_path, fails=end))
    assert attempt(lambda: trial(tmp_path, early=5)) == (0, STEPS + 5)


def test_nor_does_one_that_differs_only_in_its_seed_or_its_loops_turn(attempt, tmp_path):
    def seeded(seed):
        torch.manual_seed(seed)
        return trial(tmp_path)

    def turn(skipped, **options):
        for number in range(3):
            if number >= skipped:
                return trial(tmp_path, rate=2, **options)

    assert [attempt(partial(seeded, it)) for it in (1, 2)] == [(0, STEPS)] * 2
    attempt(lambda: turn(0, fails=KeyboardInterrupt))
    assert attempt(lambda: turn(1)) == (0, 2 * STEPS)


def test_a_killed_trial_is_not_resumed_by_one_that_no_replay_tells_from_it(attempt, tmp_path):
    attempt(lambda: trial(tmp_path, fails=KeyboardInterrupt))
    assert attempt(lambda: trial(tmp_path, early=5)) == (0, STEPS + 5)


def test_a_script_that_exits_on_its_own_error_resumes(attempt, tmp_path):
    def fail_and_exit():
        atexit._clear()
        trial(tmp_path, fails=FloatingPointError)
        atexit._run_exitfuncs()

    attempt(fail_and_exit)
    assert attempt(lambda: trial(tmp_path)) == (6, STEPS)


def counting(memory, seen, flag=""):
    def build():
        total, undeclared = torch.zeros(1), []

        def step(n):
            seen.append(n)
            total.add_(1)
            undeclared.extend([n] * (n == 7 and os.path.exists(flag)))

        return Run(step, {"total": total}, ignore=[seen])

    return train(build, STEPS, every=2, memory=memory).state["total"].item(), seen[0]


def end(memory, **how):
    copies = Copies()
    for root in memory.iterdir():
        copies.note(str(root))
    return copies.end(**how)


@pytest.mark.parametrize("name", ["", "named"])
def test_a_call_that_has_returned_is_not_trained_twice(attempt, tmp_path, name):
    def script():
        return counting(tmp_path, [])

    assert [attempt(script, GRAYWIRE_RUN=name) for _ in range(2)] == [(STEPS, 0), (STEPS, 8)]
    attempt.launcher.kill(), attempt.launcher.wait()
    assert not end(tmp_path, is_over=True, is_well=True)
    await_empty(tmp_path)


def test_no_refusal_and_no_launchers_end_erases_a_named_run_that_is_unfinished(attempt, tmp_path):
    def script():
        return counting(memory, [], str(flag))

    (flag := tmp_path / "flag").touch()
    memory = tmp_path / "memory"
    assert "`undeclared" in attempt(script, GRAYWIRE_RUN="a")
    assert "a GRAYWIRE_RUN of its own" in attempt(lambda: trial(memory), GRAYWIRE_RUN="a")
    for is_well in False, True:
        assert f"stay in {next(memory.iterdir())}" in end(memory, is_over=True, is_well=is_well)
    flag.unlink()
    assert attempt(script, GRAYWIRE_RUN="a") == (STEPS, 6)


def test_no_sweep_erases_a_run_whose_watchers_have_been_killed(attempt, tmp_path):
    def unwatched():
        sys.executable = "/bin/true"
        trial(tmp_path, fails=KeyboardInterrupt)

    attempt(unwatched)
    assert attempt(lambda: trial(tmp_path), GRAYWIRE_SUPERVISOR="") == (0, STEPS)
    attempt(unwatched)
    assert len(list(tmp_path.glob("*/*/record-*"))) == 2
    attempt.launcher.kill(), attempt.launcher.wait()
    attempt(lambda: trial(tmp_path), GRAYWIRE_SUPERVISOR="")
    assert not list(tmp_path.iterdir())


def test_launchers_that_come_back_find_their_hosts_copies(attempt, tmp_path):
    attempt(lambda: trial(tmp_path / os.environ["RANK"], fails=KeyboardInterrupt))
    attempt.launcher.kill(), attempt.launcher.wait()
    # A watcher that did not wait would have erased them by now.
    time.sleep(1)
    again = {"GRAYWIRE_SUPERVISOR": f"{os.getpid()} run"}
    assert attempt(lambda: trial(tmp_path / os.environ["RANK"]), **again) == (6, STEPS)
    for memory in tmp_path.iterdir():
        end(memory, is_over=True, is_well=False)
        assert not list(memory.iterdir())


def test_a_script_that_draws_its_seed_resumes(attempt, tmp_path):
    def script(fails):
        torch.manual_seed(os.getpid())
        return trial(tmp_path, fails=fails)

    attempt(partial(script, KeyboardInterrupt))
    assert attempt(partial(script, None)) == (6, STEPS)


def test_a_launcher_can_tell_that_its_host_has_a_named_runs_copies(attempt, tmp_path, monkeypatch):
    attempt(lambda: trial(tmp_path, fails=KeyboardInterrupt), GRAYWIRE_RUN="a")
    for name in "a", "b", "":
        monkeypatch.setenv("GRAYWIRE_RUN", name)
        assert bool(last_kept(tmp_path).at) == (name == "a")
        assert last_kept(tmp_path).step == 6 * (name == "a")
        assert last_kept(tmp_path).ranks == 2 * (name == "a")


def test_tc12_no_job_is_ended_for_a_call_that_has_returned(attempt, tmp_path, monkeypatch):
    attempt(lambda: trial(tmp_path), GRAYWIRE_RUN="a")
    monkeypatch.setenv("GRAYWIRE_RUN", "a")
    assert last_kept(tmp_path).at and not last_kept(tmp_path).step


def test_under_torchrun_one_ranks_good_exit_does_not_erase_a_named_run(tmp_path):
    (tmp_path / "program.py").write_text(SAVER)
    command = "-m torch.distributed.run --standalone --nproc-per-node=2 --max-restarts=1 program.py"
    options = dict(cwd=tmp_path, env=os.environ | {"GRAYWIRE_RUN": "a"}, timeout=PATIENCE_S)
    done = subprocess.run([sys.executable, *command.split()], capture_output=True, **options)
    assert (done.returncode, done.stdout.count(b"started")) == (0, 2), done.stderr
    await_empty(tmp_path / "memory")


def test_under_torchrun_a_script_that_catches_its_error_keeps_its_named_run(tmp_path):
    (tmp_path / "program.py").write_text(SAVER.replace("OSError", "SystemExit"))
    command = "-m torch.distributed.run --standalone --nproc-per-node=2 program.py"
    options = dict(cwd=tmp_path, env=os.environ | {"GRAYWIRE_RUN": "a"}, timeout=PATIENCE_S)
    assert subprocess.run([sys.executable, *command.split()], **options).returncode == 1
    # A watcher that took that for a good end would have erased them by now.
    time.sleep(1)
    assert list(tmp_path.glob("memory/*/*/record-*"))


def on_two_hosts(folder, status, second=("-m", "torch.distributed.run")):
    """Runs a named run under two torchruns, of which the first one's rank exits with ``status``."""
    flags = f"--nnodes=2 --master-addr=127.0.0.1 --master-port={free_port()}"
    agents = []
    for at, torchrun in enumerate([("-m", "torch.distributed.run"), second]):
        (host := folder / str(at)).mkdir(exist_ok=True)
        ending = f"raise SystemExit({status * (at == 0)})"
        (host / "program.py").write_text(SAVER.partition("if os")[0] + ending)
        command = [sys.executable, *torchrun, *flags.split(), f"--node-rank={at}", "program.py"]
        options = dict(cwd=host, env=os.environ | {"GRAYWIRE_RUN": "a"}, stdout=subprocess.PIPE)
        agents.append(subprocess.Popen(command, **options))
    return b"".join(it.communicate(timeout=PATIENCE_S)[0] for it in agents)


def test_tb16_under_torchrun_a_host_erases_a_named_run_only_if_all_have_ended_well(tmp_path):
    hosts = tmp_path / "0", tmp_path / "1"
    assert b"started" in on_two_hosts(tmp_path, 1)
    # A watcher that took that for a good end would have erased them by now.
    time.sleep(1)
    assert all(list(it.glob("memory/*/*/record-*")) for it in hosts)
    assert b"started" not in on_two_hosts(tmp_path, 0)
    for it in hosts:
        await_empty(it / "memory")


def test_tf1_an_agent_that_is_slow_in_the_last_barrier_still_hears_of_a_good_end(tmp_path):
    assert b"started" in on_two_hosts(tmp_path, 0, second=("-c", SLOW_AGENT))
    for it in "01":
        await_empty(tmp_path / it / "memory")


def test_a_ranks_orphans_keep_nothing_in_memory(attempt, tmp_path):
    def fork_a_worker():
        def step(n):
            if n == 5 and not os.fork():
                os.close(write), os.read(read, 1), os._exit(0)
            if n == 6:
                raise KeyboardInterrupt

        with pytest.raises(KeyboardInterrupt):
            train(lambda: Run(step, {}), STEPS, every=4, memory=tmp_path)

    read, write = os.pipe()
    with open(read), open(write, "w"):
        attempt(fork_a_worker)
        assert list(tmp_path.glob("*/*/record-*"))
        attempt.launcher.kill()
        await_empty(tmp_path)


def test_under_torchrun_each_program_and_each_job_resumes_only_its_own(tmp_path):
    (tmp_path / "program.py").write_text(PROGRAM)
    wrapper = '[ $TORCHELASTIC_RESTART_COUNT = 1 ] || AMOUNT=10 "$@"; AMOUNT=20 "$@"; exit'
    flags = "--standalone --nproc-per-node=2 --max-restarts=1 --log-dir=/dev/null --no-python"
    command = [sys.executable, "-m", "torch.distributed.run", *flags.split(), "sh", "-c", wrapper]
    command += "sh", sys.executable, "program.py"
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr
    assert sorted((tmp_path / "results").read_text().split()) == ["20:6", "21:6"]
    await_empty(tmp_path / "memory")


def test_memory_that_build_leaves_unwritten_does_not_make_a_restart_another_call(attempt, tmp_path):
    def script():
        def build():
            sizes = [2**it for it in range(14)] * 8
            tensors = torch.nn.ParameterList(torch.empty(it) for it in sizes).requires_grad_(False)

            def start():
                for it in tensors:
                    it.zero_()
                return 0

            return Run(lambda n: seen.append(n), {"tensors": tensors}, start, [seen], lambda: 0)

        seen = []
        train(build, STEPS, every=2, memory=tmp_path)
        return seen[0]

    def on_a_used_heap():
        [torch.rand(2 ** (it % 14)) for it in range(3000)]
        return script()

    assert [attempt(on_a_used_heap) for _ in range(2)] == [0, 8]


def test_a_script_that_draws_its_seed_is_not_trained_twice(attempt, tmp_path):
    def script():
        torch.manual_seed(os.getpid())
        return counting(tmp_path, [])

    assert [attempt(script) for _ in range(2)] == [(STEPS, 0), (STEPS, 8)]


def test_a_clocks_reading_does_not_make_a_call_that_has_returned_another(attempt, tmp_path):
    assert [attempt(lambda: trial(tmp_path)) for _ in range(2)] == [(0, STEPS), (8, STEPS)]


def test_each_of_several_calls_that_are_alike_resumes_only_its_own(attempt, tmp_path):
    def ensemble(*ends):
        return list(map(lambda it: trial(tmp_path, fails=it), ends))

    attempt(partial(ensemble, None, KeyboardInterrupt))
    assert attempt(partial(ensemble, None, None)) == [(0, STEPS), (6, STEPS)]


def test_a_spares_own_values_do_not_disown_a_snapshot(attempt, tmp_path):
    def script(names):
        socket.gethostname = lambda: names[dist.get_rank()]
        return counting(tmp_path, [], flag=socket.gethostname())

    assert [attempt(partial(script, it)) for it in ("AB", "AC")] == [(STEPS, 0), (STEPS, 8)]


def test_a_later_trial_is_resumed_though_the_restart_skips_the_first(attempt, tmp_path):
    def sweep(ends):
        return [trial(tmp_path, rate, fails=ends[rate]) for rate in ends]

    attempt(partial(sweep, {1: None, 2: KeyboardInterrupt}))
    assert attempt(partial(sweep, {2: None})) == [(6, 2 * STEPS)]
