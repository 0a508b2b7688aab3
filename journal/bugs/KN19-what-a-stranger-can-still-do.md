# KN19, KN20, KN22: What a stranger can still do

**State:** by design.

**Found by.** A reading of the documents.

| | Ruling |
|---|---|
| KN19: with `GRAYWIRE_AUTHENTICATE_DATA=false`, a stranger can change a sum that goes by RDMA, or fake a rank's exit, which the guards against two jobs believe | That is what the setting gives up. It is not the default, and GPUDirect is refused without it, since a host cannot check bytes that it never sees |
| KN20: with no key, the plugin's secret crosses NCCL's bootstrap in the clear | Whoever reads that bootstrap can join NCCL itself. `GRAYWIRE_KEY` protects Graywire's part, and weak keys are refused. Secrecy is not promised |
| KN22: a stranger can take a port, write to PyTorch's store, or flood | These are the machine's, PyTorch's and the network's to prevent. None changes a result |

**Test.** `tools/cli/tests/network/strangers.rs`.
