"""A job that a rank of ``graywire.run`` submits takes nothing of that rank's. Slurm is stood in for."""

import sys

from launchers import Site


def test_no6_its_tasks_have_their_own_ranks_and_servers(tmp_path):
    with Site(tmp_path, "init") as site:
        (tmp_path / "task.py").write_text(
            "import graywire, numpy, os\n"
            "comm = graywire.init()\n"
            "comm.all_reduce(array := numpy.array([100]))\n"
            "print(comm.rank, array[0], os.environ.get('GRAYWIRE_SERVER'))\n"
        )
        site.program(
            "train.py",
            """
            import subprocess
            step = os.environ | dict(SLURM_JOB_ID="2", SLURM_STEP_ID="0", SLURM_NTASKS="2")
            def task(rank):
                own = step | dict(SLURM_PROCID=rank)
                return subprocess.Popen([sys.executable, "task.py"], env=own, stdout=-1, text=True)
            say("tasks", "".join(it.communicate()[0] for it in [task("0"), task("1")]))
            """,
        )
        site.spawn(sys.executable, "-m", "graywire.run", "--standalone", "train.py")
        assert site.hear("tasks") == ["0 200 None\n1 200 None\n"]
