# A recovery from stale witnesses needs consent

## Problem

A tester, which is a model, lost three of five witnesses and the coordinator, and recovered from the two stale ones. The ledger dropped 269 saves, restarted clinics
served lower versions, no alarm showed, and `audit` passed. That is beyond the fault model, but it must not be silent.

## Options

| Option | Cost |
|---|---|
| Ask for consent whenever fewer than a majority of the witnesses have their disks | It also stops the recoveries that lose nothing, such as after an expiry of all certificates. It misses old disks, which look intact. |
| Check each `Hello` | The epoch's first record is committed by then. It outranks the newer log of a witness that returns, so the loss is already final. |
| **Clinics state what they have seen when they connect, before any epoch; `Hello` is checked too** | A few bytes for each expert in every connection. A clinic that reports false numbers can hold up a start. |

Only the last was built. A coordinator reveals only committed facts, so a clinic's version number, receipt or promotion beyond the adopted log proves a loss. The candidate
then commits nothing, gives up its lease, and repeats the recovery with a back-off or when a witness connects.

`records_lost` raises each expert's last number. The mechanism for lost heads then republishes the kept weights above it, and until then a `Welcome` admits no lower head.
Promotions are numbered by sequence, which a shorter ledger would repeat, so they get an offset, and the kept ones are renumbered with their adopted models.

## Limits

- The evidence is a lower bound. A clinic stores versions, but not receipts, so after its restart it cannot prove the loss of saves alone.
- The lost weights are not adopted from the clinics that serve them, because no record says which contributions they contain.
- A clinic that is absent until the ledger has passed its numbers proves nothing.

## Wrong guesses

- The repeated recovery took the first four answers, and so could omit the returning witness. It now awaits every one that answers.
- A killed clinic's stored weights were one version behind its answers, and that number went to other weights. The evidence now includes `served/`.
- The first version waited without a timeout. By the code, a candidate that was paused after reading the log would take a later epoch's records for lost ones, and wait forever.

**Tests.** `tests/faults/test_stale_recovery.py`, on clusters: consent, a returning witness, and a late clinic.
