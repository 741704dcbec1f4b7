# `peermoe check` did not read a promoted network's default channel

Found by a tester (a model), by reading. Since the approval gate, every prediction of the checker named `channel: latest`.

Predictions without minimum versions now name no channel. An answer from `approved` must have a version that the ledger shows as adopted by that clinic, and a clinic must
return neither to an earlier one nor to `latest`. It does not compare the answers themselves.

Test: `test_default_channel_serves_adopted_promotions_in_order`.
