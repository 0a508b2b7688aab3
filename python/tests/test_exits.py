"""However a program ends, its job is left in good order, and only after the program's own work."""

import contextlib
import os
import signal
import subprocess
import sys
import textwrap

import pytest
from conftest import PATIENCE_S
from launchers import Site
from test_identity_names import known

HEAD = """
import atexit, multiprocessing, os, threading, time, torch, torch.distributed as dist
import graywire.torch

rank, one = int(os.environ["RANK"]), torch.ones(1)
torch.set_num_threads(1)
"""


@pytest.fixture
def run(job, tmp_path):
    """Runs a program as each rank, and gives what they print."""

    def run(program, size=2, status=0):
        job.size = size
        (script := tmp_path / "program.py").write_text(HEAD + textwrap.dedent(program))
        options = dict(capture_output=True, text=True, timeout=PATIENCE_S / 2)
        ranks = job.run(lambda: subprocess.run([sys.executable, script], **options))
        assert [it.returncode for it in ranks] == [status] * size, [it.stderr for it in ranks]
        return [it.stdout.strip() for it in ranks]

    return run


def test_a_handler_from_before_the_start_can_use_the_job(run):
    program = """
        atexit.register(lambda: (dist.all_reduce(one), print(one.item())))
        graywire.torch.init_process_group()
    """
    assert run(program) == ["2.0"] * 2


@pytest.mark.parametrize("ending", ["dist.destroy_process_group(); os._exit(0)", "pass"])
def test_a_running_callback_is_waited_for(run, ending):
    program = f"""
        def save(_):
            until, matrix = time.monotonic() + 3, torch.ones(200, 200)
            while time.monotonic() < until:
                matrix @ matrix
            print("saved", flush=True)

        graywire.torch.init_process_group()
        if rank == 0:
            dist.all_reduce(torch.ones(4), async_op=True).get_future().then(save)
            dist.send(one, 1)
        else:
            dist.recv(one, 0)
            dist.all_reduce(torch.ones(4))
        {ending}
    """
    assert run(program) == ["saved", ""]


def test_after_an_exception_its_call_runs_with_no_peers_step(run):
    program = """
        atexit.register(lambda: rank or dist.all_reduce(1000 * one))
        graywire.torch.init_process_group()
        dist.barrier()
        assert rank == 1
        dist.all_reduce(one)
        print(one.item())
    """
    assert run(program, status=1) == [""] * 2


@pytest.mark.parametrize("ending", ["raise OSError", "raise SystemExit(1)"])
def test_a_callback_that_waits_for_the_program_does_not_hold_its_exit(run, ending):
    program = f"""
        graywire.torch.init_process_group()
        dist.irecv(one, 1 - rank).get_future().then(lambda _: threading.Event().wait())
        dist.barrier()
        {ending}
    """
    assert run(program, status=1) == [""] * 2


@pytest.mark.parametrize("method", ["fork", "forkserver"])
def test_a_forked_rank_that_returns_has_not_crashed(run, method):
    """Rank 1's part is done by a thread that outlives its function."""
    program = f"""
        def pass_on():
            dist.recv(pid := torch.zeros(1, dtype=torch.int64), 0)
            while os.path.exists(f"/proc/{{pid.item()}}"):
                time.sleep(0.01)
            time.sleep(1)
            dist.send(7 * one, 2)

        def main():
            graywire.torch.init_process_group()
            dist.barrier()
            if rank == 0:
                dist.send(torch.tensor([os.getpid()]), 1)
            elif rank == 1:
                threading.Thread(target=pass_on).start()
            else:
                dist.recv(one, 1)
                print(one.item())

        if __name__ == "__main__":
            (child := multiprocessing.get_context("{method}").Process(target=main)).start()
            child.join()
    """
    assert run(program, size=3) == ["", "", "7.0"]


