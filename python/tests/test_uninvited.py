"""A new process joins old ones only if the user, or a launcher that restarts ranks, says so."""

import pytest
from launchers import NAMING, Site
from test_launches import needs_mpirun
from test_rendezvous import free_port

#: Each process has a value from a file. With 1, rank 1 is killed after its second step.
PROGRAM = """
    import graywire, numpy
    value, sums, step = int(open(f"value{RANK}").read()), [], 0
    if os.environ["INTERFACE"] == "init":
        comm = graywire.init()
        resync, must_resync = comm.resync, lambda: comm.failure or comm.must_resync
        def add():
            comm.all_reduce(array := numpy.array([value]))
            return int(array[0])
    else:
        import torch, torch.distributed as dist, graywire.torch
        dist.init_process_group("graywire", timeout=datetime.timedelta(seconds=600))
        resync, must_resync = graywire.torch.recover, graywire.torch.has_failed
        def add():
            dist.all_reduce(tensor := torch.tensor(value))
            return int(tensor)
    while step < 4:
        try:
            must_resync() and resync(step)
            sums.append(add())
            step += 1
        except graywire.StepMismatch as error:
            step = error.highest
        except (graywire.StepFailed, graywire.Fenced, graywire.ResyncNeeded):
            pass
        except graywire.GraywireError as error:
            sys.exit(say(f"{value}-{RANK}", f"{sums} {error!r}"))
        if step == 2 and value < 1000:
            say(f"halfway-{RANK}"), wait("halfway-0")
            if RANK and not was_said(f"killed-{value}"):
                say(f"killed-{value}"), os.kill(os.getpid(), signal.SIGKILL)
    say(f"{value}-{RANK}", sums)
"""
SWEEP = "for it in 1 1000; do echo $it > value$R; $PYTHON script.py; done; true"
RETRY = "echo 1 > value$R; $PYTHON script.py || $PYTHON script.py"
#: Nobody may have to wait for this to run out.
PATIENT = dict(GRAYWIRE_JOIN_TIMEOUT=600)


@pytest.fixture(params=["init", "backend"])
def site(request, tmp_path):
    with Site(tmp_path, request.param) as site:
        site.program("script.py", PROGRAM)
        yield site


def assert_apart(site):
    (first,) = site.hear("1-0")
    assert first.startswith("[2, 2] TimedOut") and "GRAYWIRE_ATTEMPT" in first, first
    assert site.hear("1000-0", "1000-1") == [str([2000] * 4)] * 2


@pytest.mark.parametrize("launcher", NAMING)
def test_a_wrappers_next_trial_does_not_take_a_killed_ranks_place(site, launcher):
    site.launch(launcher, SWEEP, **PATIENT)
    assert_apart(site)


def test_nor_does_it_at_a_store_that_outlives_both(site):
    site.launch("srun", SWEEP, GRAYWIRE_STORE=site.serve_store(), **PATIENT)
    assert_apart(site)


def sweep_at_rank_0s_store(site, sweep):
    own = f"unset TORCHELASTIC_USE_AGENT_STORE; export MASTER_PORT={free_port()}"
    site.launch("srun", f"{own}; {sweep}", **PATIENT)


def test_bk1_the_next_trial_outlives_a_store_that_ends_with_rank_0(tmp_path):
    with Site(tmp_path, "backend") as site:
        inits = 'dist.init_process_group("graywire", ', "graywire.torch.init_process_group("
        site.program("script.py", PROGRAM.replace(*inits))
        sweep_at_rank_0s_store(site, SWEEP)
        assert_apart(site)


def test_bk1_with_pytorchs_own_init_it_fails_on_all_ranks_and_the_third_runs(tmp_path):
    with Site(tmp_path, "backend") as site:
        site.program("script.py", PROGRAM)
        sweep_at_rank_0s_store(site, SWEEP.replace("1000", "1000 1000000"))
        assert site.hear("1000000-1") == [str([2000000] * 4)]


def test_nor_under_graywires_launcher(site):
    launcher = ["-m", "graywire.run", "--standalone", "--nproc-per-node=2", "--no-python"]
    site.spawn(site.variables["PYTHON"], *launcher, "sh", "-c", f"R=$RANK; {SWEEP}", **PATIENT)
    assert_apart(site)


@pytest.mark.parametrize("launcher", ["srun", pytest.param("mpirun", marks=needs_mpirun)])
@pytest.mark.parametrize("word", ["GRAYWIRE_ATTEMPT", "GRAYWIRE_LAUNCH"])
def test_on_the_users_word_it_does(site, launcher, word):
    site.launch(launcher, RETRY, **{word: "one"})
    assert site.hear("1-0", "1-1") == ["[2, 2, 2, 2]", "[2, 2]"]


def test_so_does_a_worker_that_torchrun_has_restarted_but_not_the_next_trial_after_it(site):
    """The restarted worker has the value 5, and is killed after one step."""
    site.program("script.py", PROGRAM.replace("step == 2 and", "step == 2 + (value == 5) and"))
    run = "echo $it > value$R; $PYTHON script.py"
    first = f"it=1; {run} || exit 1"
    task = f"if [ $TORCHELASTIC_RESTART_COUNT = 0 ]; then {first}; else it=5; {run}; fi"
    site.launch("static", f"{task}; it=1000; {run}", "--max-restarts=1", **PATIENT)
    (said,) = site.hear("1-0")
    assert said.startswith("[2, 2, 6] TimedOut"), said
    assert site.hear("1000-0", "1000-1") == [str([2000] * 4)] * 2


@pytest.mark.parametrize("word", [{}, {"GRAYWIRE_ATTEMPT": "one"}], ids=["alone", "with a word"])
def test_a_survivor_that_starts_again_meets_a_new_process_only_on_that_word(tmp_path, word):
    with Site(tmp_path, "init") as site:
        site.program(
            "script.py",
            """
            import graywire
            if not was_said(f"began-{RANK}"):
                with graywire.init() as comm:
                    comm.barrier(), say(f"began-{RANK}"), wait("began-0")
                    RANK and os._exit(1)
                    try:
                        comm.barrier()
                    except graywire.StepFailed:
                        pass
                say("left")
            wait("left")
            try:
                patience = os.environ.get("GRAYWIRE_ATTEMPT") and "60" or "3"
                graywire.init(variables={"GRAYWIRE_JOIN_TIMEOUT": patience}).resync(0)
                say(RANK, "met")
            except graywire.GraywireError as error:
                say(RANK, repr(error))
            """,
        )
        site.launch("srun", "$PYTHON script.py || $PYTHON script.py", **word)
        said = site.hear("0", "1")
        assert said == ["met"] * 2 if word else "met" not in said, said
