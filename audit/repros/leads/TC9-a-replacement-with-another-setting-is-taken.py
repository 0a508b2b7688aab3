"""A setting is edited, and a rank is replaced. It is a word that a helper compares, a number divided by the
`world` that `setup()` returns beside the local rank, or a table's entry under a computed key."""

import rig
import whose

names = ["other_number"] if rig.CONTROL else ["other_word", "other_place", "other_table"]
seen = {it: whose.trial(it, False) for it in names}
rig.verdict("RANKS DIFFER" in seen.values(), str(seen))
