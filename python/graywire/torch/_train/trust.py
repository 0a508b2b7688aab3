"""Says whose globals and classes are not sealed. Their instances are."""

import os
import sys
import sysconfig
from collections.abc import Container
from typing import Any

#: Python's standard library is trusted too.
PACKAGES = {"graywire", "numpy", "torch", "torchdata", "tqdm", "transformers"}
_STANDARD = os.path.dirname(os.__file__), sysconfig.get_config_var("DESTSHARED")


def is_trusted(module: Any, ignored: Container[str] = ()) -> bool:
    package = str(module).partition(".")[0]
    if package in PACKAGES or package in ignored:
        return True
    if package not in sys.stdlib_module_names:
        return False
    # A script's own module may have the name of one of Python's.
    file = getattr(sys.modules.get(package), "__file__", None)
    return not file or file.startswith(_STANDARD)
