"""A drawn seed goes by keyword, by a method, by argparse's default, or stands beside a branch that is not taken."""

import rig
import whose

whose.resumes(*(["positional"] if rig.CONTROL else ["keyword", "method", "argparse", "branch"]))
