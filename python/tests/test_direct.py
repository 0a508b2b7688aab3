"""Direct mode, on real interfaces, with faults that are the kernel's and not Graywire's own."""

import namespaces
import pytest
from against_gloo import train

pytestmark = pytest.mark.skipif(not namespaces.available(), reason=namespaces.NEEDS)


def test_ddp_goes_on_through_a_lossy_and_a_dead_nic_with_the_same_weights():
    runs = [train("graywire", loss, hosts=2, nics=2, steps=12, width=64) for loss in (0, 0.05, 1)]
    assert all(run.weights for run in runs), [run.output for run in runs]
    assert len({run.weights for run in runs}) == 1
    assert [run.dropped > 0 for run in runs] == [False, True, True]
