# TB11, TB15, TB19: Yet more sound scripts are refused

**State:** partly mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** With no fault: a dataclass with slots, an autocast context that is used again, a constant set of parameters, an object that saves an FSDP2 model itself, `PostLocalSGDOptimizer`, a frozen FSDP2 teacher that is not declared, `ZeroRedundancyOptimizer` with bucket views, `torchdata.nodes`, DDP's `join`, and `vector_to_parameters`.

**Cause.** Each changes something that is neither declared nor brought back by its own load.

**Fix.** The first three are taken, and so are `PostLocalSGDOptimizer`, ZeRO's bucket views and `vector_to_parameters`. To save the averager's count was not enough for the first of those, since averaging moves the parameters into one flat tensor. A load now does that too (`flats.py`). The teacher must be declared. Still refused: an object that saves an FSDP2 model itself, `torchdata.nodes` and `join`. No fix was tried for them.

**Test.** `tb10_tb11_`, `tb11_`, `tb15_` and `tb19_` in `test_train_kinds.py`. `test_known_issue_tb11_` is expected to fail.

**Cost.** None.
