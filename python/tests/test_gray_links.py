"""In every layout, each link in turn loses frames, and the hosts must leave it and take it back.

The suite runs a selection. `WHOLE_TABLE=1` runs every cell, which takes about an hour and a half.
Nothing here depends on speed, which `benchmarks/direct-links/measure.py` measures.
"""

import itertools
import os
import shutil

import pytest
from network import NICS
from rails import Rails, Shape

ALL_NICS, OWN_NIC = ("n0,n1",), ("n0", "n1")
UP, DOWN = "up", "down"
LOSS = 0.05

SELECTION = [
    (Shape(3, ranks=OWN_NIC), UP),
    (Shape(2, lost=1), UP),
    (Shape(3, plain="ports"), DOWN),
    (Shape(3, ipv6=True, ranks=OWN_NIC, lost=2, plain="its ports"), UP),
]
SHAPES = itertools.product(
    range(2, 6),
    [False, True],
    [ALL_NICS, OWN_NIC],
    [0, 1],
    ["all", "ports", "its ports", "one host"],
)
TABLE = [(Shape(*shape), way) for shape in SHAPES for way in (UP, DOWN)]


@pytest.mark.skipif(
    os.geteuid() != 0 or not all(map(shutil.which, ["ip", "nft", "ethtool"])),
    reason="it needs root, ip, nft and ethtool",
)
@pytest.mark.parametrize(
    ("shape", "way"), TABLE if os.environ.get("WHOLE_TABLE") else SELECTION, ids=str
)
def test_each_link_is_left_and_taken_back(shape, way, tmp_path):
    with Rails(shape, tmp_path) as rails:
        rails.start()
        for host, nic in itertools.product(range(shape.hosts), range(NICS)):
            assert_left_and_taken_back(rails, host, nic, way)


def assert_left_and_taken_back(rails, host, nic, way):
    link, other = f"s{host}.n{nic}", (host + 1) % rails.shape.hosts
    # Two hosts cannot tell which end of their rail is faulty, and either takes the rail with it.
    suspects = {link, f"s{other}.n{nic}"} if rails.shape.hosts == 2 else {link}
    rails.lose(host, nic, way == UP, LOSS)
    rails.eventually(
        f"{link} is left", lambda: False in map((rails.sick_links(other) or {}).get, suspects)
    )
    rails.await_step()
    assert set(rails.sick_links(host) or {}) <= suspects, rails.remarks()
    rails.lose(host, nic, way == UP, 0)
    rails.eventually(f"{link} is taken back", lambda: rails.sick_links(other) == {})
