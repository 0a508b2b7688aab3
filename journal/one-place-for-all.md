# When ranks must prove that they are at one place

Calls are matched by their count. After an error a caller may repeat or skip a step, and Graywire sees only its calls. So it demands a resync with a step, but for callers that one and the same call must have stopped.
Testers of `c39960d5` found several ways in which that exception, or the step itself, proved too little.

| Bug | What was believed | What is asked now |
|---|---|---|
| [CK11](bugs/CK11-an-acknowledged-commit-is-taken-for-a-failure.md) | A caller reads what `acknowledge` says | A step, if a call that raised had committed |
| KN8's third form | Callers that give no step have had equal errors | A step, from one that has recovered and called again with no success |
| [NA6](bugs/NA6-a-regrowth-with-no-step-is-accepted.md) | A shrunk communicator is the same as its origin | A step, from one that comes back with calls made |
| [NA1](bugs/NA1-a-regrowth-takes-two-histories-for-one.md) | Equal steps are equal states | A copy of the state, after work apart |
| [NA7](bugs/NA7-shrink-group-resyncs-a-replacement-with-no-state.md), [NA8](bugs/NA8-a-rank-that-missed-a-resync-needs-no-step.md) | A caller is at the step of its last resync | A step, if that resync failed or followed a mismatch |
| [NA9](bugs/NA9-a-recovery-that-times-out-is-spared-the-step.md) | Every error is that of a counted call | A step, after a `recover` that timed out |
| RB13 | Any collective brings the state | A step that has moved |

Each costs some sound programs a resync or a warning. That was the reason for leaving CK11 and RB13 before. A refusal can be mended by its caller, and a wrong sum cannot.

## Choices

- **Where CK11 is refused.** `acknowledge` could raise, but the peers would then wait for their deadline. It marks the caller as adrift instead, so its next call fails at once for all, and their retries raise `ResyncNeeded`.
- **KN8.** To refuse after any call that follows an error would refuse DDP, which starts its next bucket after it has heard of the last. So only a call after a join counts.
- **NA1, by the returning rank.** It could say that it was out. But it cannot know whether the others worked, and every planned regrowth would raise.
- **NA1, by the members.** They know that they worked after an error, and that their step has moved, so it is no constant. This was chosen. The flag is dropped on a second try, or the loop could never agree, and any rank raises it again after an error in that step, because a copy of several calls may have failed midway.
  A first version let the members keep it until their step moved, and let only them count for the highest step. A second tester broke both ([FA1](bugs/FA1-the-highest-step-is-below-one-that-was-given.md), [FA3](bugs/FA3-a-loop-that-resyncs-until-all-agree-never-ends.md)).

## Not mended

- **KN4 and KN7,** a step that is repeated after the program's own exception. To label DDP's calls by the optimizer's count of steps was considered, and not built. Sound ranks differ in that count: a replacement, a rank with no optimizer, and one that has left by `join`. Each would be refused for good, since no resync evens it.
- **A constant step through a regrowth** gets no mismatch, since such programs have no handler for one. They compare their states themselves, and one that compares only its count of steps has NA1's bug in its own code.
