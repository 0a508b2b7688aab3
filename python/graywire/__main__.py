"""The ``graywire`` command."""

import signal
import sys

from graywire import _native


def main() -> int:
    # Python's own handler would only set a flag, at which the command never looks.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    # With -P, nothing in the working directory can be mistaken for this package.
    return _native.main([sys.executable, "-P", "-m", "graywire"], ["graywire", *sys.argv[1:]])


if __name__ == "__main__":
    sys.exit(main())
