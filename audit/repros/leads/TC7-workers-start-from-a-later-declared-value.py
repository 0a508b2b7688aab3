"""The workers' data set reads a declared object that has a `state_dict`. The control's is a SimpleNamespace."""

import rig
import batch

batch.os.environ["KILLS"], control, rig.CONTROL = "[(1, 7)]", rig.CONTROL, False
batch.same_bits_or_refused("l_namespace" if control else "l_object")
