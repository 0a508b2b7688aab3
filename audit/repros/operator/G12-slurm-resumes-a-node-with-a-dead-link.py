#!/usr/bin/env python3
"""A host's link to a switch with no agent loses its carrier, and the agent is then restarted with the same --state.

It must still name the link: `slurm-drain` keeps its list in /run, so after a reboot, or a stop and a start, it resumes
the node unless it is told again. With --control the agent is not restarted.
"""

import secrets
import time

from rig import CONTROL, GRAYWIRE, PYTHON, World, main, until

ASK = "import socket; s = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET); s.connect('\\0graywire-agent'); print(s.recv(9999).decode())"


def trial():
    with World(1) as world:
        host, key, hook = world.hosts[0], world.folder / "key", world.folder / "hook"
        key.write_text(secrets.token_hex(16))
        hook.write_text('#!/bin/sh\necho "hook $GRAYWIRE_INTERFACE $GRAYWIRE_VERDICT"\n')
        key.chmod(0o600)
        hook.chmod(0o700)
        command = [GRAYWIRE, "agent", "nic*", "--key-file", key, "--state", "state", "--hook", hook]
        agent = host.start(*command)
        until(lambda: "hook nic1" in agent.text(), 20, "the agent")
        world.switch.ip("link set dev h0-nic1 down")
        until(lambda: "hook nic1 sick" in agent.text(), 10, "a verdict")
        if not CONTROL:
            agent.terminate()
            agent.wait(10)
            agent = host.start(*command)
        time.sleep(7)
        faulty = host.run(PYTHON, "-c", ASK).stdout.strip()
        told = [line for line in agent.text().splitlines() if line.startswith("hook")]
        return (
            "nic1" not in faulty,
            f"nic1 has no carrier; the agent lists {faulty}, and has told {told}",
        )


main(trial)
