# Z303: a later call of `train` resumed one that the script had given up

**State:** mended.

Only calls that returned were counted. In a sweep whose first trial ended by the script's own exception, the second had the same number, found the first one's snapshots under torchrun, and ended with its weights.

Every call now counts, and erases the last one's snapshots. Only a script's first call outlives a start, since a script that is started again may skip calls.
The test is `test_a_later_call_never_resumes_one_that_the_script_gave_up`.
