"""Sweeps whose trials look alike, beside the healthy jobs that look like sweeps."""

import importlib.util
import json
import subprocess

import pytest
from conftest import PATIENCE_S
from launchers import Site
from test_identity_names import known

from graywire._card import Card

CONTAINER = "unshare --user --map-root-user --pid --fork --mount-proc"


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path, "init") as site:
        yield site


@pytest.mark.parametrize(
    "way",
    [
        "SEED=$it $PYTHON script.py",
        "export SEED=$it; timeout 300 $PYTHON script.py",
        "export SEED=$it; [ $it = 1 ] && exec $PYTHON script.py; $PYTHON script.py",
        "[ $it = $R ] && $PYTHON script.py --seed $it",
        f"{CONTAINER} $PYTHON script.py --seed $it",
    ],
    ids=["a variable", "and a profiler", "and exec", "no trace", "containers"],
)
def test_a_trial_that_fails_on_one_rank_is_not_summed_with_the_next(site, way):
    if way.startswith("unshare") and subprocess.call(f"{CONTAINER} true", shell=True):
        pytest.skip("needs to make namespaces")
    site.program(
        "script.py",
        """
        import graywire
        seed = int(os.environ.get("SEED") or sys.argv[2])
        seed == RANK and job("sum", 1000**seed)
        """,
    )
    site.launch("srun", f"for it in 0 1; do {way}; done", GRAYWIRE_JOIN_TIMEOUT=3)
    assert all("did not arrive" in it for it in site.hear("sum-0", "sum-1"))


@pytest.mark.parametrize(
    "way",
    [
        "SEED=$it $PYTHON script.py",
        "$PYTHON script.py --seed $it",
        "env -C $it $PYTHON script.py",
        "env -C $it $PYTHON $PWD/script.py",
    ],
    ids=["a variable", "a seed that looks like a rank", "a script", "a directory"],
)
def test_trials_that_run_side_by_side_have_their_own_sums(site, way):
    for name in ("script.py", "0/script.py", "1/script.py"):
        site.program(
            name,
            """
            seed = int([os.environ.get("SEED") or os.getcwd()[-1], *sys.argv[1:]][-1])
            time.sleep(seed != RANK), job(seed, 1000**seed)
            """,
        )
    site.launch("srun", f"for it in 0 1; do {way} & done; wait")
    assert site.hear("0-0", "0-1", "1-0", "1-1") == ["2", "2", "2000", "2000"]


@pytest.mark.parametrize("run", ["$PYTHON script.py $R", "LOG=$R-$try $PYTHON script.py"])
def test_a_wrapper_that_gives_each_rank_its_own_variables_can_replace_one(site, run):
    site.program(
        "script.py",
        """
        import graywire
        time.sleep(0.5 * (RANK != 1))
        comm = graywire.init()
        if not comm.is_replacement:
            comm.barrier(), say(f"began-{RANK}"), wait("began-0"), wait("began-1"), wait("began-2")
        for step in range(1 + comm.is_replacement * (RANK - 1), 3):
            RANK == step and not comm.is_replacement and os._exit(1)
            comm.resync(step), say(f"{step}-{RANK}"), [wait(f"{step}-{it}") for it in range(3)]
        """,
    )
    task = f"export SCRATCH=$(mktemp -d); for try in a b; do {run} && break; done"
    site.launch("srun", task, size=3, GRAYWIRE_ATTEMPT="one")
    assert site.hear("2-0", "2-1", "2-2") == [""] * 3


def test_or_it_may_place_each_rank_and_run_a_program_first_on_one(site):
    site.program("script.py", 'job("sum", 1)')
    places = "CUDA_VISIBLE_DEVICES=$((3 - R)) CACHE=$(mktemp -d)"
    site.launch("srun", f"[ $R = 0 ] && $PYTHON -c 1; {places} $PYTHON script.py; true")
    assert site.hear("sum-0", "sum-1") == ["2", "2"]


@pytest.mark.parametrize("way", ["fork", "spawn"])
def test_a_child_for_each_trial_is_counted(site, way):
    site.program(
        "script.py",
        f"""
        import multiprocessing
        trials = [("again", 1)] if was_said(f"first-{{RANK}}") else [("first", 1), ("next", 1000)]
        for trial in trials * (__name__ == "__main__"):
            (child := multiprocessing.get_context("{way}").Process(target=job, args=trial)).start()
            child.join()
            RANK and os._exit(1)
            os.environ["GRAYWIRE_JOIN_TIMEOUT"] = "3"
        """,
    )
    site.launch("srun", "$PYTHON script.py || GRAYWIRE_JOIN_TIMEOUT=3 $PYTHON script.py; true")
    assert site.hear("first-0", "first-1") == ["2", "2"]
    assert not any(it.isdecimal() for it in site.hear("next-0", "again-1"))


