"""Starts each library's job on the hosts, and reads what it measured."""

import itertools
import json
import os
import secrets
import shlex
import statistics
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from case import Case
from hosts import Hosts

_HERE = Path(__file__).parent
_ports = itertools.count(20_000, 10)


class Stalled(Exception):
    """The job failed, or did not end in time."""


@dataclass(frozen=True)
class Result:
    ms: float
    #: A rank's processor time in a call, and what a host sent in one, where the entrant counts them.
    cpu_ms: float | None
    wire_bytes: float | None


@dataclass(frozen=True)
class Job:
    hosts: Hosts
    ranks_a_host: int
    sum: str
    data: str
    patience_s: float

    @property
    def size(self) -> int:
        return len(self.hosts.hosts) * self.ranks_a_host

    def library(self, python: str, cases: list[Case]) -> dict[Case, Result]:
        """Graywire's Rust library, by `graywire perf`."""
        results = {}
        for case in cases:
            if case.operation not in ("buckets", "skewed", "send_recv"):
                dtype = {"bf16": "bfloat16", "f32": "float"}[case.dtype]
                size, (warm, timed) = case.size_bytes, case.calls
                words = f"-b {size} -e {size} -w {warm} -n {timed} -d {dtype} --json".split()
                test = case.operation.replace("_", "-")
                (results[case],) = self._ranks([python, "-m", "graywire", "perf", test, *words])
        return results

    def pytorch(self, python: str, backend: str, cases: list[Case]) -> dict[Case, Result]:
        command = [python, str(_HERE / "torch_rank.py"), backend, self.data]
        return dict(zip(cases, self._ranks(command + [it.name for it in cases]), strict=True))

    def mpi(self, algorithm: int, cases: list[Case]) -> dict[Case, Result]:
        """Open MPI's all-reduce. Algorithm 0 is its own choice, 5 its ring, and 6 Rabenseifner's."""
        if not (cases := [it for it in cases if it.operation == "all_reduce"]):
            return {}
        program, agent = self.hosts.folder / "mpi_rank", self.hosts.folder / "enter"
        addresses = [f"10.0.0.{host + 1}" for host in range(len(self.hosts.hosts))]
        if not program.exists():
            source, flags = _HERE / "mpi_rank.c", ["-O3", "-march=native", "-lm"]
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
            "coll_tuned_allreduce_algorithm": algorithm,
        }
        command = ["mpirun", "--allow-run-as-root", "--bind-to", "none", "-np", str(self.size)]
        command += ["--host", ",".join(f"{it}:{self.ranks_a_host}" for it in addresses)]
        # Its scratch buffers would otherwise be mapped and cleared afresh in every large call.
        command += ["-x", "MALLOC_MMAP_MAX_=0", "-x", f"MALLOC_TRIM_THRESHOLD_={1 << 32}"]
        command += [word for name, it in settings.items() for word in ("--mca", name, str(it))]
        words = [f"{it.dtype}:{it.size_bytes}:{it.calls[0]}:{it.calls[1]}" for it in cases]
        results = self._run([([*self.hosts.on(0), *command, str(program), *words], {})])
        return dict(zip(cases, results, strict=True))

    def _ranks(self, command: list[str]) -> list[Result]:
        interfaces = ",".join(self.hosts.interfaces)
        shared = {
            "MASTER_ADDR": self.hosts.master,
            "MASTER_PORT": str(next(_ports)),
            "WORLD_SIZE": str(self.size),
            "LOCAL_WORLD_SIZE": str(self.ranks_a_host),
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_LAUNCH": secrets.token_hex(8),
            "GRAYWIRE_SUM": self.sum,
            "GRAYWIRE_INTERFACES": interfaces,
            "GLOO_SOCKET_IFNAME": interfaces,
            "OMP_NUM_THREADS": "1",
            "TORCH_CPP_LOG_LEVEL": "ERROR",
            "PYTHONWARNINGS": "ignore",
        }
        ranks = []
        for rank in range(self.size):
            host, local = divmod(rank, self.ranks_a_host)
            own = {"RANK": str(rank), "LOCAL_RANK": str(local)}
            ranks.append((self.hosts.on(host) + command, shared | own))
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
        return [
            Result(
                statistics.median(row["samples_us"]) / 1e3, row.get("cpu_ms"), row.get("wire_bytes")
            )
            for row in rows
        ]
