# ST16: A rootless container ignores root's agent

**State:** open.

**Found by.** The testing of starts, at `7c2265bb`, whose lines are cited. No fix has been tried.

(D50). 4/4, 0/3. Root appears as 65534 (`watch/src/agent.rs:128`), so the job stays on a condemned NIC. Fix: offer a socket under `/run`, and log the refusal.

**Test.** `audit/repros/starts/ST16-a-rootless-container-ignores-the-agent.py`.
