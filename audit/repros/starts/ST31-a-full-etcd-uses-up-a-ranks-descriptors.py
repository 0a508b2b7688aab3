#!/usr/bin/env python3
"""etcd reaches its quota while a job runs, and a rank is then replaced. An operator makes room 60 s later.

The ranks have the usual 1,024 descriptors, and the default join timeout of 600 s, so the replacement must
then join. --control makes room after 2 s.
"""

import json
import subprocess

import rig


def trial():
    rig.program(
        "script.py",
        """
        import array, graywire, resource
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
        record = open(os.environ["RECORD"], "a", buffering=1)
        try:
            comm = graywire.init(deadline=2)
            while True:
                try:
                    if comm.failure or comm.must_resync:
                        comm.resync(0)
                    comm.all_reduce(array.array("q", [1]))
                    open("stepped", "w").close()
                    time.sleep(0.1)
                except (graywire.StepFailed, graywire.Fenced, graywire.ResyncNeeded):
                    pass
        except Exception as error:
            record.write(f"error {error!r}\\n")
    """,
    )
    url, hosts = "http://10.9.0.254:2379", [rig.host(it) for it in (1, 2, 3)]
    command = ["env", "ETCDCTL_API=3", "etcdctl", "--endpoints", url]
    etcdctl = lambda *words, **more: subprocess.run([*command, *words], capture_output=True, **more)
    rig.start(
        [
            "etcd",
            f"--quota-backend-bytes={4 << 20}",
            f"--listen-client-urls={url}",
            f"--advertise-client-urls={url}",
        ]
    )
    job = dict(
        GRAYWIRE_KEY=rig.os.urandom(16).hex(),
        GRAYWIRE_LAUNCH="0c6e",
        WORLD_SIZE=3,
        GRAYWIRE_STORE=url,
    )
    launch = lambda rank: rig.start(
        [*hosts[rank], rig.PYTHON, "script.py"], RANK=rank, GRAYWIRE_INTERFACES="eth0", **job
    )
    ranks = [launch(it) for it in range(3)]
    rig.need(lambda: rig.os.path.exists("stepped"), 60, "the job's start")
    rig.need(
        lambda: b"space" in etcdctl("put", "other", input=b"x" * (1 << 20)).stderr,
        20,
        "the filling of etcd",
    )
    ranks.pop().kill()
    ranks.append(launch(2))
    rig.until(lambda: rig.record("error"), 2 if rig.CONTROL else 60)
    counts = [len(rig.os.listdir(f"/proc/{it.pid}/fd")) for it in ranks]
    revision = json.loads(etcdctl("del", "other", "-w", "json", check=True).stdout)["header"][
        "revision"
    ]
    for words in [
        ("compact", "--physical", str(revision)),
        ("defrag",),
        ("alarm", "disarm"),
        ("put", "room", "1"),
    ]:
        etcdctl(*words, check=True)
    mended_at = rig.time.time()
    goes_on = rig.until(lambda: rig.os.path.getmtime("stepped") > mended_at, 30) and not rig.record(
        "error"
    )
    return (
        not goes_on,
        f"the ranks had {counts} descriptors, and once etcd had room the job {'went on' if goes_on else 'did not go on'}",
    )


rig.main(trial)
