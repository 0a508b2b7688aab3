"""An operator reaches a rank whose only link is dead through another rank of its machine."""

import json
import os
import shutil

import pytest
from rails import GRAYWIRE, Rails, Shape


class TwoSpellings(Rails):
    """Rank 1 names the job's store by another of its addresses."""

    def _spawn(self, host, command, name, variables):
        if name == "store":
            command = [it.replace("10.8.0.1:", "0.0.0.0:") for it in command]
        if name == "rank1":
            variables = variables | {"GRAYWIRE_STORE": "10.9.0.1:7000"}
        return super()._spawn(host, command, name, variables | {"GRAYWIRE_DETECTION": "off"})

    def ask(self, host, *words):
        command = self.hosts[host].start([GRAYWIRE, *words], env=self._variables(host))
        return command.communicate()[0]


@pytest.mark.skipif(
    os.geteuid() != 0 or not all(map(shutil.which, ["ip", "nft", "ethtool"])),
    reason="it needs root, ip, nft and ethtool",
)
@pytest.mark.xfail(strict=True, reason="OG2: a store is known by its address as it was given")
def test_known_issue_a_rank_that_spells_its_store_otherwise_is_a_sibling(tmp_path):
    with TwoSpellings(Shape(2, ranks=("n0", "n1")), tmp_path) as rails:
        rails.start()
        assert "is drained" in rails.ask(1, "drain", "s0.n1")
        rails.switch.shell("ip link set p1n1 nomaster")
        assert json.loads(rails.ask(1, "status", "--json"))["answering"] == 4