@pytest.mark.parametrize("method", ["fork", "forkserver", "spawn"])
def test_a_child_that_raises_does_not_wait_for_its_open_call(run, method):
    program = f"""
        def main():
            graywire.torch.init_process_group()
            dist.barrier()
            if rank == 0:
                dist.all_reduce(one, async_op=True)
                raise OSError
            dist.recv(torch.ones(1), 0)

        if __name__ == "__main__":
            os.environ["GRAYWIRE_DEADLINE"] = "600"
            (child := multiprocessing.get_context("{method}").Process(target=main)).start()
            child.join()
            print(child.exitcode)
    """
    assert run(program) == ["1"] * 2


def test_a_rank_that_a_pools_thread_has_forked_leaves_too(run):
    program = """
        from concurrent.futures import ThreadPoolExecutor

        def main():
            graywire.init()._resources.callback(print, "left", flush=True)

        def start():
            (child := multiprocessing.get_context("fork").Process(target=main)).start()
            child.join()

        ThreadPoolExecutor().submit(start).result()
    """
    assert run(program) == ["left"] * 2


def test_an_endless_chain_of_callbacks_ends_with_the_job(run):
    program = """
        def start(_=None):
            time.sleep(0.01)
            dist.irecv(one, 1 - rank).get_future().then(start)

        graywire.torch.init_process_group()
        dist.irecv(one, 1 - rank).get_future().then(start)
        dist.barrier()
    """
    assert run(program) == [""] * 2


def test_so_does_one_that_was_forked_beside_an_error_and_has_chosen_another_start_method(run):
    program = """
        def main():
            multiprocessing.set_start_method("spawn", force=True)
            graywire.torch.init_process_group()
            time.sleep(0.5 * rank)
            work = dist.broadcast(value := 7 * one * (1 - rank), 0, async_op=True)
            if rank:
                print(work.wait(), value.item())

        try:
            raise OSError
        except OSError:
            (child := multiprocessing.get_context("fork").Process(target=main)).start()
            child.join()
    """
    assert run(program) == ["", "True 7.0"]


@pytest.mark.parametrize("sends", [0, 20], ids=["idle", "with sends that wait for room"])
def test_a_rank_that_dies_of_an_exception_is_named_at_once(run, sends):
    program = f"""
        import numpy
        comm, block = graywire.init(deadline=40), numpy.ones(2_000_000)
        for _ in range({sends} * (rank == 1)):
            comm.start.send(block, 0)
        comm.barrier()
        if rank != 1:
            began = time.monotonic()
            try:
                comm.receive(block, tag=1)
            except graywire.StepFailed as error:
                print("rank 1" in str(error), time.monotonic() - began < 30)
        raise KeyError(time.sleep({sends} / 10))
    """
    assert run(program, size=3, status=1) == ["True True", "", "True True"]


def test_so_is_one_whose_sends_wait_in_a_subgroup(run):
    program = """
        import numpy
        comm, block = graywire.init(deadline=40), numpy.ones(2_000_000)
        pair = rank < 2 and comm.subgroup("pair", [0, 1])
        comm.barrier()
        if rank == 1:
            [pair.start.send(block, 0) for _ in range(20)]
        else:
            try:
                comm.start.within(30).receive(block).wait()
            except graywire.GraywireError as error:
                print(type(error).__name__)
        raise KeyError
    """
    assert run(program, size=3, status=1) == ["StepFailed", "", "StepFailed"]


def test_what_it_had_sent_is_still_received_though_it_had_a_receive_open(run):
    program = """
        import numpy
        os.environ |= {"GRAYWIRE_SERVER": str(rank), "LOCAL_RANK": "0"}
        comm, result = graywire.init(deadline=40), numpy.zeros(8 << 20)
        if rank == 1:
            comm.start.receive(numpy.zeros(1), 0, tag=7), comm.barrier(), comm.send(result + 1, 0)
        else:
            received = comm.start.receive(result, 1)
            comm.barrier(), received.wait(), print(result[-1])
        raise KeyError
    """
    assert run(program, status=1) == ["1.0", ""]


