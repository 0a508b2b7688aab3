"""Starts each library's job on the hosts, and reads what it measured."""

import contextlib
import json
import os
import secrets
import shlex
import statistics
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from case import OPERATIONS, REDUCERS, STEPS, Case
from hosts import Hosts

_HERE = Path(__file__).parent
#: Open MPI's ways to make an all-reduce, by their numbers. `at once` opens all of a step's buckets.
MPI_ALGORITHMS = {"default": 0, "ring": 5, "rabenseifner": 6, "at once": 0}


class Stalled(Exception):
    """The job failed, or did not end in time."""


@dataclass(frozen=True)
class Result:
    samples_ms: list[float]
    #: A rank's processor time in a call, what a host sent in one, and the memory that all the ranks
    #: held after the last beyond their buffers. Not every entrant counts them.
    cpu_ms: float | None = None
    wire_bytes: float | None = None
    held_bytes: float | None = None

    @property
    def ms(self) -> float:
        return statistics.median(self.samples_ms)


@dataclass(frozen=True)
class Job:
    hosts: Hosts
    #: How many ranks each host has.
    shape: list[int]
    sum: str
    tensors: str
    #: The percent that one NIC begins to lose in the middle call.
    strike: float | None
    patience_s: float

    @property
    def size(self) -> int:
        return sum(self.shape)

    def library(self, python: str, cases: list[Case]) -> dict[Case, Result]:
        """Graywire's Rust library, by `graywire perf`."""
        results = {}
        for case in cases:
            if case.operation not in (*STEPS, "skewed", "send_recv"):
                dtype = {"bf16": "bfloat16", "f32": "float"}[case.dtype]
                size, (warm, timed) = case.size_bytes, case.calls
                words = f"-b {size} -e {size} -w {warm} -n {timed} -d {dtype} --json".split()
                words += ["--buckets"] * (self.tensors == "backend")
                test = case.operation.replace("_", "-")
                (results[case],) = self.ranks([python, "-m", "graywire", "perf", test, *words])
        return results

    def python(self, python: str, library: str, cases: list[Case]) -> dict[Case, Result]:
        """`library` is a backend of PyTorch's, or `numpy` for Graywire's own interface."""
        cases = [it for it in cases if library != "numpy" or it.operation not in REDUCERS]
        if not cases:
            return {}
        command = [python, str(_HERE / "rank.py"), library, str(self.hosts.folder)]
        command += [*(it.name for it in cases), "--tensors", self.tensors]
        with self._striking() as words:
            return dict(zip(cases, self.ranks(command + words), strict=True))

    def mpi(self, algorithm: str, cases: list[Case]) -> dict[Case, Result]:
        operations = {
            "default": set(OPERATIONS) - {"skewed", "send_recv"},
            "at once": set(STEPS),
        }.get(algorithm, {"all_reduce", *STEPS})
        if not (cases := [it for it in cases if it.operation in operations]):
            return {}
        words = [str(self.hosts.folder)]
        for it in cases:
            counts = it.share(self.size), it.batch, *it.turns, int(algorithm == "at once")
            buckets = ",".join(map(str, it.buckets(self.size)))
            operation = "buckets" if it.operation in STEPS else it.operation
            words.append(":".join([operation, it.dtype, *map(str, counts), buckets]))
        return dict(zip(cases, self.mpirun("mpi_rank", words, algorithm), strict=True))

    def mpirun(self, name: str, words: list[str], algorithm: str = "default") -> list[Result]:
        """Runs the C program of this `name` as every rank."""
        program, agent = self.hosts.folder / name, self.hosts.folder / "enter"
        addresses = [f"10.0.0.{host + 1}" for host in range(len(self.hosts.hosts))]
        if not program.exists():
            source, flags = _HERE / f"{name}.c", ["-O3", "-march=native", "-lm"]
            subprocess.run(["mpicc", source, "-o", program, *flags], check=True)
            # mpirun starts each host's daemon through this script, as it would through ssh.
            choices = "".join(
                f'{address}) exec {shlex.join(self.hosts.on(host))} sh -c "$*";;\n'
                for host, address in enumerate(addresses)
            )
            agent.write_text(f"#!/bin/sh\nhost=$1; shift\ncase $host in\n{choices}esac\n")
            agent.chmod(0o755)
        settings = {
            "plm_rsh_agent": agent,
            "plm_rsh_no_tree_spawn": 1,
            "oob_tcp_if_include": "manage",
            "orte_tmpdir_base": self.hosts.folder,
            "pml": "ob1",
            "btl": "self,vader,tcp",
            "btl_tcp_if_include": ",".join(self.hosts.interfaces),
            "coll_tuned_use_dynamic_rules": 1,
            "coll_tuned_allreduce_algorithm": MPI_ALGORITHMS[algorithm],
        }
        command = ["mpirun", "--allow-run-as-root", "--bind-to", "none", "-np", str(self.size)]
        command += ["--host", ",".join(map("{}:{}".format, addresses, self.shape))]
        # Its scratch buffers would otherwise be mapped and cleared afresh in every large call.
        command += ["-x", "MALLOC_MMAP_MAX_=0", "-x", f"MALLOC_TRIM_THRESHOLD_={1 << 32}"]
        command += [word for name, it in settings.items() for word in ("--mca", name, str(it))]
        return self._run([([*self.hosts.on(0), *command, str(program), *words], {})])

    @contextlib.contextmanager
    def _striking(self) -> Iterator[list[str]]:
        """The arguments that make a rank give the cue for the fault, which ends with the job."""
        if (percent := self.strike) is None:
            yield []
            return
        cue = self.hosts.folder / f"cue{secrets.token_hex(4)}"
        os.mkfifo(cue)

        def strike() -> None:
            cue.read_text()
            self.hosts.harm(percent)

        threading.Thread(target=strike, daemon=True).start()
        try:
            yield ["--cue", str(cue)]
        finally:
            self.hosts.switch.mend()

    def ranks(self, command: list[str]) -> list[Result]:
        ranks = [
            (prefix + command, variables | {"GRAYWIRE_SUM": self.sum})
            for prefix, variables in self.hosts.launch(self.shape)
        ]
        return self._run(ranks)

    def _run(self, commands: list[tuple[list[str], dict[str, str]]]) -> list[Result]:
        with tempfile.TemporaryFile("a+") as output:
            processes = [
                subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=output, env=os.environ | own
                )
                for command, own in commands
            ]
            try:
                codes = [it.wait(self.patience_s) for it in processes]
            except subprocess.TimeoutExpired as error:
                raise Stalled from error
            finally:
                for it in processes:
                    it.terminate()
                    it.wait()
            output.seek(0)
            rows = [json.loads(line)["in_place"] for line in output if '"in_place"' in line]
        if any(row["wrong"] for row in rows):
            raise SystemExit(f"wrong results from {shlex.join(commands[0][0])}")
        if any(codes):
            raise Stalled
        counts = "cpu_ms", "wire_bytes", "held_bytes"
        return [
            Result([it / 1e3 for it in row["samples_us"]], *map(row.get, counts)) for row in rows
        ]
