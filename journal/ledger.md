# The ledger lives on witnesses

**Problem.** P1 counts the coordinator as a node, so its disk may be lost or rolled back, and it has no second machine.

**Options.** etcd or a PostgreSQL standby would make the operator run a second distributed system across clinics. We
replicate a log to five clinic processes instead, with Raft's append rule and no election. A preliminary randomised model
lost records with a plain majority of promises, and none with a majority plus one, which covers a witness that forgot.

**Further decisions.**

- The unit of the chain is a batch, and a snapshot is a batch too. Witnesses then store opaque bytes, and recovery is
  "read from the last committed snapshot". Each batch names that snapshot, because installing an uncommitted one could
  move a witness's position backwards.
- The state machine runs ahead of the log, and every outgoing message waits for the commit of the records before it. One
  rule replaces a "committed" flag on each fact.
- A refusal claims an absence, which a superseded coordinator cannot know. It therefore forces a commit, of an empty batch
  if need be.
- The coordinator's own copy is one more candidate in recovery. It holds only committed batches, so adopting it is safe,
  and it saves the download when it is current.
- The state keeps the authors of each base in the staleness window only. An older retry is answered from an index of the
  history, or with 503 while that is still being copied.

**Bugs found by the simulation and the history checker.**

| Bug | Cause | Fix |
|---|---|---|
| The ledger hung after a 1.6 s partition | Witnesses had fsynced a batch whose acknowledgement was lost. On reconnection nothing was left to send, so nothing was acknowledged. | A matching position counts as an acknowledgement. |
| Recovery raised its epoch for ever (1 schedule in 1,000) | A witness installed at snapshot S, whose last batch still named the snapshot before S. | Read from the later of the two. |
| A superseded coordinator committed (1 in 2,500) | It kept an acknowledgement from a wiped witness, and got another from a second one wiped much later. | Acknowledgements expire after 10 s. No rule without time can tell a rolled-back witness from an intact one. |
