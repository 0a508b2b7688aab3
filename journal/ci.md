# A CI that runs its stages side by side, and one rig of namespaces

## The problem

CI was reported to take 40 minutes on 32 cores. It was not timed again for this entry. Its stages ran in series, Cargo ran one test binary at a time, and pytest had five processes, a whole file each.
A test that could not run passed: those of Slurm, of the eBPF object and of Open MPI needed programs that CI never installed. A hung test would have used up the whole limit, and failures had been lost for want of their messages.

## What was chosen

Two phases. The first builds, lints Rust and downloads PyTorch. The second runs the simulations beside Rust's timed tests, and then beside Python's. [CONTRIBUTING.md](../CONTRIBUTING.md#the-whole-suite) has the stages.

| Question | Choice | Why, and what lost |
|---|---|---|
| How do timed tests share the machine with simulations? | Simulations run under `SCHED_IDLE`, and nothing is pinned | The first plan was separate cores for each stage. But a rank's threads follow from the cores that it sees, so pinning would change what is tested, and a stage's cores would idle once it had ended |
| One test binary a crate? | No | It was planned to save linking. The whole build takes 132 s as it is, no longer than the wheel or the download beside it, and moving the files would rename every test |
| Tests while the build goes on? | No | Builds with other features replace `target/debug/graywire` and the NCCL plugin under a running test. So the wheel and Clippy have folders of their own, and Soft-RoCE takes the programs of the one build. The wheel's own build costs 16 to 20 minutes of processor time |
| How are Python's tests dealt? | A new process for each file, 14 at a time | The first four runs used pytest-xdist's `worksteal`. It made some module fixtures twice, at 130 to 150 s each, and it gave each worker another history in each run, which caused [TS3](bugs/TS3-ranks-forked-after-openmp.md). Now a file runs as it does for a contributor. The price is an import of PyTorch for most files, and the longest file, 452 s on busy cores, is a floor |
| Rust's timed tests beside Python's? | No, before them | The first five runs had both at once. But the emulated fabric's ranks have a niceness of 10, so Python's ranks outweigh them ninefold. The simulations can use the other cores meanwhile, so little should be lost |
| Ports and files | A network namespace and a `TMPDIR` in memory, for each Rust test and each file of Python's | No namespace of process ids, since a job's identity is read from those |
| Skipped tests | `scripts/test --no-skips` reads the tests' output against `.ci/skips` | One list serves Rust and Python. A panic in `can_run` whenever `CI` is set would also have failed GitHub's runners, which are not root |
| Debug information | None in CI | The build folder takes 4 GB, for 13. Stacks still name their functions |

## The runs

All were on one machine of 32 cores that other builds and tests kept busy, at loads of 50 to 360, so the seconds on the clock are upper bounds. Each cell has those seconds, and then the processor's.
The processor's time leaves out daemons, such as the guests and the stores.

| Stage | 1: from nothing, 10 workers | 2: from nothing, with PyTorch's download, 14 workers | 3: dependencies built |
|---|---|---|---|
| `libraries` | 5; 3 | 263; 119 | 3; 2 |
| `build` | 131; 1,756 | 218; 2,187 | 125; 1,289 |
| `wheel` | 132; 976 | 223; 1,208 | 124; 639 |
| `rust-lints` | 105; 374 | 180; 448 | 77; 133 |
| `real-time` | 154; 615 | 187; 645 | 213; 709 |
| `libfabric` | 24; 96 | 30; 91 | 34; 110 |
| `rdma` | 92; 22 | 94; 18 | 88; 4 |
| `python` | 653; 5,863 | 560; 6,630 | 912 |
| `virtual-time` | 600; 3,550 | 623; 3,424 | Stopped by hand |
| All | 789 | 894 | Stopped at 1,050, since other work left no core idle |
| What failed | Two Python cases, and one skip | Two Rust tests | One Python case |

Two more followed, as the suite grew:

| Stage | 4: from nothing, with the download, at `7dfb8236` | 5: dependencies built, a process for each file of Python's |
|---|---|---|
| `libraries`, `build`, `wheel` | 282; 136, 229; 2,319, 230; 1,265 | 9; 4, 197; 1,645, 206; 837 |
| `real-time` | 160; 727 | 226; 738 |
| `python` | 743; 8,594 | 724; 7,501 |
| `virtual-time` | 833; 3,900 | Stopped by hand |
| All | 1,124 | About 930 |
| What failed | 22 Python cases | One Rust test, and a lint that was already mended |

**None of these five passed as a whole, and none had the machine to itself.** So neither 15 minutes nor five passes in a row has been shown here. The fourth needed 292 minutes of processor time, which is 9.1 minutes of 32 cores.

Each failure was traced, and none was run again to make it pass:

1. The new barrier lacked `abort` and `broken`, which one test uses. One test is skipped on a PyTorch with no tracer, and is now listed.
2. A new `/sys` for each test's namespace hid the control groups from Slurm. The other was [TS1](bugs/TS1-a-full-switch-needs-a-core.md).
3. [TS2](bugs/TS2-a-late-write-under-a-profiler.md), a new bug of the product.
4. The tests under the real NCCL cover `/dev/shm`, where `TMPDIR` was, so root now mounts one under `/tmp`. The others were [TS3](bugs/TS3-ranks-forked-after-openmp.md).
5. In `the_job_outlives_every_kind_of_process_event` a healthy rank was fenced, and the report said that the machine had fallen behind. The load was near 300, and other work had priority. Starvation is likely (X2903), but was not proved. Python's tests no longer run beside it.

Wrong guesses: Rust's tests in real time were expected to be a long stage, because 36 of them take turns. Ten at a time, they are the shortest. The simulator's campaigns were thought to be most of `virtual-time`, and are a fifth of it.
In the first run each campaign had 32 threads, and tests with one thread waited behind them; they now have six, and the long tests start first. On so busy a machine that gained nothing that could be seen.
Python is half of all the processor's time, and so is where to look next.

The quick tier ran 1,034 tests in 809 s of processor time. That took 276 s on six cores that were shared with other work.

## Three passes in a row

With Python's tests after Rust's timed ones, three runs from fresh clones then passed. PyTorch and Debian's packages were already installed; downloading PyTorch had taken 282 s, beside a build of 230.

| Commit | Seconds | Beside |
|---|--:|---|
| `350713ad` | 806 | Other builds and tests |
| `d48c39c7` | 773 | A load on four cores |
| `b0857437` | 707 | Next to nothing |

In the last, building took 127 s, Rust's timed tests 121 and Python's 438. Six whole runs in a row later passed, over several commits: four up to `b3ef519f`, one more on it in 680 s, and `f401d804` in 820 s beside builds. Between the last two, a trial merge passed every test and failed three lints.

## The same tests

The first run's tests had the text of `7b8df9d9`, but for the pinned seeds. Its 1,386 Python cases have exactly the names that pytest collects at `7b8df9d9`.
It ran 711 Rust tests in real time and 1,295 in virtual time, and ignored 33. The two filters are each other's complement.
On the third run's commit, `cargo test --workspace -- --list`, which is what CI ran before, had 2,048 tests, and the stages had 711, 1,299, 33 ignored and 5 in documents, which is 2,048.
Libfabric's pass still runs the same five binaries. No Rust test is skipped now, and in Python only those that need a GPU, or PyTorch's tracer.

## One rig of namespaces

Of the 21 files that made veth pairs, six are left. `python/checks/namespaces.py` is Python's rig, and stayed where most of its users already found it. `tools/cli/tests/agent/machine.rs` was already Rust's only one. The outside check keeps its own.
The other three are in `benchmarks/machines`. They are copied alone to the machines of a cluster, and join those by VXLAN, and a port could not have been tried without one.

The seven rigs of `audit/repros` had 1,927 lines. Three served no script. One `rig.py` and `puppets.py` now serve the eight that are left.
The ported benchmarks of `direct-links` and `hsdp` were each run once, briefly. `scripts/test-frameworks` and the measurements of `benchmarks/agent` were not, though the tests use the latter's network.
