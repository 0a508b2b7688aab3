#!/usr/bin/env python3
"""One rank on each host uses two NICs. node2:nic1 loses 5% three times, and leaves service each time.

`graywire_nic_reroutes_total`, on which GraywireLinkFlaps fires, must rise for that link and no other.
With --control each NIC has a rank of its own.
"""

from rig import CONTROL, Job, World, main, until


def trial():
    with World(3) as world:
        head = world.hosts[0]
        Job(world, [0, 0, 1, 1, 2, 2] if CONTROL else [0, 1, 2])
        named = set()

        def sick():
            links = {f"{it['host']}:{it['interface']}" for it in head.status()["sick_links"]}
            named.update(links)
            return links

        for _ in range(3):
            world.lose({"h2-nic1": 0.05})
            until(lambda: "node2:nic1" in sick(), 20, "a verdict")
            world.lose({})
            until(lambda: not sick(), 45, "the link's return")
        counts = {}
        for name, labels, value in head.metrics():
            if name == "nic_reroutes_total":
                link = f"{labels['host']}:{labels['interface']}"
                counts[link] = max(counts.get(link, 0), int(value))
        alerts = {link for link, count in counts.items() if count >= 3}
        return alerts != {
            "node2:nic1"
        }, f"status named {sorted(named)}; the alert is for {sorted(alerts)}; reroutes: {counts}"


main(trial)
