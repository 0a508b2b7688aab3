# Z2304: Two planted lies crash the outside check before its summary

**State:** mended.

**How it showed.** With seed 230941, a run that had `trees-store`, and one that had `run-hosts` without `run-launchers`, each ended in a `KeyError` after the trials' lines. The first happens in every whole run.

**Cause.** `every_rank_dials_the_store` is given to the first judge, but its records are of the callers in `recovery/`. `spares_are_three_seconds_late` can move a start beyond the record's end.

**Fix.** Move the first to `recovery/lies.py`, and keep the second's times within the record. With that, `--judge` caught all 13 lies in the same records.

**Test.** `audit/check/run --only trees-store`.

**Cost.** None to the product. Each trial is still judged, and its ruling is kept with `--keep`.
