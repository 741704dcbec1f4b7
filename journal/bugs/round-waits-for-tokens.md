# A round waited for a request that waited for the round

**Found by** a tester (a model). A clinic without tokens had an API contribution that the next round awaited, or had to ask for other holders.

**Cause.** Its query waited for tokens, which follow the round's close, so the round lasted until its deadline.

**Fix.** An awaited contribution gets one query in each round without tokens. If it needs another, the clinic withdraws it from the round.

**Measured.** The round took 2.9 s after a burst that used up the tokens, and 3 s with the clinic cut off from its peers. The second case also passed before this change.

**Tests.** `test_round_waits_for_no_declaration_without_tokens` and `test_round_repeats_the_waiting_query_of_a_contribution_that_it_awaits`.
