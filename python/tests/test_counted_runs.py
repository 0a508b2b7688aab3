"""A wrapper's n-th run meets only the others' n-th, and a job's own name overrides every guess."""

import os
import signal
import sys
import time

import pytest
from launchers import Site
from test_identity_names import known
from test_rendezvous import free_port
from test_uninvited import PATIENT, PROGRAM, RETRY, sweep_at_rank_0s_store

#: Each trial has its value from a file, so nothing but their order tells them apart.
TRIALS = "for it in 1 1000 1000000; do echo $it > value$R; $PYTHON script.py; done; true"
NAMED_TRIALS = TRIALS.replace("$PYTHON", "GRAYWIRE_ATTEMPT=$it $PYTHON")
VALUE = """
    import graywire, threading
    value = int(open(f"value{RANK}").read())
    """
#: Ways in which the first trial ends on rank 1 alone.
ENDS = {
    "an exit": "sys.exit(1)",
    "a timeout": 'os.environ["GRAYWIRE_JOIN_TIMEOUT"] = "1"',
    "a kill": "threading.Timer(1, os.kill, [os.getpid(), signal.SIGKILL]).start()",
}
OWN_INIT = PROGRAM.replace(
    'dist.init_process_group("graywire", ', "graywire.torch.init_process_group("
)


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path, "init") as site:
        yield site


@pytest.fixture
def backend(tmp_path):
    with Site(tmp_path, "backend") as site:
        yield site


@pytest.mark.parametrize("end", ENDS)
def test_a_trial_that_ends_on_one_rank_alone_is_not_summed_with_the_next(site, end):
    site.program(
        "script.py",
        f"""{VALUE}
    if (value, RANK) == (1, 1):
        {ENDS[end]}
    say(f"began-{{value}}-{{RANK}}"), RANK or wait("began-1000-1")
    job(value, value)
    """,
    )
    site.launch("srun", TRIALS, GRAYWIRE_JOIN_TIMEOUT=4)
    for said in site.hear("1-0", "1000-1", "1000-0", "1000000-1", "1000000-0"):
        assert not said.isdecimal(), said
    assert "GRAYWIRE_ATTEMPT" in site.hear("1000000-1")[0]


@pytest.mark.parametrize("shell", ["has the rank", "exports it", "runs a script for each trial"])
def test_nor_is_it_at_pytorchs_store_with_no_launcher(backend, shell):
    backend.program(
        "script.py",
        f"""{VALUE}
    import torch.distributed as dist, graywire.torch, graywire._rendezvous as meeting
    if (value, RANK) == (1, 1):
        meeting.Rendezvous._meet = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
    say(f"began-{{value}}-{{RANK}}"), RANK or wait("began-1000-1")
    job(value, value, store=dist.FileStore("store"), rank=RANK, world_size=2)
    """,
    )
    (backend.folder / "trial.sh").write_text("$PYTHON script.py; true")
    trials = TRIALS.replace(" 1000000", "")
    if shell == "runs a script for each trial":
        trials = trials.replace("$PYTHON script.py", "sh trial.sh")
    for rank in (0, 1):
        given = dict(RANK=rank) if shell == "has the rank" else {}
        backend.spawn("sh", "-c", f"export RANK={rank} R={rank}; {trials}", **given)
    for said in backend.hear("1-0", "1000-1", "1000-0"):
        assert "GRAYWIRE_ATTEMPT" in said, said


def test_a_sweep_goes_on_after_a_trial_that_has_failed_on_all_ranks(site):
    site.program("script.py", f"{VALUE}\n    value == 1 or job(value, value)")
    site.launch("srun", TRIALS)
    assert site.hear("1000-0", "1000-1", "1000000-0") == ["2000", "2000", "2000000"]


def test_wrappers_that_were_refused_do_not_come_into_step_by_a_second_slip(site):
    """Rank 0's first run is no trial, so rank 1's lost one would make the counts equal again."""
    site.program(
        "script.py",
        f"""{VALUE}
    (value, RANK) in [(0, 0), (1000, 1)] or job(value, value)
    """,
    )
    first = "[ $R = 0 ] && echo 0 > value0 && $PYTHON script.py"
    site.launch("srun", f"{first}; {TRIALS}", GRAYWIRE_JOIN_TIMEOUT=10)
    for said in site.hear("1-0", "1-1", "1000-0", "1000000-1"):
        assert "GRAYWIRE_ATTEMPT" in said, said


def test_tr1_a_trial_that_comes_as_the_last_ones_store_is_ending_goes_on_to_the_next(backend):
    """Rank 0's job waits no more by then, so only the lack of an offer shows that the store is old."""
    backend.program(
        "script.py",
        f"""{VALUE}
    import torch, torch.distributed as dist, graywire.torch, graywire._rendezvous as meeting
    if (value, RANK) == (1000, 1):
        meet = meeting.Rendezvous._meet
        meeting.Rendezvous._meet = lambda *it: (say("has come"), meet(*it))[1]
    graywire.torch.init_process_group()
    dist.all_reduce(tensor := torch.tensor(value)), say(f"{{value}}-{{RANK}}", int(tensor))
    RANK or wait("has come")
    """,
    )
    sweep_at_rank_0s_store(backend, TRIALS.replace(" 1000000", ""))
    assert backend.hear("1000-0", "1000-1") == ["2000", "2000"]


def test_kb1_but_one_whose_own_rank_0_is_killed_fails_with_it(backend):
    backend.program(
        "script.py",
        f"""{VALUE}
    import torch, torch.distributed as dist, graywire.torch, graywire._rendezvous as meeting
    if (value, RANK) == (1, 0):
        meeting.Rendezvous._start = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
    graywire.torch.init_process_group()
    dist.all_reduce(tensor := torch.tensor(value)), say(f"{{value}}-{{RANK}}", int(tensor))
    """,
    )
    sweep_at_rank_0s_store(backend, TRIALS.replace(" 1000000", ""))
    assert backend.hear("1000-0", "1000-1") == ["2000", "2000"]


