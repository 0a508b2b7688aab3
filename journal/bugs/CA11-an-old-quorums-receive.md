# CA11: Under torchft, an old quorum's receive writes in the next quorum

**State:** mended.

**Found by.** The testing of the Python client and the PyTorch backend.

**How it showed.** A late peer's message overwrote a tensor a second after `configure` had returned.

**Cause.** Only collectives were ended. Receives ended with the engine, whose close waited for a send to a paused replica.

**Fix.** The quorum's messages are ended too, and waited for.

**Test.** `test_an_old_quorums_receive_has_ended_though_its_close_waits_for_a_paused_replica`.

**Cost.** A send that nobody has waited for fails at the end of its quorum.
