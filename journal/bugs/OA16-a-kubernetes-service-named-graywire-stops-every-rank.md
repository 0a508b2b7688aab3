# OA16: A Kubernetes service named `graywire` stops every rank's `init`

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** With that service's variables set, `init` refused `GRAYWIRE_PORT`. No cluster ran.

**Cause.** It was taken for a slip of `GRAYWIRE_PORTS`.

**Fix.** A variable whose value is a service's address is not checked.

**Test.** `crates/settings`, `a_kubernetes_service_named_graywire_is_no_slip`. It was not run on the old code, on which the bug's script failed.

**Cost.** None.
