"""A large job on loopback loses a rank, and its store with all its files: unshare -npf --mount-proc python largest.py RANKS [RANKS_A_SERVER].

Every survivor must get StepFailed for one step, with that rank's name and its input intact, and then all must have the exact sum. It exits with 1 if not.
Detection is off unless GRAYWIRE_DETECTION says otherwise.
"""
import glob, mmap, os, resource, shutil, signal, subprocess, sys, tempfile, time

import graywire
import numpy as np

size, per = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 8
victim, PATIENCE, MOST_GB = size // 2 + 1, 600, 30
JOINED, SUMMED, FAILED, AGAIN, WRONG = range(5)
board = np.frombuffer(mmap.mmap(-1, 8 * 5 * size), np.int64).reshape(5, size)


def add(comm, step):
    """Whether the step ended as it may."""
    data = (mine := np.arange(1000) * (comm.rank + 1) + step).copy()
    try:
        comm.all_reduce(data, step=step)
    except graywire.StepFailed as error:
        board[FAILED, comm.rank] += 1
        comm.resync(step)
        return (error.step, error.rank) == (1, victim) and (data == mine).all() and add(comm, step)
    return (data == np.arange(1000) * (size * (size + 1) // 2) + step * size).all()


def start(rank):
    if pid := os.fork():
        return pid
    try:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))  # Or this script would wait for a core behind thousands of threads.
        os.environ.update(RANK=str(rank), LOCAL_RANK=str(rank % per), GRAYWIRE_SERVER=f"s{rank // per}")
        comm = graywire.init()
        board[JOINED, rank] = 1
        if not comm.is_replacement:
            assert add(comm, 0)
            board[SUMMED, rank] = 1
            time.sleep(1e6 * (rank == victim))
        else:
            comm.resync(1)
        assert add(comm, 1) and add(comm, 2)
        board[AGAIN, rank] = 1
        time.sleep(1e6)
    except BaseException as error:
        print(f"rank {rank}: {error!r}", flush=True)
        board[WRONG, rank] = 1
    os._exit(1)


def read(pattern):
    for path in glob.glob(pattern):
        try:
            yield path, open(path).read()
        except OSError:
            pass


def gigabytes():
    """Of a sample of the processes, with shared pages shared out."""
    sample = [int(text.split("Pss:")[1].split()[0]) for _, text in read("/proc/*[05]7/smaps_rollup") if text]
    return np.mean(sample or [0]) * size / 1e6


def wait(row, ranks, words):
    began = weighed = time.monotonic()
    while np.count_nonzero(board[row]) < ranks:
        time.sleep(0.1)
        if is_due := time.monotonic() > weighed + 30:
            weighed = time.monotonic()
        if board[WRONG].any() or time.monotonic() > began + PATIENCE or is_due and gigabytes() > MOST_GB:
            sys.exit(f"only {np.count_nonzero(board[row])} of {ranks} {words} in {time.monotonic() - began:.0f} s, with {gigabytes():.1f} GB")
    print(f"{ranks} {words} after {time.monotonic() - began:.1f} s more, with {gigabytes():.1f} GB and {len(glob.glob('/proc/*/task/*'))} threads", flush=True)


assert os.getpid() == 1, "it needs namespaces of its own, with which all its processes end"
subprocess.run("ip link set lo up".split(), check=True)
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
    os.environ.update(WORLD_SIZE=str(size), TMPDIR=folder, GRAYWIRE_JOB="largest", GRAYWIRE_LAUNCH=os.urandom(8).hex(), GRAYWIRE_DEADLINE="300", GRAYWIRE_FLIGHTS="off")
    os.environ.setdefault("GRAYWIRE_DETECTION", "off")
    pids = [start(rank) for rank in range(size)]
    wait(JOINED, size, "had joined")
    wait(SUMMED, size, "had the sum")
    stores = [int(path.split("/")[2]) for path, text in read("/proc/[0-9]*/comm") if text == "graywire-store\n"]
    assert stores, "no process is called graywire-store"
    for pid in stores:
        os.kill(pid, signal.SIGSTOP)
    for path in glob.glob(f"{folder}/*"):
        shutil.rmtree(path, ignore_errors=True)
    for pid in [*stores, pids[victim]]:
        os.kill(pid, signal.SIGKILL)
    wait(FAILED, size - 1, "had StepFailed")
    start(victim)
    wait(AGAIN, size, "had two more sums")
    assert board[FAILED].max() == 1, "some were told of two failures"
    os.kill(-1, signal.SIGKILL)
