"""The jobs that one process makes in turn, and the starts that fail between them."""

import pytest
from launchers import Site
from test_identity_names import known

KEYS = pytest.mark.parametrize("key", [{}, {"GRAYWIRE_KEY": ""}], ids=["a key", "no key"])


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path, "init") as site:
        yield site


@pytest.mark.parametrize(
    ("launcher", "late"), [("srun", 0), ("srun", 1), ("static", 0), ("static", 1)]
)
def test_a_start_that_has_timed_out_fails_on_the_late_rank_too(site, launcher, late):
    site.program(
        "script.py",
        f"""
        RANK == {late} and wait("1-{1 - late}")
        for value in (1, 1000):
            seconds = "2" if value == 1 and RANK != {late} else "60"
            job(value, value, variables={{"GRAYWIRE_JOIN_TIMEOUT": seconds}})
        """,
    )
    site.launch(launcher, "[ $R = 0 ] && how='-m cProfile -o profile'; exec $PYTHON $how script.py")
    assert all("TimedOut" in it and "too late" in it for it in site.hear(f"1-{late}"))
    assert site.hear("1000-0", "1000-1") == ["2000", "2000"]


@KEYS
@pytest.mark.parametrize("launcher", ["srun", "static"])
def test_and_on_one_that_calls_from_a_line_of_its_own(site, launcher, key):
    site.program(
        "script.py",
        """
        RANK and wait("1-0")
        for value in (1, 1000):
            if RANK:
                job(value, value)
            else:
                job(value, value, variables={"GRAYWIRE_JOIN_TIMEOUT": "1" if value == 1 else "60"})
        """,
    )
    site.launch(launcher, "exec $PYTHON script.py", **key)
    assert "too late" in site.hear("1-1")[0]
    assert site.hear("1000-0", "1000-1") == ["2000", "2000"]


def test_and_on_one_that_has_waited_all_along_and_none_is_then_a_replacement(site):
    site.program(
        "script.py",
        """
        import graywire
        RANK == 2 and wait("0-1")
        for trial in (0, 1):
            try:
                seconds = "2" if (RANK, trial) == (1, 0) else "60"
                with graywire.init(variables={"GRAYWIRE_JOIN_TIMEOUT": seconds}) as comm:
                    say(f"{trial}-{RANK}", comm.is_replacement), comm.barrier()
            except graywire.GraywireError:
                say(f"{trial}-{RANK}", "failed")
        """,
    )
    site.launch("hand", "exec $PYTHON script.py", size=3)
    assert site.hear("0-0", "0-1", "0-2") == ["failed"] * 3
    assert site.hear("1-0", "1-1", "1-2") == ["False"] * 3


@KEYS
def test_a_second_job_has_no_replacements_and_may_have_another_size(site, key):
    site.program(
        "script.py",
        """
        import graywire
        with graywire.init() as comm:
            comm.barrier()
            RANK == 2 and (wait("second-0"), sys.exit())
        try:
            with graywire.init(variables={"WORLD_SIZE": "2"}) as comm:
                comm.barrier(), say(f"second-{RANK}", comm.is_replacement)
        except ValueError as error:
            say(f"second-{RANK}", error)
        """,
    )
    site.launch("hand", "exec $PYTHON script.py", size=3, **key)
    assert site.hear("second-0", "second-1") == ["False"] * 2


@KEYS
def test_a_second_job_takes_a_replacement_that_skips_the_first(site, key):
    site.program(
        "script.py",
        """
        import graywire
        was_said(f"warm-{RANK}") or job("warm", 1)
        with graywire.init() as comm:
            if not comm.is_replacement:
                comm.barrier(), say(f"began-{RANK}"), wait("began-0"), RANK and os._exit(1)
            comm.resync(1), comm.barrier(), say(f"end-{RANK}", comm.is_replacement)
        job("last", 1)
        """,
    )
    task = "$PYTHON script.py || $PYTHON script.py; true"
    site.launch("srun", task, GRAYWIRE_ATTEMPT="one", **key)
    assert site.hear("end-0", "end-1", "last-0", "last-1") == ["False", "True", "2", "2"]


@pytest.mark.parametrize("slow", [0, 1])
def test_a_keyless_survivor_that_goes_on_is_told_that_a_restarted_script_is_behind(site, slow):
    site.program(
        "script.py",
        f"""
        import contextlib, graywire
        for trial in (0, 1):
            was_said(f"began-{{RANK}}") and time.sleep(1.5 * (RANK == {slow}))
            try:
                comm = graywire.init()
            except graywire.GraywireError as error:
                sys.exit(say(f"end-{{RANK}}", error))
            was_said(f"began-{{RANK}}") and sys.exit(say(f"end-{{RANK}}", "met"))
            comm.barrier(), say(f"began-{{RANK}}"), wait("began-0"), RANK and os._exit(1)
            with contextlib.suppress(graywire.StepFailed):
                comm.barrier()
        """,
    )
    site.launch("srun", "$PYTHON script.py || $PYTHON script.py; true", GRAYWIRE_KEY="")
    assert all("start all ranks again" in it for it in site.hear("end-0", "end-1"))