def test_but_not_if_each_trial_is_named(site):
    site.program(
        "script.py",
        """
        import multiprocessing
        os.environ["GRAYWIRE_ATTEMPT"], fork = "second", multiprocessing.get_context("fork")
        RANK or fork.Process().start()
        fork.Process(target=job, args=("sum", 1)).start()
        """,
    )
    site.launch("srun", "[ $R = 1 ] && $PYTHON -c 1; $PYTHON script.py; true")
    assert site.hear("sum-0", "sum-1") == ["2", "2"]


def test_nor_are_the_helpers_that_come_before_a_parents_first_job(site):
    site.program(
        "script.py",
        """
        import multiprocessing
        fork = multiprocessing.get_context("fork")
        RANK or fork.Process().start()
        fork.Process(target=job, args=("sum", 1)).start()
        """,
    )
    task = "[ $R = 1 ] && $PYTHON -c 1; $PYTHON script.py; true"
    site.launch("srun", task, GRAYWIRE_JOIN_TIMEOUT=30)
    assert site.hear("sum-0", "sum-1") == ["2", "2"]


@known("SD3: these are the processes of a parent that restarts its worker between two jobs")
def test_known_issue_a_rank_may_start_the_others_afresh_for_each_job(site):
    site.program(
        "script.py",
        """
        import multiprocessing
        for name in ["first", "second"] * (__name__ == "__main__"):
            options = dict(target=job, args=("child", 1), kwargs=dict(variables=dict(RANK="1")))
            (child := multiprocessing.get_context("spawn").Process(**options)).start()
            job(name, 1), child.join()
        """,
    )
    place = dict(RANK=0, WORLD_SIZE=2, GRAYWIRE_LAUNCH="one", GRAYWIRE_JOIN_TIMEOUT=5)
    site.spawn(site.variables["PYTHON"], "script.py", **place)
    assert site.hear("first-0", "second-0") == ["2", "2"]


@pytest.mark.parametrize("difference", ["an argument", "a variable", "nothing that shows", None])
def test_a_static_torchruns_next_trial_does_not_take_the_place_of_one_that_failed(site, difference):
    """But the same one does, when it is started again and has a name."""
    site.program(
        "script.py",
        """
        is_again = RANK and was_said("began-1")
        say(f"began-{RANK}"), wait("began-0"), time.sleep(0.05)
        job("sum", 1000**RANK) if is_again or not RANK else sys.exit(1)
        """,
    )

    def agent(node, seed):
        place = ["--nnodes=2", f"--node-rank={node}", f"--master-port={site.port}"]
        argument = f"seed={seed * (difference == 'an argument')}"
        variables = dict(SEED=seed * (difference == "a variable"), NODE_RANK=node)
        variables |= {} if difference else dict(GRAYWIRE_ATTEMPT="one")
        return site.spawn(*site.torchrun, *place, "script.py", argument, **variables)

    agent(0, 0), agent(1, 0).wait(), agent(1, 1)
    assert all(("two runs" if difference else "1001") in it for it in site.hear("sum-0", "sum-1"))


def test_nor_when_the_refused_workers_have_been_started_again(site):
    site.program(
        "script.py",
        """
        say(f"began-{RANK}"), wait("began-0"), time.sleep(0.05)
        if sys.argv[1] == f"seed={RANK}":
            job(os.environ["TORCHELASTIC_RESTART_COUNT"], 1000**RANK)
            wait("1-0" if was_said(f"1-{RANK}") else "0-0")
            wait("1-1" if was_said(f"1-{RANK}") else "0-1")
        sys.exit(1)
        """,
    )

    def agent(node, seed):
        place = ["--nnodes=2", f"--node-rank={node}", f"--master-port={site.port}"]
        restarts = f"--max-restarts={int(node == seed)}"
        return site.spawn(*site.torchrun, *place, restarts, "script.py", f"seed={seed}")

    agent(0, 0), agent(1, 0).wait(), agent(1, 1)
    assert all("two runs" in it for it in site.hear("0-0", "0-1", "1-0", "1-1"))


