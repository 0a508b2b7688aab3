# X9405: With `GRAYWIRE_STORE` and no torchrun, a second `init_process_group` is no new job

**State:** open.

**Found by.** An independent tester of operations.

**How it shows.** Each rank makes the default group, destroys it, and makes it again. All are then replacements in the first job. So a rank that is early fails the sends that others have yet to make in the first, with `StepFailed`, and a second job of another size is refused. No result is wrong.
To avoid it, set `GRAYWIRE_ATTEMPT` to a new name, the same on all ranks, before each `init_process_group`.

**Cause.** With a store given, `graywire.torch.init_process_group` has no rendezvous, so that rank 0 can be replaced. The process takes the latest attempt, and in it its own rank again.

**Test.** `python/tests/test_rendezvous.py`: `test_a_second_default_group_is_a_new_job_though_the_store_is_given`, whose case with no attempts is expected to fail.

**What was weighed.** A process that has joined could go on to the next attempt, as torchrun's new workers do ([X9407](X9407-a-restart-by-torchrun-sums-a-lingering-rank.md)). But a new process that meets such survivors usually comes first, while they still wait for a deadline. It would wait in the old job for good,
where now they all meet. It would have to leave its join when another attempt is listed, which has not been built.
