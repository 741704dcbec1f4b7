# Check of the test changes in 0.2.1

The checker is a model that wrote none of these changes. It read every removed or changed line of `git diff d246a43 554edc5 -- tests benchmarks/faults`,
and compared each deleted expected failure with its successor. `benchmarks/faults` did not change.

## Weaker, and restored

The product passes each stricter form.

| Change | What was lost |
|---|---|
| 29afd7c, `test_request_limit.py` | It ignored every failure of `doctor`. Now only the byte allowance may fail a check, which is a known issue. |
| b4e691e, `test_adapter.py` | Three refusals rightly became comparisons with a reference, but the clinic without the checkpoint lost its test. |
| 90f703d, `test_negation.py` | Expected failures on features became tests of labels, which accept an abstention. That is what the docs promise, and training keeps an expected failure. A negated list's middle item lost its case. |
| `test_legacy_history.py` | The fixed test had another expert than the expected failure. It has both now. |
| 5c6d1f8, `test_released_networks.py` | One case allowed `too_few_shared_updates` in any round. Now only the round of the two restarts may lack a shared merge. |

## Weaker, with a reason

| Change | Verdict |
|---|---|
| 7128953, c4dc65b and 2a03d2d, `test_disk_limits.py` | Weaker by themselves. 13db930 restored both assertions, with the same seeds and limits, as strict expected failures. |
| 8028a68, `test_restarts.py` | 5fe5481 required a restarted author to serve its merge when the open round closes. The protocol promises that only for an absence of up to 2 s. On the virtual clock it holds after 1.68 s, which is now a case, and not after 2.18 s. On processes, the old form would time the restart. |
| f95e999, `test_deployment.py` | The request after the flood has an invitation. That one without it is refused is a known issue with its own expected failure. |
| 9ebe915, `test_first_norm_history.py` | A trainer without exports now delays API deltas, as documented, and the opposite assertion has a test. |
| `test_absent_trainers.py` | Four of its five cases pass unchanged. The fifth needs `has_training_notes` in the greeting, as its successor has. A clinic of 0.2.0 does not send it. |

## As strict

| Change | Reason |
|---|---|
| e141b65, 61d4f19 | A changed status, 200 for a misnumbered retry and 503 for a stalled body, is documented and compared exactly. |
| 11577c4 | Only the awaited message moved. |
| 21f77e7 | It only adds a test. |
| Expected failures for an outage, stale deltas and cut-off holders | They got harder faults, and each original fault has a plain test. |
| The other expected failures that became plain tests, and the harnesses | The final assertions remain. |
