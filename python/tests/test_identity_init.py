"""Who is in a job that ``graywire.init`` makes."""

import launchers
from test_launches import needs_mpirun


class TestInit(launchers.Table):
    interface = "init"

    @needs_mpirun
    def test_a_variable_that_is_gone_does_not_make_the_batch_script_the_launcher(self, site):
        site.program(
            "script.py",
            """
            del os.environ["SLURM_JOB_ID"], os.environ["RANK"]
            job("sum", 1)
            """,
        )
        batch = dict(SLURM_JOB_ID=7, SLURM_NTASKS=1, SLURM_PROCID=0)
        site.launch("mpirun", "exec $PYTHON script.py", **batch)
        assert site.hear("sum-0", "sum-1") == ["2", "2"]

    @needs_mpirun
    def test_a_profiler_on_one_rank_does_not_split_a_job(self, site):
        site.program("script.py", 'job("sum", 1)')
        command = "$PYTHON script.py --log $$.txt"
        site.launch("mpirun", f"[ $R = 0 ] && exec timeout 300 {command}; exec {command}")
        assert site.hear("sum-0", "sum-1") == ["2", "2"]

    def test_two_mpiruns_with_one_host_name_and_process_id_are_two_jobs(self, site):
        """These are Open MPI 5's variables, in two containers on the host's network."""
        site.program("script.py", "job(sys.argv[1], int(sys.argv[1]))")
        for value, rank in [(1, 0), (1000, 1), (1000, 0), (1, 1)]:
            site.spawn(
                *("sh", "-c", f"sleep {int(value != 1000**rank)}; exec $PYTHON script.py {value}"),
                TASKS=2,
                OMPI_COMM_WORLD_RANK=rank,
                OMPI_COMM_WORLD_SIZE=2,
                OMPI_COMM_WORLD_LOCAL_SIZE=2,
                PMIX_NAMESPACE="prterun-node-1@1",
                PMIX_SERVER_URI2=f"prterun-node-1@0.0;tcp4://127.0.0.1:{40000 + value}",
            )
        assert site.hear("1-0", "1-1", "1000-0", "1000-1") == ["2", "2", "2000", "2000"]

    def test_a_keyless_start_that_has_timed_out_can_be_tried_again(self, site):
        site.program(
            "script.py",
            """
            if RANK:
                wait("early-0")
            job("early", 1, variables={"GRAYWIRE_JOIN_TIMEOUT": "1"})
            wait("early-1")
            job("sum", 1)
            """,
        )
        site.launch("srun", "exec $PYTHON script.py", GRAYWIRE_KEY="")
        assert "did not arrive" in site.hear("early-0")[0]
        assert site.hear("sum-0", "sum-1") == ["2", "2"]

    def test_a_wrappers_programs_may_run_side_by_side(self, site):
        site.program("script.py", "job(sys.argv[1], int(sys.argv[1]))")
        site.launch("srun", "$PYTHON script.py 10 & $PYTHON script.py 1000; wait")
        assert site.hear("10-0", "10-1", "1000-0", "1000-1") == ["20", "20", "2000", "2000"]

    def test_the_job_of_a_tasks_children_is_not_that_of_the_task(self, site):
        site.program(
            "script.py",
            """
            import graywire, multiprocessing, numpy
            if __name__ == "__main__":
                comm, files = graywire.init(), [open(__file__) for _ in range(RANK)]
                for way in ("fork", "spawn"):
                    child = multiprocessing.get_context(way).Process(target=job, args=(way, 1000))
                    child.start(), child.join()
                comm.all_reduce(array := numpy.array([1]))
                say(f"own-{RANK}", array[0])
            """,
        )
        site.launch("srun", "exec $PYTHON script.py")
        assert site.hear("fork-0", "spawn-1", "own-0", "own-1") == ["2000", "2000", "2", "2"]
