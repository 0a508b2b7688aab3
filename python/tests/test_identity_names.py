"""The names that a user gives to a start, and the jobs that nothing tells apart."""

import os
import secrets
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import torch.distributed as dist
from launchers import Site

import graywire
from graywire._rendezvous import Rendezvous, Scope


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path, "init") as site:
        yield site


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def meet(*variables, seconds, name=None):
    store, timeout, scope = dist.HashStore(), timedelta(seconds=seconds), Scope("", True)
    launch = {"GRAYWIRE_LAUNCH": secrets.token_hex(8) if name is None else name}
    with ThreadPoolExecutor() as pool:
        ranks = [
            pool.submit(Rendezvous, store, rank, 2, timeout, scope, launch | it)
            for rank, it in enumerate(variables)
        ]
    return [it.exception() for it in ranks]


def step(number, rank):
    place = dict(JOB_ID=7, STEP_ID=number, PROCID=rank, NTASKS=2)
    return {f"SLURM_{name}": str(it) for name, it in place.items()}


def test_two_attempts_do_not_meet_at_pytorchs_store():
    assert meet(*[{"GRAYWIRE_ATTEMPT": it} for it in "22"], seconds=60) == [None, None]
    for error in meet(*[{"GRAYWIRE_ATTEMPT": it} for it in "21"], seconds=1):
        assert isinstance(error, graywire.TimedOut)


def test_nor_do_two_steps_that_were_given_one_launch():
    assert meet(step(0, 0), step(0, 1), seconds=60) == [None, None]
    assert all("of another" in str(it) for it in meet(step(0, 0), step(1, 1), seconds=60))


def test_but_one_group_may_have_a_step_for_each_node():
    alone = {"SLURM_NTASKS": "1"}
    assert meet(step(0, 0) | alone, step(1, 0) | alone, seconds=60) == [None, None]
    errors = meet(
        step(0, 0) | alone, step(0, 0) | alone | {"SLURM_JOB_ID": "8"}, seconds=60, name=""
    )
    assert all("of another" in str(it) for it in errors)


def test_a_rank_that_has_given_up_lets_no_other_of_its_step_into_a_running_job(site):
    site.program(
        "script.py",
        """
        import graywire
        if sys.argv[1] == "1":
            comm = graywire.init()
            comm.barrier(), say(f"began-{RANK}"), wait("second-0")
            while RANK == 0:
                comm.resync(0)
            signal.pause()
        job("second", 1000, variables={"GRAYWIRE_JOIN_TIMEOUT": "3"})
        """,
    )

    def start(number, rank):
        command = site.variables["PYTHON"], "script.py", str(number)
        site.spawn(*command, TASKS=2, GRAYWIRE_LAUNCH="one", **step(number, rank))

    start(1, 0), start(1, 1), site.hear("began-0", "began-1")
    for rank in (0, 1):
        start(2, rank)
        assert "of another" in site.hear(f"second-{rank}")[0]


@pytest.mark.parametrize(
    "task",
    [
        "$PYTHON script.py --rank $R; true",
        "[ $R = 1 ] && exec $PYTHON script.py; $PYTHON script.py | cat",
    ],
)
def test_the_backend_at_a_given_store_excuses_what_init_does(site, task):
    site.program(
        "script.py",
        'import graywire.torch; graywire.torch.init_process_group(), say(f"met-{RANK}")',
    )
    site.launch("srun", task, GRAYWIRE_STORE=site.serve_store())
    assert site.hear("met-0", "met-1") == ["", ""]


def test_a_step_waits_for_its_own_rank_though_another_has_its_launch(site):
    site.program("script.py", 'say(f"{sys.argv[1]}-has-come"), job(sys.argv[1], int(sys.argv[1]))')

    def start(value, rank, before=":"):
        line = f"{before}; exec $PYTHON script.py {value}"
        site.spawn("sh", "-c", line, TASKS=2, GRAYWIRE_LAUNCH="one", **step(value, rank))

    start(1, 0), start(1000, 1)
    site.hear("1-has-come", "1000-has-come")
    start(1, 1, "sleep 2")
    assert site.hear("1-0") != ["1001"]