def test_a_rank_that_alone_has_had_an_error_follows_the_others_to_their_next_job(site):
    site.program(
        "script.py",
        """
        import contextlib, graywire, numpy
        with graywire.init() as comm, contextlib.suppress(graywire.GraywireError):
            RANK or (wait("left"), time.sleep(1))
            RANK and comm.start.within(0.2).receive(numpy.ones(1), 0).wait()
        say("left")
        with graywire.init() as comm:
            comm.resync(0), comm.barrier(), say(f"end-{RANK}", comm.is_replacement)
        """,
    )
    site.launch("srun", "exec $PYTHON script.py")
    assert site.hear("end-0", "end-1") == ["False", "False"]


def test_a_job_takes_a_replacement_though_another_was_made_beside_it(site):
    site.program(
        "script.py",
        """
        import graywire
        with graywire.init() as comm:
            if not comm.is_replacement:
                job("side", 1), wait("side-0"), RANK and os._exit(1)
            comm.resync(1), comm.barrier(), say(f"end-{RANK}")
        """,
    )
    site.launch("srun", "$PYTHON script.py || $PYTHON script.py; true", GRAYWIRE_KEY="")
    assert site.hear("side-0", "end-0", "end-1") == ["2", "", ""]


def test_a_rank_that_falls_back_on_other_settings_has_missed_no_start(site):
    site.program(
        "script.py",
        """
        for nic in ["absent"] * RANK + ["lo"]:
            job(nic, 1, variables={"GRAYWIRE_INTERFACES": nic})
        """,
    )
    site.launch("srun", "exec $PYTHON script.py")
    assert site.hear("lo-0", "lo-1") == ["2", "2"]


def test_a_given_store_counts_jobs_whatever_their_master_port(site):
    site.program(
        "script.py",
        """
        is_again = was_said(f"0-{RANK}")
        for trial in (0, 1):
            os.environ["MASTER_PORT"] = str(29500 + trial)
            job("again" if is_again else trial, 1000**trial), RANK and os._exit(1)
        """,
    )
    site.launch(
        "hand", "$PYTHON script.py || $PYTHON script.py; true", GRAYWIRE_STORE=site.serve_store()
    )
    assert "GRAYWIRE_ATTEMPT" in site.hear("1-0")[0]


@known("ST7: Graywire sees nothing of a trial that fails before its init")
def test_known_issue_a_rank_that_skips_a_trial_unseen_does_not_meet_the_others(site):
    site.program(
        "script.py",
        """
        for value in (1, 1000)[RANK : RANK + 1]:
            job("sum", value)
        """,
    )
    site.launch("srun", "exec $PYTHON script.py")
    assert "1001" not in site.hear("sum-0", "sum-1")


@pytest.mark.parametrize(
    "word",
    [{}, pytest.param({"GRAYWIRE_ATTEMPT": "one"}, marks=known("SB16: its trials have one name"))],
    ids=["alone", "known issue on a false word"],
)
def test_a_rank_that_gives_up_a_failed_trial_does_not_meet_a_restarted_one(site, word):
    site.program(
        "script.py",
        """
        import contextlib, graywire, numpy
        sys.excepthook = lambda _, error, __: say(f"sum-{RANK}", error)
        for value in (1, 1000):
            if was_said(f"began-{RANK}") and "GRAYWIRE_ATTEMPT" not in os.environ:
                os.environ["GRAYWIRE_JOIN_TIMEOUT"] = "5"
            with contextlib.suppress(graywire.StepFailed), graywire.init() as comm:
                if not was_said(f"began-{RANK}"):
                    say(f"began-{RANK}"), wait("began-0"), RANK and os._exit(1)
                comm.must_resync and comm.resync(0)
                comm.all_reduce(array := numpy.array([value]))
                sys.exit(say(f"sum-{RANK}", array[0]))
        """,
    )
    site.launch("srun", "$PYTHON script.py || { [ $R = 1 ] && $PYTHON script.py; }; true", **word)
    assert "1001" not in site.hear("sum-0", "sum-1")


@known("SC4: it must first fail as many starts as the other has")
def test_known_issue_a_late_rank_that_pauses_between_tries_meets_the_other(site):
    site.program(
        "script.py",
        """
        RANK and wait("0-0")
        for it in (0, 1):
            job(it, 1), RANK and wait("1-0")
        """,
    )
    site.launch("srun", "exec $PYTHON script.py", GRAYWIRE_JOIN_TIMEOUT=2)
    assert site.hear("1-0") == ["2"]