@pytest.mark.parametrize("seed", [0, 1], ids=["the same arguments", "others"])
def test_a_static_node_may_be_started_again_from_another_login(site, seed):
    """It has no name, so it is compared. It may come late once the others have begun again."""
    site.program(
        "script.py",
        """
        if not was_said(f"began-{RANK}"):
            say(f"began-{RANK}"), wait(f"began-{1 - RANK}"), sys.exit(1)
        say(f"again-{RANK}"), time.sleep(0.05), job("sum", 1)
        """,
    )

    def agent(node, login, seed=0):
        place = ["--nnodes=2", f"--node-rank={node}", f"--master-port={site.port}"]
        session = f"192.0.2.9 {50000 + login} 192.0.2.{1 + node} 22"
        words = [f"--max-restarts={1 - node}", "script.py", f"seed={seed}"]
        return site.spawn(*site.torchrun, *place, *words, SSH_CONNECTION=session)

    agent(0, 0), agent(1, 1).wait(PATIENCE_S), site.hear("again-0"), agent(1, 2, seed)
    for said in site.hear("sum-0", "sum-1"):
        assert "came late" in said if seed else said == "2", said


@pytest.mark.parametrize("error", [-3600, 0, 3600])
@pytest.mark.parametrize(("age", "is_late"), [(8.0, True), (10.1, False)])
def test_an_agent_is_found_late_whatever_its_clock(error, age, is_late):
    first = Card(agent="a", agent_began=80.0, task_began=90.0, uptime=100.0, date=5000.5)
    second = Card(agent="b", agent_began=700 - age, task_began=699.0, uptime=700.0)
    second = second._replace(date=5000.5 + error)
    assert second._came_after(first, (5000.0, 5001.0)) == is_late


def test_accelerate_may_be_the_agent_of_an_elastic_rendezvous(site):
    """One node has the endpoint from its options, and the other from a file."""
    if not importlib.util.find_spec("accelerate"):
        pytest.skip("needs Accelerate")
    site.program("script.py", 'job("sum", 1)')
    shared = dict(num_machines=2, num_processes=2, machine_rank=1)
    shared |= dict(main_process_ip="127.0.0.1", main_process_port=site.port)
    saved = dict(distributed_type="MULTI_GPU", same_network=False)
    (site.folder / "saved.json").write_text(json.dumps(shared | saved))
    given = ["--multi_gpu", *(f"--{name}={it}" for name, it in shared.items())]
    for options in (given, ["--config_file=saved.json"]):
        launch = site.variables["PYTHON"], "-m", "accelerate.commands.launch", "--rdzv_backend=c10d"
        site.spawn(*launch, *options, "script.py", PET_LOCAL_ADDR="127.0.0.1")
    assert site.hear("sum-0", "sum-1") == ["2", "2"]


@pytest.mark.parametrize("launcher", ["srun", "static"])
def test_a_trial_with_an_attempt_of_its_own_needs_no_step_after_one_that_failed(site, launcher):
    site.program(
        "script.py",
        """
        os.environ["GRAYWIRE_ATTEMPT"] = "first"
        job("first", [1] * (1 + RANK))
        os.environ["GRAYWIRE_ATTEMPT"] = "second"
        job("second", 1)
        """,
    )
    site.launch(launcher, "exec $PYTHON script.py")
    assert all("StepFailed" in it for it in site.hear("first-0", "first-1"))
    assert site.hear("second-0", "second-1") == ["2", "2"]


def test_a_sweep_stays_in_step_after_a_rank_was_started_again(site):
    site.program(
        "script.py",
        """
        import graywire
        RANK and not was_said("failed") and (say("failed"), os._exit(1))
        job(os.environ["FOLD"], 1000 ** int(os.environ["FOLD"][-1]))
        """,
    )
    names = "export FOLD=fold$it GRAYWIRE_ATTEMPT=$it"
    task = f"for it in 0 1 2; do {names}; $PYTHON script.py || $PYTHON script.py; done"
    site.launch("srun", task, GRAYWIRE_STORE=site.serve_store())
    assert site.hear("fold0-0", "fold1-1", "fold2-0") == ["2", "2000", "2000000"]


def test_a_tasks_several_ranks_may_each_have_arguments_of_their_own(tmp_path):
    with Site(tmp_path, "backend") as site:
        site.program(
            "script.py",
            """
            place = dict(rank=2 * RANK + int(sys.argv[1]), world_size=4)
            job(sys.argv[1], 1, init_method=f"file://{os.getcwd()}/store", **place)
            """,
        )
        site.launch("srun", "for it in 0 1; do $PYTHON script.py $it & done; wait")
        assert site.hear("0-0", "0-1", "1-0", "1-1") == ["4"] * 4


