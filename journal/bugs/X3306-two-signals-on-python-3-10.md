# X3306: On Python 3.10, two signals together leave an interrupted call unfenced

**State:** mended.

**How it showed.** Under a storm of pairs of signals whose handlers raise, over a quarter of the interrupted calls were counted and not fenced, so a loop that called again would add twice. Later Pythons had none.

**Cause.** Python 3.10 runs a handler that is due before the first instruction of an `except` clause. The second exception thus passed over the clause that fences.

**Fix.** On the main thread, native code runs the guarded action and fences if it raises.

**Test.** `python/tests/test_signals.py`, `test_a_second_exception_on_the_way_to_the_guards_clause_still_fences`.

**Cost.** One more native call in each call and each wait.