def assert_only_the_first_is_lost(site):
    assert "will not come back" in site.hear("1-0")[0]
    assert site.hear("1000-0", "1000-1") == [str([2000] * 4)] * 2


def test_a_kill_costs_a_sweep_of_named_trials_only_that_trial(site):
    site.program("script.py", PROGRAM)
    site.launch("srun", NAMED_TRIALS, **PATIENT)
    assert_only_the_first_is_lost(site)


def test_tr9_so_it_does_at_rank_0s_store(backend):
    backend.program("script.py", OWN_INIT)
    sweep_at_rank_0s_store(backend, NAMED_TRIALS.replace(" 1000000", ""))
    assert_only_the_first_is_lost(backend)


def test_hr6_and_one_with_no_launcher_and_no_names(backend):
    backend.program("script.py", OWN_INIT)
    place = dict(WORLD_SIZE=2, MASTER_ADDR="127.0.0.1", MASTER_PORT=free_port(), **PATIENT)
    for rank in (0, 1):
        backend.spawn("sh", "-c", TRIALS.replace(" 1000000", ""), RANK=rank, R=rank, **place)
    assert_only_the_first_is_lost(backend)


def test_ur7_a_named_trial_of_pytorchs_needs_no_step_after_one_that_failed(backend):
    backend.program(
        "script.py",
        """
        import torch.distributed as dist
        os.environ["GRAYWIRE_ATTEMPT"] = "first"
        job("first", [1] * (1 + RANK)), dist.destroy_process_group()
        os.environ["GRAYWIRE_ATTEMPT"] = "second"
        job("second", 1)
        """,
    )
    backend.launch("srun", "exec $PYTHON script.py")
    assert all("StepFailed" in it for it in backend.hear("first-0", "first-1"))
    assert backend.hear("second-0", "second-1") == ["2", "2"]


@pytest.mark.parametrize("interface", ["init", "backend"])
def test_a_named_jobs_ranks_may_differ_in_all_that_is_inferred(tmp_path, interface):
    with Site(tmp_path, interface) as site:
        for rank in (0, 1):
            site.program(
                f"{rank}/{'ab'[rank]}.py", 'import graywire; sys.argv[2:] or job("sum", 1)'
            )
        task = "cd $R; [ $R = 0 ] && $PYTHON a.py $$ first; SEED=$R $PYTHON *.py $$; true"
        site.launch("srun", task, GRAYWIRE_ATTEMPT="one", GRAYWIRE_JOIN_TIMEOUT=20)
        assert site.hear("sum-0", "sum-1") == ["2", "2"]


def test_cf1_and_they_may_be_any_threads_of_several_processes(site):
    site.program(
        "script.py",
        """
        import graywire, numpy, threading
        both = threading.Barrier(2)
        def join(local):
            place = dict(RANK=str(2 * RANK + local), WORLD_SIZE="4", GRAYWIRE_ATTEMPT="one")
            both.wait(), job(local, 1, variables=place), both.wait()
        def first():
            join(0)
        def second():
            join(1)
        [threading.Thread(target=it).start() for it in (first, second)], wait("never")
        """,
    )
    site.launch("hand", "exec $PYTHON script.py", GRAYWIRE_JOIN_TIMEOUT=20)
    assert site.hear("0-0", "0-1", "1-0", "1-1") == ["4"] * 4


@pytest.mark.parametrize("first_job", ["", "job('first', 1)"], ids=["br11", "br14"])
def test_a_replacement_finds_its_job_though_it_comes_first_to_an_emptied_store(site, first_job):
    site.program(
        "script.py",
        f"""
        import graywire
        if is_again := was_said(f"began-{{RANK}}"):
            wait("emptied"), say("has come")
        else:
            time.sleep(RANK); {first_job}
        comm = graywire.init()
        if not is_again:
            comm.barrier(), say(f"began-{{RANK}}", os.getpid()), wait("emptied")
            RANK and os._exit(1)
        comm.resync(1), say(f"end-{{RANK}}", comm.is_replacement)
        """,
    )
    address = f"127.0.0.1:{free_port()}"

    def serve(log):
        return site.spawn(
            sys.executable, "-m", "graywire", "store", "--listen", address, "--log", log
        )

    store, run = serve("old"), "$PYTHON script.py --rank $R"
    site.launch("srun", f"{run} || {run}", GRAYWIRE_STORE=address, GRAYWIRE_ATTEMPT="one")
    survivor = int(site.hear("began-0", "began-1")[0])
    os.kill(survivor, signal.SIGSTOP)
    os.killpg(store.pid, signal.SIGKILL), store.wait()
    serve("empty"), site.say("emptied"), site.hear("has come")
    time.sleep(2)
    os.kill(survivor, signal.SIGCONT)
    assert site.hear("end-0", "end-1") == ["False", "True"]


@known("TR12: PyTorch's store has ended with rank 0, and the survivors do not look for another")
def test_known_issue_a_retry_replaces_the_rank_0_that_served_pytorchs_store(backend):
    program = OWN_INIT.replace("if RANK and not", "if not RANK and not")
    backend.program("script.py", program.replace("halfway-0", "halfway-1").replace("=600", "=10"))
    own = f"unset TORCHELASTIC_USE_AGENT_STORE; export MASTER_PORT={free_port()}"
    backend.launch("srun", f"{own}; {RETRY}", GRAYWIRE_ATTEMPT="one", GRAYWIRE_JOIN_TIMEOUT=10)
    assert backend.hear("1-1") == ["[2, 2, 2, 2]"]
