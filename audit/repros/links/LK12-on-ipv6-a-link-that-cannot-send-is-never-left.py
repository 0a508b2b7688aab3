"""Three hosts have two rails, each an IPv6 subnet of its own. One link loses all that its host sends.

In the control the rails are IPv4 subnets. HOSTS and SHARE change the size of the job and the loss.
"""

from rig import CONTROL, Job, World, main, os, time, until

HOSTS, SHARE = int(os.environ.get("HOSTS", 3)), float(os.environ.get("SHARE", 1))


def trial():
    with World(HOSTS) as world:
        for h, host in enumerate([] if CONTROL else world.hosts):
            for rail, name in enumerate(world.interfaces):
                host.sh(
                    f"echo 0 >/proc/sys/net/ipv6/conf/{name}/disable_ipv6; ip -4 address flush dev {name}"
                )
                host.sh(f"ip address add fd0{rail + 1}::{h + 1}/64 dev {name} nodad")
        job, node0 = Job(world, range(HOSTS)), world.hosts[0]
        time.sleep(3)
        world.lose("1n0", SHARE, ways=["up"])
        is_left = until(lambda: "node1:n0" in node0.links_out(), 15)
        status = node0.status()
        print(job.remarks())
        what = "was left" if is_left else "had no verdict after 15 s"
        return (
            not is_left,
            f"the link {what}; the job is {status['health']}, with the problems {status['problems']}",
        )


main(trial)
