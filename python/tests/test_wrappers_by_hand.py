"""With no launcher, a rank's runs are counted whatever stands between its loop and its script."""

import pytest
from launchers import Site
from test_identity_names import known

#: Rank 1 loses its first trial once that has been counted. Rank 0's waits for rank 1's second.
SLIPS = """
    import torch.distributed as dist, graywire.torch, graywire._rendezvous as meeting
    value = int(os.environ["VALUE"])
    if (value, RANK) == (1, 1):
        wait("began-1-0")
        meeting.Rendezvous._meet = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
    say(f"began-{value}-{RANK}"), RANK or wait("began-1000-1")
    job(value, value, store=dist.FileStore("store"), rank=RANK, world_size=2)
    """
#: The first trial fails on rank 0 after it has been counted, and rank 1 never comes to it.
AFRESH = """
    import multiprocessing, subprocess
    def main(rank, value):
        import torch.distributed as dist, graywire.torch, graywire._rendezvous as meeting
        if value == 1:
            meeting.Rendezvous._meet = lambda *_: sys.exit(1)
        if (value, rank) != (1, 1):
            store = dist.FileStore("store")
            job(f"{value}-{rank}", value, store=store, rank=rank, world_size=2)
    if __name__ == "__main__":
        value, how = int(sys.argv[1]), sys.argv[2]
        if how == "subprocess":
            subprocess.Popen([sys.executable, os.path.abspath("script.py"), str(value), "1"])
        elif not how.isdecimal():
            multiprocessing.get_context(how).Process(target=main, args=(1, value)).start()
        main(int(how == "1"), value)
    """
EACH = "sh sweep.sh 0 & sh sweep.sh 1 & wait"
LOOP = "for it in 1 1000; do VALUE=$it {}; done; true"


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path, "backend") as site:
        yield site


def start(site, program, **scripts):
    """Runs all.sh. No process begins with a RANK, and the script makes its own from its first argument."""
    site.program("script.py", program)
    rank = "sys.argv[1]" if program == SLIPS else '"0"'
    script = site.folder / "script.py"
    script.write_text(f'import os, sys; os.environ["RANK"] = {rank}\n{script.read_text()}')
    for name, text in scripts.items():
        (site.folder / f"{name}.sh").write_text(text)
    site.spawn("sh", "all.sh")


def assert_refused(site):
    for said in site.hear("1-0", "1000-1"):
        assert "out of step" in said, said


@pytest.mark.parametrize(
    "run", ["timeout 600 $PYTHON script.py $1", "sh trial.sh $1", "timeout 600 sh trial.sh $1"]
)
def test_fa6_a_rank_whose_own_loop_has_lost_a_trial_is_refused(site, run):
    start(site, SLIPS, all=EACH, sweep=LOOP.format(run), trial="$PYTHON script.py $1; true")
    assert_refused(site)


def test_so_is_one_whose_loop_is_in_the_script_that_started_the_other(site):
    start(site, SLIPS, all="VALUE=1 $PYTHON script.py 0 & " + LOOP.format("$PYTHON script.py 1"))
    assert_refused(site)


@pytest.mark.parametrize("shell", ["bash <{}", "cat {} | sh", "bash -s <{}"])
def test_so_is_one_whose_loop_comes_on_a_shells_input(site, shell):
    sweeps = {f"sweep{it}": LOOP.format(f"timeout 600 $PYTHON script.py {it}") for it in (0, 1)}
    each = " & ".join(shell.format(f"{it}.sh") for it in sweeps)
    start(site, SLIPS, all=f"{each} & wait", **sweeps)
    assert_refused(site)


OWN_SESSION = known("FA6: a loop that gives each run a new session looks like a server")


@pytest.mark.parametrize(
    "run",
    [
        "subprocess.call([sys.executable, 'script.py', sys.argv[1]])",
        "os.system(f'timeout 600 $PYTHON script.py {sys.argv[1]}; true')",
        "subprocess.call(['timeout', '600', 'sh', 'trial.sh', sys.argv[1]])",
        pytest.param(
            "subprocess.call([sys.executable, 'script.py', sys.argv[1]], start_new_session=True)",
            marks=OWN_SESSION,
        ),
    ],
    ids=["call", "system", "exec", "known issue in new sessions"],
)
def test_so_is_one_whose_loop_is_another_program(site, run):
    (site.folder / "sweep.py").write_text(
        f"import os, subprocess, sys\nfor os.environ['VALUE'] in '1', '1000':\n    {run}\n"
    )
    sweep, trial = "$PYTHON sweep.py $1; true", "exec $PYTHON script.py $1"
    start(site, SLIPS, all=EACH, sweep=sweep, trial=trial)
    assert_refused(site)


def sweep_afresh(site, trial):
    """An outer script, which lasts too, must make no difference."""
    sweep = f"for it in 1 1000; do {trial}; done; true"
    start(site, AFRESH, all="sh sweep.sh; true", sweep=sweep)
    assert site.hear("1000-0-0", "1000-1-0") == ["2000", "2000"]


@pytest.mark.parametrize("how", ["subprocess", "fork", "spawn"])
def test_fa5_a_failed_start_costs_only_its_trial_if_rank_0_starts_the_others(site, how):
    sweep_afresh(site, f"$PYTHON script.py $it {how}")


def test_or_if_the_script_starts_them_all(site):
    sweep_afresh(site, "$PYTHON script.py $it 0 & timeout 600 $PYTHON script.py $it 1; wait")


FROM_AFAR = known("FA5: a rank that is started from afar looks like a loop's first run")


@pytest.mark.parametrize(
    "is_server", [False, pytest.param(True, marks=FROM_AFAR)], ids=["helper", "known issue"]
)
def test_or_if_it_starts_one_through_another_program(site, is_server):
    (site.folder / "afar.py").write_text(
        "import subprocess, sys\n"
        f"subprocess.call([sys.executable, 'script.py', *sys.argv[1:]], start_new_session={is_server})"
    )
    sweep_afresh(site, "$PYTHON script.py $it 0 & $PYTHON afar.py $it 1; wait")
