# K26: An average of integers wraps before it is divided

**State:** mended for averages. `ordered` is [the caller's choice](K15-what-cannot-be-had-by-design.md).

**Found by.** A reading of the documents.

**How it showed.** Two `u8` of 200 averaged to 72, as they do under NCCL.

**Cause.** The sum wrapped at the type's width before it was divided.

**Fix.** The partials of such an average are two bytes wider for each element, which holds a sum over 65,536 ranks. The result is the true average, rounded toward zero.

**Test.** `an_average_of_integers_does_not_wrap` in `crates/graywire/tests/limits.rs`, and `crates/sum/tests/native.rs`.

**Cost.** Those partials are 1.25 to 3 times as large, and their arithmetic is not vectorised. Other reductions are unchanged.