def test_each_task_may_be_a_rank_and_spawn_another(tmp_path):
    with Site(tmp_path, "backend") as site:
        site.program(
            "script.py",
            """
            import graywire, multiprocessing
            def work(local):
                place = dict(rank=2 * RANK + local, world_size=4)
                job(local, 1, init_method=f"file://{os.getcwd()}/store", **place)
            if __name__ == "__main__":
                multiprocessing.get_context("spawn").Process(target=work, args=[1]).start(), work(0)
            """,
        )
        site.launch("srun", "exec $PYTHON script.py")
        assert site.hear("0-0", "0-1", "1-0", "1-1") == ["4"] * 4


def test_or_run_its_own_script_again_as_lightning_does_after_any_other_program(tmp_path):
    with Site(tmp_path, "backend") as site:
        site.program(
            "script.py",
            """
            import subprocess
            if not (local := int(os.environ.get("AGAIN", 0))):
                subprocess.run([sys.executable, "-c", "1"])
                os.environ["AGAIN"] = "1"
                child = subprocess.Popen([sys.executable, os.path.abspath(__file__)])
            place = dict(rank=2 * RANK + local, world_size=4)
            job(local, 1, init_method=f"file://{os.getcwd()}/store", **place)
            local or child.wait()
            """,
        )
        site.launch("srun", "exec $PYTHON script.py")
        assert site.hear("0-0", "0-1", "1-0", "1-1") == ["4"] * 4


def test_but_a_driver_that_is_given_the_scripts_name_is_a_wrapper(tmp_path):
    with Site(tmp_path, "backend") as site:
        run = (
            "import subprocess; [subprocess.run([sys.executable, sys.argv[1], it]) for it in 'ab']"
        )
        site.program("driver.py", run)
        site.program(
            "script.py",
            """
            sys.argv[1] == "ab"[RANK] or sys.exit()
            local = int(not os.fork())
            place = dict(rank=2 * RANK + local, world_size=4)
            job(local, 1000**RANK, init_method=f"file://{os.getcwd()}/store", **place)
            local or os.wait()
            """,
        )
        site.launch("srun", "exec $PYTHON driver.py script.py")
        assert all("wrapper" in it for it in site.hear("0-0", "0-1"))


@pytest.mark.parametrize("option", ["-um ", "-m"])
def test_two_modules_of_one_package_are_two_programs(site, option):
    site.program("package/__init__.py", "import graywire")
    for seed in (0, 1):
        site.program(
            f"package/{'ab'[seed]}.py", f"time.sleep({seed} != RANK), job({seed}, 1000**{seed})"
        )
    site.launch("srun", f"for it in a b; do $PYTHON {option}package.$it & done; wait")
    assert site.hear("0-0", "0-1", "1-0", "1-1") == ["2", "2", "2000", "2000"]


def test_trials_on_threads_must_be_named(site):
    site.program(
        "script.py",
        """
        import concurrent.futures, graywire, threading
        both = threading.Barrier(2)
        def trial(seed):
            both.wait(), seed and (wait(f"0-{RANK}"), time.sleep(0.3)), job(seed, 1000**seed)
        def named(seed):
            job(f"named-{seed}", 1000**seed, variables={"GRAYWIRE_ATTEMPT": str(seed)})
        for work in (trial, named):
            list(concurrent.futures.ThreadPoolExecutor(2).map(work, [0, 1]))
        """,
    )
    site.launch("srun", "exec $PYTHON script.py")
    assert all("GRAYWIRE_ATTEMPT" in it for it in site.hear("0-0", "0-1", "1-0", "1-1"))
    assert site.hear("named-0-0", "named-1-1") == ["2", "2000"]


def test_a_rank_that_can_import_nothing_more_starts(site):
    """As after it has dropped the privileges with which it read its interpreter's files."""
    site.program("script.py", 'import graywire, numpy; sys.meta_path.clear(), job("sum", 1)')
    site.launch("hand", "exec $PYTHON script.py")
    assert site.hear("sum-0", "sum-1") == ["2", "2"]


def test_an_orphan_of_torchruns_joins_no_group_that_is_larger_than_its_own(tmp_path):
    with Site(tmp_path, "backend") as site:
        site.program(
            "script.py",
            """
            say(f"loading-{RANK}"), wait("killed")
            job("sum", 1, init_method=f"file://{os.getcwd()}/store", rank=RANK, world_size=2)
            """,
        )
        (agent,) = site.launch("standalone", "exec $PYTHON script.py", size=1)
        site.spawn(site.variables["PYTHON"], "script.py", RANK=1)
        site.hear("loading-0")
        agent.kill(), agent.wait(), site.say("killed")
        assert "agent has ended" in site.hear("sum-0")[0]


