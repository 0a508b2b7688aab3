"""Graywire and Open MPI in turn, by the method of `graywire perf`, with every result checked."""

import contextlib
import socket
import statistics
from pathlib import Path

from job import Machine, Process
from network import NICS

PATIENCE_S = 40
ALGORITHMS = ("default", "linear", "tree", "doubling", "ring", "segmented", "rabenseifner")


def calls(size_bytes: int) -> tuple[str, str]:
    """Untimed and timed."""
    return (
        ("40", "40") if size_bytes < 1 << 16 else ("2", "6") if size_bytes < 1 << 23 else ("1", "3")
    )


def graywire(machine: Machine, size_bytes: int, words: list[str]) -> Process:
    """`words` are the way of adding, and then any settings, such as `detection=off`."""
    settings = (word.split("=") for word in words[1:])
    machine.begin_job(**{f"GRAYWIRE_{name.upper()}": value for name, value in settings})
    size, (warmup, timed) = str(size_bytes), calls(size_bytes)
    command = [machine.program("graywire"), "perf", "all-reduce", "-b", size, "-e", size]
    return Process(
        [*command, "-w", warmup, "-n", timed, "--sum", words[0], "--json"], machine.variables
    )


def mpi(machine: Machine, size_bytes: int, words: list[str]) -> Process:
    """`words` are an algorithm, and then any MCA parameters, such as `btl_tcp_if_include=n0`.

    With `eager=BYTES`, a message of up to that size waits for no rendezvous.
    """
    ours, theirs = socket.socketpair()
    parameters = {
        "pml": "ob1",
        "btl": "self,tcp",
        "btl_tcp_if_include": ",".join(NICS),
        "mpi_yield_when_idle": "1",
        "coll_tuned_use_dynamic_rules": "1",
        "coll_tuned_allreduce_algorithm": str(ALGORITHMS.index(words[0])),
        "mca_base_component_path": machine.program("openmpi"),
    } | dict(word.split("=") for word in words[1:])
    if eager := parameters.pop("eager", None):
        limits = ("eager_limit", "rndv_eager_limit", "max_send_size")
        parameters |= {f"btl_tcp_{limit}": str(int(eager) + 1024) for limit in limits}
        parameters |= {"btl_tcp_free_list_num": "2", "btl_tcp_free_list_inc": "2"}
    machine.begin_job(
        FLUX_JOB_ID="1",
        FLUX_PMI_LIBRARY_PATH=machine.program("pmi.so"),
        PMI_FD=str(theirs.fileno()),
        **{f"OMPI_MCA_{name}": value for name, value in parameters.items()},
    )
    command = [machine.program("mpi"), str(size_bytes), *calls(size_bytes)]
    with ours, ours.makefile() as lines:
        with theirs:
            process = Process(command, machine.variables, pass_fds=[theirs.fileno()])
        ours.settimeout(PATIENCE_S)
        while True:
            line = ""
            with contextlib.suppress(OSError):
                line = lines.readline()
            everyone = machine.exchange.gather(line)
            table = "".join(it[:-1] for it in everyone) + "\n" if all(everyone) else None
            if not (table := machine.exchange.broadcast(table)):
                return process
            with contextlib.suppress(OSError):
                ours.sendall(table.encode())


def race(machine: Machine, size_bytes: int, entrants: list[str], rounds: int) -> dict | None:
    """Each entrant's median time in each round, in ms, and the packets that a rank sent in a run."""
    results = {name: {"ms": [], "packets": [], "wrong_elements": 0} for name in entrants}
    # Or TCP would forget its windows between calls.
    Path("/proc/sys/net/ipv4/tcp_slow_start_after_idle").write_text("0")
    for name in entrants * rounds:
        library, *words = name.split("/")
        before = machine.network.counts()["packets"]
        process = {"graywire": graywire, "mpi": mpi}[library](machine, size_bytes, words)
        problem, result = process.end(PATIENCE_S if library == "graywire" else 5), results[name]
        sent = machine.network.counts()["packets"] - before
        everyone = machine.exchange.gather((sent, problem, process.log().count("hold_ms=")))
        timings = [line["in_place"] for line in process.lines() if "in_place" in line]
        for timing in timings:
            result["ms"] += [round(statistics.median(timing["samples_us"]) / 1e3, 3)]
            result["packets"] += [round(statistics.mean(it[0] for it in everyone))]
            result["wrong_elements"] += timing["wrong"]
        for problem in [it[1] for it in everyone if it[1]][:1]:
            result.setdefault("problems", []).append(problem)
        if verdicts := sum(it[2] for it in everyone):
            result["false_reroutes"] = result.get("false_reroutes", 0) + verdicts
    return results if machine.index == 0 else None
