# Z203: Ordinary set-ups in which Gloo starts, and Graywire did not

**State:** mended.

| Set-up | Cause | Fix |
|---|---|---|
| Containers on the host's network; a read-only `/tmp` | Ranks met under `TMPDIR` | They meet at an abstract socket |
| The master's name leads to 127.0.1.1 on the master | Only that name was tried | The route to another rank, or a NIC that is named |
| One start in 300 under PyTorch | A port was found, let go, and then bound | The store is listening before any rank is told |
| A neighbour has `MASTER_PORT` + 1 | No launcher reserves it | The store then takes `MASTER_PORT` |
| `--virtual-local-rank`: one NIC carried 82% | `LOCAL_RANK` is 0 on every rank | It is worked out from torchrun's other numbers |
| etcd kept every job's keys, was called slow when full, and its URLs were refused | | Leases, an error of its own, and those forms |

See [store-without-files.md](../store-without-files.md).

**Test.** `python/tests/test_starts.py`, `settings/launcher/tests.rs`, and the last two of `crates/store/tests/etcd.rs`.