def test_a_wrapper_that_numbers_several_ranks_has_its_scripts_compared(tmp_path):
    with Site(tmp_path, "backend") as site:
        for node, name in enumerate("ab"):
            site.program(
                f"{name}.py",
                f"""
                node, RANK = RANK, int(sys.argv[1])
                os.environ.update(RANK=str(RANK), WORLD_SIZE="4")
                node == {node} and job("sum", 1000**node)
                """,
            )
        ranks = (
            "for it in $((2 * R)) $((2 * R + 1)); do RANK=$it WORLD_SIZE=4 $PYTHON $0.py $it & done"
        )
        site.launch("srun", f"for name in a b; do {ranks.replace('$0', '$name')}; wait; done")
        assert all("wrapper" in it for it in site.hear("sum-0", "sum-1", "sum-2", "sum-3"))


@known("BU3: this is also a job whose wrapper runs a program first, and sets each rank's variable")
def test_known_issue_a_trial_that_fails_before_its_import_is_not_summed_with_the_next(site):
    site.program(
        "script.py", 'value = int(os.environ["VALUE"]); value == 1000**RANK and job("sum", value)'
    )
    site.launch("srun", "for it in 1 1000; do VALUE=$it $PYTHON script.py; done")
    assert "1001" not in site.hear("sum-0", "sum-1")


@known("BU3: these are the very processes of a job whose rank 1 is started again")
def test_known_issue_trials_that_differ_only_in_a_file_are_two_jobs(site):
    site.program(
        "script.py",
        'value = int(open(f"value{RANK}").read()); value == 1000**RANK and job("sum", value)',
    )
    site.launch("srun", "for it in 1 1000; do echo $it > value$R; $PYTHON script.py; done")
    assert "1001" not in site.hear("sum-0", "sum-1")


def test_trials_in_two_functions_on_threads_are_two_jobs(site):
    site.program(
        "script.py",
        """
        import threading
        def trial(value):
            wait(f"both-{RANK}"), job("sum", value)
        threading.Thread(target=lambda: wait("sum-1") if RANK else trial(1)).start()
        threading.Thread(target=lambda: trial(1000) if RANK else wait("sum-0")).start()
        say(f"both-{RANK}"), wait(f"sum-{RANK}")
        """,
    )
    site.launch("srun", "exec $PYTHON script.py", GRAYWIRE_JOIN_TIMEOUT=4)
    assert "1001" not in site.hear("sum-0", "sum-1")


def test_so_are_they_if_each_gives_a_rank_that_the_environment_lacks(site):
    site.program(
        "script.py",
        """
        import threading
        own, both = dict(RANK=os.environ.pop("RANK")), threading.Barrier(2)
        def first():
            both.wait(), wait("sum-1") if RANK else job("sum", 1, variables=own)
        def second():
            both.wait(), job("sum", 1000, variables=own) if RANK else wait("sum-0")
        [threading.Thread(target=it).start() for it in (first, second)]
        wait(f"sum-{RANK}")
        """,
    )
    site.launch("hand", "exec $PYTHON script.py", GRAYWIRE_JOIN_TIMEOUT=4)
    assert "1001" not in site.hear("sum-0", "sum-1")


def test_but_an_idle_event_loop_is_no_trial(site):
    """Rank 1 joins from its loop's thread, and rank 0 from its main thread."""
    loop = """
        import asyncio, threading
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0), loop).result()
        """
    site.program("0.py", loop + 'job("sum", 1)')
    site.program("1.py", loop + 'loop.call_soon_threadsafe(job, "sum", 1), wait("sum-1")')
    site.launch("hand", "exec $PYTHON $R.py")
    assert site.hear("sum-0", "sum-1") == ["2", "2"]


def test_or_if_only_one_rank_has_begun_both(site):
    site.program(
        "script.py",
        """
        import threading
        first = lambda: (say("both"), wait("sum-1")) if RANK else job("sum", 1)
        second = lambda: (wait("both"), job("sum", 1000))
        [threading.Thread(target=it).start() for it in [first, second][: RANK + 1]]
        wait(f"sum-{RANK}")
        """,
    )
    site.launch("srun", "exec $PYTHON script.py", GRAYWIRE_JOIN_TIMEOUT=4)
    assert "1001" not in site.hear("sum-0", "sum-1")