def test_an_exception_that_a_test_runner_has_caught_is_no_crash(run):
    program = """
        import sys
        def test():
            try:
                raise KeyError
            except KeyError as error:
                sys.last_value, sys.last_traceback = error, error.__traceback__

        comm = graywire.init()
        comm.barrier(), test()
        while rank and 0 not in comm.status()["exited"]:
            time.sleep(0.01)
        if rank:
            sent = comm.start.send(b"7", 3 - rank)
            comm.receive(got := bytearray(1), 3 - rank), sent.wait(), print(got.decode())
    """
    assert run(program, size=3) == ["", "7", "7"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SE3: the rest of RD4")
def test_known_issue_a_rank_that_raises_in_a_with_block_is_named_too(run):
    program = """
        import numpy
        comm, block = graywire.init(deadline=5), numpy.ones(2_000_000)
        comm.start.within(60).barrier().wait()
        if rank == 1:
            with comm: raise KeyError
        try:
            comm.start.within(2 + rank).receive(block).wait()
        except graywire.GraywireError as error:
            print(type(error).__name__)
        raise KeyError
    """
    assert run(program, size=3, status=1)[0] == "StepFailed"


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path, "init") as site:
        yield site


def launch_on_servers(site, size):
    task = "GRAYWIRE_SERVER=$R exec $PYTHON script.py"
    return site.launch("hand", task, size=size, GRAYWIRE_DEADLINE=600)


def pause(process):
    """Returns only once all of its threads have stopped."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


@known("RD3: its exit flushes the sends that have returned")
def test_known_issue_a_rank_that_has_raised_does_not_stay_for_a_paused_receiver(site):
    site.program(
        "script.py",
        """
        import graywire
        comm = graywire.init()
        comm.barrier(), say(f"joined-{RANK}"), wait("never" if RANK else "paused")
        comm.send(b"7", 1), say("sent")
        raise KeyError
        """,
    )
    sender, receiver = launch_on_servers(site, 2)
    site.hear("joined-0", "joined-1")
    pause(receiver), site.say("paused"), site.hear("sent")
    with contextlib.suppress(subprocess.TimeoutExpired):
        sender.wait(3)
    assert sender.returncode == 1


def test_what_it_had_sent_is_still_received_though_it_had_a_send_open(site):
    """The two ends never run together until any failure has come, so the message cannot win."""
    site.program(
        "script.py",
        """
        import graywire, numpy
        comm, block = graywire.init(), numpy.zeros(8 << 20)
        received = RANK == 2 and comm.start.receive(block, 1)
        comm.barrier(), say(f"joined-{RANK}")
        if RANK == 1:
            wait("paused"), comm.send(block + 1, 2)
            [comm.start.send(block, 2, tag=1) for _ in range(6)], say("sent")
            raise KeyError
        if RANK == 0:
            wait("sent"), say("watched", comm.start.barrier().done(2)), wait("never")
        wait("resumed"), received.done(1), say("waited")
        def outcome(wait):
            try:
                return wait() or block[-1]
            except graywire.GraywireError as error:
                return repr(error)
        say("received", outcome(received.wait))
        say("rest", outcome(lambda: [comm.receive(block, 1, tag=1) for _ in range(7)]))
        """,
    )
    _, sender, receiver = launch_on_servers(site, 3)
    site.hear("joined-0", "joined-1", "joined-2")
    pause(receiver), site.say("paused"), site.hear("watched")
    pause(sender), receiver.send_signal(signal.SIGCONT), site.say("resumed"), site.hear("waited")
    sender.send_signal(signal.SIGCONT)
    assert site.hear("watched", "received") == ["False", "1.0"]
    (error,) = site.hear("rest")
    assert "StepFailed" in error and "rank 1" in error
