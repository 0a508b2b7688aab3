# Y2: One array in two open calls ends as a mixture

**State:** mended.

**How it showed.** Four ranks each started two all-reduces of one array of ones, as for a tied weight. Both calls were OK, and left a mixture of 4, 7, 10, 13 and 16. The documents forbade it, and nothing refused it.

**Cause.** One call's result is written while the other's input is read.

**Fix.** The Python binding keeps two interval trees for the whole process, of the memory that open calls read and write (`crates/python/src/claims.rs`). A call claims its ranges as it starts, and is refused
with `ValueError` if either it or an open call would write shared bytes. That covers all communicators, and sends and receives. Rust needs no check, since a request owns or borrows its buffers.

- *To order such calls,* as PyTorch's groups do, would hide a mistake: the tied array would be summed twice.
- *A claim ends when the engine lets go,* not when the caller waits. A program may know from a later call, or from a reply, that an earlier one has ended, and must not be refused. So a second call that
  comes just after the first has ended is accepted, and is right.
- *A claim is made as the call starts,* not as it is described. Otherwise a call that a signal had kept from starting would hold its array for as long as the traceback lived.
- *Under PyTorch the refusal is counted.* Its error comes at the wait, and a later call would otherwise have taken its place.
- *A tensor that goes through a copy* is hidden from the binding, so `torch/_copies.py` looks it up among other groups' open calls. Overlap of spans would refuse two columns of one matrix,
  which share nothing. The first try therefore refused only equal spans, and missed a column beside its whole matrix, a tensor in a list, and `PREMUL_SUM`'s input.
  Now an interval tree finds the spans that overlap, and NumPy's `shares_memory` decides whether the views share a byte.

**Test.** `python/tests/test_overlaps.py`.

**Cost.** A few operations on a balanced tree for each call.