@known("SB6: these are also the threads of a job whose rank 1 joins from an event loop")
def test_known_issue_or_if_one_of_them_is_the_main_thread(site):
    site.program(
        "script.py",
        """
        import threading
        threading.Thread(target=job, args=("sum", 1000)).start() if RANK else job("sum", 1)
        """,
    )
    site.launch("srun", "exec $PYTHON script.py")
    assert "1001" not in site.hear("sum-0", "sum-1")


def test_but_one_jobs_ranks_may_be_any_threads_of_a_process(site):
    site.program(
        "script.py",
        """
        import graywire, numpy, threading
        threading.Thread(target=job, args=("other", 1), kwargs=dict(variables=dict(RANK="1"))).start()
        job("own", 1), wait("other-0")
        """,
    )
    site.spawn(site.variables["PYTHON"], "script.py", RANK=0, WORLD_SIZE=2, GRAYWIRE_LAUNCH="one")
    assert site.hear("own-0", "other-0") == ["2", "2"]


@known("CF1: these are also two processes that each run two trials")
def test_known_issue_or_of_several_processes(site):
    site.program(
        "script.py",
        """
        import graywire, numpy, threading
        both = threading.Barrier(2)
        def join(local):
            place = dict(RANK=str(2 * RANK + local), WORLD_SIZE="4")
            both.wait(), job(local, 1, variables=place), both.wait()
        def first():
            join(0)
        def second():
            join(1)
        [threading.Thread(target=it).start() for it in (first, second)], wait("never")
        """,
    )
    site.launch("hand", "exec $PYTHON script.py", GRAYWIRE_JOIN_TIMEOUT=4)
    assert site.hear("0-0", "0-1", "1-0", "1-1") == ["4"] * 4


def test_so_are_they_if_the_other_thread_has_yet_to_begin(site):
    site.program(
        "script.py",
        """
        import threading
        first = lambda: job("sum", 1)
        second = lambda: job("sum", 1000)
        threading.Thread(target=[first, second][RANK]).start(), wait(f"sum-{RANK}")
        """,
    )
    site.launch("srun", "exec $PYTHON script.py", GRAYWIRE_JOIN_TIMEOUT=4)
    assert "1001" not in site.hear("sum-0", "sum-1")


@known("SD5: rank 0 has the value that it would have if it were a trial behind")
def test_known_issue_trials_may_pass_a_value_on_from_rank_to_rank(site):
    site.program("script.py", 'job(int(os.environ["SEED"]) - RANK, 1)')
    task = "for it in 1 2; do SEED=$((it + R)) $PYTHON script.py; done"
    site.launch("srun", task, GRAYWIRE_JOIN_TIMEOUT=3)
    assert site.hear("2-0", "2-1") == ["2", "2"]


@known("SC7: this is also a parent that has been started again, and is a trial behind")
def test_known_issue_a_parents_second_job_may_follow_a_helper_too(site):
    site.program(
        "script.py",
        """
        import multiprocessing
        fork = multiprocessing.get_context("fork")
        RANK or fork.Process().start()
        for name, seconds in [("first", "60"), ("second", "2")]:
            os.environ["GRAYWIRE_JOIN_TIMEOUT"] = seconds
            (child := fork.Process(target=job, args=(name, 1))).start(), child.join()
        """,
    )
    site.launch("srun", "[ $R = 1 ] && $PYTHON -c 1; $PYTHON script.py; true")
    assert site.hear("second-0", "second-1") == ["2", "2"]


@known("RB17: a healthy trial may also be closed with a call open")
def test_known_issue_a_job_that_was_closed_in_a_call_may_be_made_again(site):
    site.program(
        "script.py",
        """
        import graywire, numpy
        for seconds in ["60", "4"][was_said("closed") :]:
            try:
                comm = graywire.init(variables={"GRAYWIRE_JOIN_TIMEOUT": seconds})
            except graywire.GraywireError as error:
                sys.exit(say(f"again-{RANK}", error))
            if seconds == "4":
                say(f"again-{RANK}", "joined"), signal.pause()
            comm.barrier()
            RANK and (wait("closed"), os._exit(1))
            comm.start.all_reduce(numpy.ones(1)), comm.close(), say("closed")
        """,
    )
    site.launch("srun", "$PYTHON script.py || $PYTHON script.py", GRAYWIRE_STORE=site.serve_store())
    assert site.hear("again-0", "again-1") == ["joined"] * 2
