# A review of differential privacy, the health record's interfaces and key rotation

The tester is a model that wrote none of this code. It used synthetic notes, local clusters and PostgreSQL 15 on loopback, at 35d859fd.

| Fault | Cause and fix |
|---|---|
| One slow, live clinic of ten cost a private round, and its budget | The straggler timer ignored the smallest sum. A late clinic was also never awaited again, because that takes a saved contribution. The reducer now awaits every live clinic, and its timer needs enough updates. |
| A frozen PostgreSQL backend blocked the query without an error | Every timeout was the server's, and its kernel answers keepalives. The client now ends the connection. |
| One `infinity` date failed the query, `age()` read as `16725 days, 0:00:00`, and `SQL_ASCII` could not connect | Python's types. Dates and intervals are now PostgreSQL's text, in UTF-8. |
| An erased note could stay on disk | A crash while writing the result leaves a temporary file. The next write deletes it. |
| A CDS card came from a failed or truncated search, or without the age after a wrong `Patient` | Only a `next` link was checked. These get 412. |
| A UTF-16 attachment without a byte-order mark got 500 | The codec raises `UnicodeError`, not `UnicodeDecodeError`. |

What held:

- **Sensitivity.** With MiniLM and trained weights, each of 14 repeated, long, misspelt or empty notes changed the update by exactly its own term, of norm at most 16,328 of 16,384.
- **Composition.** All nodes were killed between a round's sum and its close. The resumed round opened no second sum, and stayed spent. Clinics with 0, 1 and 89,400 notes had the same fields in `/v1/fleet`, apart from held blobs.
- **Rotation.** Five `kill -9` inside rotations, during back-to-back masked rounds: each finished by itself, all 344 saved contributions merged once, and an old key was refused.
- **Erasure.** The built-in model's personal parts were fitted again without a round. A custom fit that depends on its past is not, which the runbook now says.

Not changed: a round requested right after that restart had no tokens to load the shared parts, and was spent without a sum (five clinics, a tiny encoder and so a tiny allowance).
It cannot simply wait, because only a round's grant may bring those tokens.

**Wrong guess.** With 76% of one label, the bias's sum exceeds 32 bits from 860,000 notes on (scaled), below the limit of two million. That seemed to need a lower limit. Scaled to two million, at most
three elements wrapped, only in round 1, and the gradient's norm after 40 rounds was no larger. Wrapping follows the noise, so it costs no privacy. A wrapped sum is still wrong, so clinics now
[divide their integers](differential-privacy.md#the-sums-range).
