# BU10, BU40, BU41: The README overstated, and fuzz targets lay in a patch

**State:** mended.

**Found by.** A reading of the documents against the journal.

| | How it showed | Fix |
|---|---|---|
| BU10 | Nine fuzz targets and [Z4101](Z4101-a-receipt-for-no-rank-panics.md)'s fix were only a patch | They are in `fuzz`, and `lab/fuzz/tests/corpus.rs` runs their inputs. All 28 targets [have run](../checks.md), and found nothing |
| BU40 | The README did not say that the outside check fails | It does |
| BU41 | Its figures of speed were of a patched build | `benchmarks/readme/tables.py` measures the product itself |

**Cost.** None.
