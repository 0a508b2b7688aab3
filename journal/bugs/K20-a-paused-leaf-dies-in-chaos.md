# K20: A leaf dies with no message in `chaos`

**State:** mended. K20's fence is [A5](A5-failed-needs-the-store.md).

**How it showed.** Once, in seed 42 of a campaign at `def55ad`: "leaf0 exited unbidden". Ten more runs of the seed did not repeat it.

**Cause.** That seed pauses `leaf0` for over a second, and switches were then in their launcher's process group. If the shell that started the campaign in the background ends meanwhile, the kernel hangs up on the paused switch.
We built `def55ad`, and ended its shell during that pause. Five runs of five stopped with the same words, and the switch said nothing. Under `nohup` three of three finished, so the signal is SIGHUP.
The first run left no record of its shell, so that this is what befell it is an inference.

The other silent death would be an overflow of the switch's stack. By the call graph of that program's machine code, it needs 27,424 bytes at most, while it boots, of 32,704. A panic says why.

**Fix.** Each switch has had a process group of its own since [a paused rank died in the same way](../outcome-protocol.md#a-paused-rank-that-died-of-sighup). With the shell ended in the same pause, the seed now finishes (two runs of two).

**Test.** `tools/cli/tests/launch.rs`, `the_end_of_the_launchers_shell_harms_no_paused_process`.

**Cost.** None.