@pytest.mark.parametrize("launcher", ["srun", "hand"])
def test_a_rank_that_leaves_a_trial_does_not_come_back_to_it_with_the_next(site, launcher):
    site.program(
        "script.py",
        """
        import graywire, numpy
        with graywire.init() as comm:
            comm.barrier(), say(f"began-{RANK}"), wait("began-0")
            if RANK == 0:
                wait("left"), comm.resync(1)
        say("left")
        job("next", 1000, variables={"GRAYWIRE_JOIN_TIMEOUT": "5"})
        """,
    )
    site.launch(launcher, "exec $PYTHON script.py")
    assert "GRAYWIRE_ATTEMPT" in site.hear("next-1")[0]


@pytest.mark.parametrize("late", [0, 1])
def test_one_command_is_one_job_though_only_some_ranks_are_wrapped(site, late):
    site.program("script.py", f'time.sleep(RANK == {late}), job("sum", 1)')
    site.launch("srun", "[ $R = 0 ] && exec $PYTHON script.py; $PYTHON script.py | cat")
    assert site.hear("sum-0", "sum-1") == ["2", "2"]


def test_a_directory_counts_though_the_wrapper_is_no_shell(site):
    site.program(
        "script.py",
        """
        value = int(os.path.basename(os.getcwd()))
        time.sleep(value == 1000**RANK), job(value, value)
        """,
    )
    site.program(
        "sweep.py",
        """
        import subprocess
        command = [sys.executable, os.path.abspath("script.py")]
        [os.makedirs(it, exist_ok=True) for it in ("1", "1000")]
        [it.wait() for it in [subprocess.Popen(command, cwd=it) for it in ("1", "1000")]]
        """,
    )
    site.launch("srun", "exec $PYTHON sweep.py")
    assert site.hear("1-0", "1-1", "1000-0", "1000-1") == ["2", "2", "2000", "2000"]


@pytest.mark.skipif(
    subprocess.call("setpriv --reuid=65534 true", shell=True) != 0, reason="needs root"
)
def test_another_user_who_takes_and_drops_a_keyless_stores_name_keeps_no_ranks_apart(site):
    site.program(
        "script.py",
        """
        # NumPy's import writes the environment, which fails another thread's `subprocess`.
        import graywire, numpy, socket, subprocess
        def doors():
            own = subprocess.getoutput(f"ls -l /proc/{os.getpid()}/fd")
            lines = [it.split() for it in open("/proc/net/unix", errors="replace") if " @gw-store/" in it]
            return [it[7] for it in lines if f"[{it[6]}]" in own]
        if sys.argv[1] == "squats":
            os.setuid(65534)
            with socket.socket(socket.AF_UNIX) as door:
                while True:
                    try:
                        door.bind(sys.argv[2].replace("@", chr(0)))
                        break
                    except OSError:
                        time.sleep(0.02)
                door.listen()
                os.kill(os.getpid(), signal.SIGSTOP)
        import threading
        (rank := threading.Thread(target=job, args=(sys.argv[1], 1))).start()
        while RANK == 0 and not (found := doors()):
            time.sleep(0.02)
        RANK or say(f"door-{sys.argv[1]}", found[0])
        rank.join()
        """,
    )

    def start(rank, *words):
        place = dict(RANK=rank, WORLD_SIZE=2, GRAYWIRE_LAUNCH=site.variables["GRAYWIRE_KEY"])
        return site.spawn(site.variables["PYTHON"], "script.py", *words, GRAYWIRE_KEY="", **place)

    scout = start(0, "scout")
    (name,) = site.hear("door-scout")
    scout.kill()
    squatter = start(0, "squats", name)
    assert os.waitid(os.P_PID, squatter.pid, os.WSTOPPED | os.WEXITED).si_code == os.CLD_STOPPED
    start(0, "sum")
    assert site.hear("door-sum") != [name]
    squatter.kill(), squatter.wait()
    start(1, "sum")
    assert site.hear("sum-0", "sum-1") == ["2", "2"]


def test_a_rank_that_skips_a_trial_after_a_timeout_does_not_meet_a_late_one(site):
    site.program(
        "script.py",
        """
        wait("first-0") if RANK else job("first", 1, variables={"GRAYWIRE_JOIN_TIMEOUT": "1"})
        job("first", 1) if RANK else job("second", 1000)
        RANK and job("second", 1000)
        """,
    )
    site.launch("srun", "exec $PYTHON script.py")
    assert "too late" in site.hear("first-1")[0]
    assert site.hear("second-0", "second-1") == ["2000", "2000"]
