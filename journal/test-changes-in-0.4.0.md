# Check of the model replacement, and of the test changes in 0.4.0

The tester is a model, and wrote none of the code or the tests that it checked.

## Model replacement

Local clusters of 4 to 8 nodes with synthetic notes went through about 30 replacements: labels, columns, the vocabulary, `builtin`, `transformer` and `neural`. The runs included state
written by 95447e04, storage peers, later joins, concurrent commands, and a kill, pause, wipe or old disk during nine of them and one rollback. No approved answer changed, no version went backwards,
and all 9 acknowledged API deltas of the run with faults were merged.

| Bug | Found by | Fix |
|---|---|---|
| Another unit passed the check, and clinics then read unchanged numbers in it | A cluster | Refused. A clinic's own unit already converts. |
| With 24 or 64 labels, reordering them permuted the gate | Reading | The shipped models' label tensors are named. |
| A custom model's label axis other than the first stayed in the old order | Reading | With an equal label count, no axis can be recognised, so no weights stay. |
| After a restart, the policy promoted a refused release over an operator's newer one | Reading | It compares only a release that it has just created. |
| The policy ended or extended an operator's trial of a scheduled release | Reading | The ledger's state says who promoted last. |
| A conversion dropped remainders of release 0.2, which can hold most of a merge | Reading | Refused until a round has added them. |
| The third change in 15 s disconnected 5 clinics for over 160 s | A cluster | Open. In the simulation each change costs about 160 kB, and 400 to 430 s once the tokens are used up. |

Wrong guess: `label_order` is measured only in the first four updates, so a new, unordered label might never be learned. With 12 simulated clinics, its recall was 0.91 after ten rounds,
against 0.97 with a new measurement, and the overall accuracy was higher (0.67 against 0.63). It stays.

## Changed tests

| Change | Verdict |
|---|---|
| The checker skips `rollback_digest` for conversions | Weakened: any record could claim it. It now needs a `model_replaced` before it, and no unmerged contribution. |
| The oracle's fold tolerance (07e0ce55) | Weakened: 25 times wider for every merge of a folding network. In 30 schedules only folds needed it, so only folds and late terms have it now. |
| Seeded weights without holders | Too wide: it covered merges, and the founding model's digest under another model. It now covers rollbacks to the current initial weights. |
| `test_request_limit` | Weakened: the delayed call no longer had to succeed. The old test passed, so nothing was hidden. The assertion is restored. |
| `test_ledger_copies` restarts only after repair (1c1a94ce) | Eased. With the earlier setup, seed 0 still lacks third copies 300 s after the restart, for want of tokens. That setup is now an expected failure. |
| An empty version during a pause (25d459e2); the waits in `test_disk_errors` and `test_round_stalls` | Accepted. The version must keep its digest, and the final assertions are unchanged. |
| A refusal for withdrawn shared parts is not final (3d3bff6b) | Accepted. The operator oracle separately rejects a save from those parts. |
| A checkpoint's deferred expiry (4d9ed3f9) | Accepted: one checkpoint fewer, and only for a requested rollback's target. |
| Two storage peers in each merge (95447e04) | As strict. Another assertion shows that each peer holds blobs. |
| Retention stops at a conversion | A documented limit. The release of the previous model is checked instead. |
| The replacement oracle | Accepted. It exempts rounds that only merge, and their successors, from the interval. It has no personal parts and no change of shape. |
| Mutation `no-redial-limit` | Accepted. It now removes both of two defences, so it does not show that each is needed. |
| `test_history_download`, `test_shifts`, the restart timeouts, three hourly schedules, the upgrade from the first release | Stricter |
| The checker polls less often above 100 clinics; the neural precomputation may repeat a forward pass; the trainer's niceness | They follow changes of the design, and cover no promise less. |

## Second check

Another model, which wrote none of these changes, checked the tightenings above and every change to an existing test from 7756fabe to dcbeae7f, apart from dcbeae7f itself.

| Change | Verdict |
|---|---|
| The four tightenings (8dc01e0e, 35d859fd) | Accepted. A network without folds could newly get the fold's tolerance through a wrong generation, which is now excluded. |
| `hot_clinic_fraction=1` in `test_changed_peer_address` (ce050b7b) | Accepted for the new address, but **the failure showed a regression**. In the simulation, nine experts that never train put a load of 5.7 groups on the fastest peer, which lost the shared parts. That setup is now an expected failure. |
| `test_byte_limits` scales with `DIAL_BYTES` (fddd7bd9) | Eased from 57 to 58.3 s without an edit. The estimate is 57.6 s, so 57 cannot return while the advance covers its token requests. The bound is now 58 s, and scales only with the handshake. |
| `test_placement` lost `take_new_holders` (823e941f) | Half ported: nothing showed that authors connect to a new holder between rounds. `test_advance_connections` does, and fails without those connections. |
| `test_batches` (823e941f) | Weakened: it no longer checked who gets an assignment. Restored. An advance assignment may name holders, because the expert stays undecided. |
| `test_peers` | As strict. Its two cases still ask one responder and two, by the term count that now decides. |
| `test_disk_limits`, `test_health_record`, `test_sql`, `test_round_tail`, `test_token_waits` | Only additions |

Not checked independently: since dcbeae7f, `test_differential_privacy` multiplies the noise by the divisor, and measures the sensitivity with a divisor of 1. Its limits are unchanged.
