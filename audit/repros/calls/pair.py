"""Runs one program as the ranks of one server, each a process of its own, and gives what they print."""

import os
import secrets
import subprocess
import sys


def run(program, ranks=2, limit=150, port=21100, **more):
    env = (
        {k: v for k, v in os.environ.items() if not k.startswith("GRAYWIRE_")}
        | dict(
            WORLD_SIZE=str(ranks),
            GRAYWIRE_LAUNCH=secrets.token_hex(8),
            MASTER_PORT=str(port),
            GRAYWIRE_DEADLINE="60",
            GRAYWIRE_JOIN_TIMEOUT="30",
            GRAYWIRE_FLIGHTS="off",
            GRAYWIRE_LOG="off",
            OPENBLAS_NUM_THREADS="1",
        )
        | more
    )
    started = []
    try:
        for rank in range(ranks):
            started.append(
                subprocess.Popen(
                    [env["PYTHON"], "-c", program],
                    env=env | {"RANK": str(rank)},
                    stdout=subprocess.PIPE,
                    text=True,
                )
            )
        said = [it.communicate(None, limit)[0].strip() for it in started]
        assert not any(it.returncode for it in started), (
            f"the ranks ended with {[it.returncode for it in started]}"
        )
        return said
    except Exception as error:
        print(f"COULD NOT RUN: {error!r}"[:300])
        sys.exit(2)
    finally:
        for it in started:
            it.kill(), it.wait()
