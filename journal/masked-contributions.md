# Masked contributions

## Problem

Three other clinics could read each expert update, and confirm that a note was trained on (AUC 0.67 to 0.87 over 20 rounds). Masks had to keep P1, add no wait for a paused holder,
fit 436,000 values in 1.5 MB, and leave the merge rule its per-contribution weights. A preliminary study recommended 2-of-3 replicated seeds, bounded 30-bit masks in 32-bit
values, durable holder keys, weights of 1, and an exact norm from three holders. The seeds stayed. The rest changed, for the reasons below. All code and tests are by models.

## Who keeps the seeds

| Option | Result |
|---|---|
| Three confirmed shares before the save | A paused holder delays every save of its group by a detection and a resharing. With 5% paused, 14% of the triples have one (calculated). |
| **Two holders, and the author with all three seeds** | The author already fsyncs its copy. Any one of the three may fail, so the save needs the same two reports as an unmasked one. Networks of three or four need no special case. |
| A durable key for each holder | One more file that can be lost, restored or stolen apart from the blobs, and that decrypts every old blob. |
| **A key for each process; the share is the pin's metadata** | It has the blob's fsync, checksum and fate. A holder that restarts before the upload needs a new envelope. |
| A share index from the hash of a clinic's name | Needs no record, but two remaining clinics can have the same index for good. |
| The author gives a substitute an envelope | After a restart from an old disk, it could give that clinic a second index. |
| **New seeds for new holders before the save; a ledger record after it** | No index is ever chosen twice. The blob has an envelope for the substitute, so one lost holder needs no new masks. |

## Opening a sum

The study required one triple of holders for a batch. In a network of four, every author has another triple, and a substitute or late work splits a group into parts of one or two
that can never be opened. Instead, the opener asks any peers that have the missing seeds, and they add pairwise pads that cancel in the total. In the usual case there is one
responder and no pad. A paused responder costs nothing up to 256 KiB, where two are asked at once, and the adaptive timeout of at least 0.35 s above that.

Holders store nothing about the sums that they have answered for, because an old disk would forget it. They wait for the hash of the batch from the coordinator, which sends it after the commit.

## Multipliers and the dither

A first guess was that the merge rule's weights could simply become integer multipliers. With multipliers near 1,000 and values near 10, three terms have fewer combinations than
their sum has values, so it can be decoded, and a sparse term is found by divisibility. Weights of 1 avoid that, but the author would need its final weight before masking, so nothing
could be clipped to the batch's median or discounted for staleness.

The masks therefore have 32 bits, and the author uploads the top 24. The dropped byte is an error of up to half a step that only all three seeds determine. It makes the sum's remainders uniform,
costs no further stream, and saves a quarter of the bytes. The sum of what was saved is still exact, so roots agree. In exchange, zeros do not stay zero, and two runs of one cluster differ in the last bits.

The first limit on a dominant clinic was 16 times the third largest multiplier. A reviewer (a model) found that ordinary data reaches it. The coordinator now also limits the weighted norms.
Real clusters, built-in model, `skew`, 16 clinics, seeds 1 to 3:

| Limit on the norms | Accuracy in round 30 | Cosine of a sum and its largest term: 90th percentile; maximum |
|---|---|---|
| None | 62.3, 72.1, 69.5 | 0.90 to 0.94; 0.985 |
| **3** | 62.4, 71.5, 68.6 | 0.83 to 0.87; 0.904 |
| 2 | 62.6, 71.1, 68.5 | 0.75 to 0.79; 0.816 |

## Width

`python -m benchmarks.masked_contributions`: 110,000 heavy-tailed values and log-normal weights. A width is divided between the values' peak and the sum of the multipliers.

| Bits; of the peak | Bytes for 436,000 values | Error of the sum | Median error of a weight with 3, 24 and 128 authors |
|---|---|---|---|
| 16; 7 | 0.87 MB | 5.2 to 6.0% | 1.3%, 5.0%, 95% |
| 16; 6 | 0.87 MB | 11 to 12% | 0.8%, 4.3%, 12% |
| **24; 11** | 1.31 MB | 0.35 to 0.37% | 0.0%, 0.2%, 1.2% |
| 32; 15 | 1.74 MB | 0.02% | 0.0%, 0.0%, 0.1% |

Both widths were also run on real clusters, by changing three constants: the built-in model, `skew`, 16 clinics, accuracy in round 30, seeds 1 to 3.

| 24 bits | 16 bits, 6 of the peak | `--no-masking` |
|---|---|---|
| 63.4, 71.6, 70.1 | 63.3, 71.7, 70.0 | 63.3, 72.3, 70.9 |

So this model tolerates 11% of noise, which was a surprise, and the half point that masks cost is not rounding: experts with fewer than three authors are not trained. 24 bits are the default anyway.
They fit the budget, keep the ledger's weights near the merge rule's in large groups, and leave the norm check room. The other models' accuracy with 16 bits was not measured.

## The norm check

| Option | Result |
|---|---|
| Exact, from three holders' inner products | Needs the third holder before the save, bounded masks and 32 bits. In a network of three, the author would vouch for itself. |
| A CountSketch | Two large values cancel with a probability of 1 in twice its length, so an author could retry until they do. |
| 100 dense projections | 81 ms for 205,000 values (preliminary study), mostly to generate the matrix. |
| **32 projections that are outer products** | Linear, so any two holders suffice. One BLAS product, and 128 bytes a report. |

The projection is seeded by the blob's hash, which the coordinator never has, so the 32 numbers show it only the norm. An honest norm was raised in none of 3,000 trials. A norm that was declared
2.5 times too small was recorded as 0.65 of the truth. Values of 2^31 in a 2 x 2 block wrap to zero in all 32 projections with a probability of about 1 in 1,000 (calculated), which
modified software can search for. The opened sum's bound limits that, and 64 projections would double the coordinator's bytes for the reports.

## A paused holder

Seconds from the end of training until the merge commits, with four authors and five inbound clinics on one loaded machine, three trials each. The holder is paused before the uploads.

| Expert | Masks | No pause | One holder paused |
|---|---|---|---|
| 128 KiB | On | 0.08 to 0.10 | 0.42 to 0.44 |
| | Off | 0.06 to 0.07 | 0.08 to 0.41 |
| 1 MiB | On | 0.20 to 0.23 | 0.88 to 1.27 |
| | Off | 0.09 to 0.10 | 1.09 |

With failure domains, the substitute's share may be in the wrong domain. The author then masks and uploads again.

## Faults found in review

- Only responders checked the authorisation. A holder could ask another holder, or the author, to *open* a node of one term, and get it back without that peer's masks.
- One late term dropped the buffers of its whole batch, so one slow clinic froze all running statistics. The terms on the batch's newest base now have their own sum of buffers.
- The substitute has the first holder's share. If only those two stored the blob, the upload counted as a success and was repeated for good.

## CPU time

Milliseconds for one contribution, on one core of a shared AMD EPYC, with the same command:

| Values | Author | A holder's check | An opener | A responder |
|---|---|---|---|---|
| 15,000 | 0.39 | 0.28 | 0.07 | 0.03 |
| 110,000 | 1.8 | 1.0 | 0.27 | 0.11 |
| 436,000 | 7.2 | 3.9 | 1.0 | 0.39 |

Each group is a batch of its own, so a holder's work follows its group, whether the expert has 24 authors or 1,000. An opened sum travels as 32-bit integers, half the bytes of
an unmasked partial sum, and the reduction tree limits how many of them one peer receives.
With 1,000 contributions of 60,000 values on 24 holders, in one process over TLS and with one holder paused, all three roots got the exact sum. A holder had received 22.6 MB of
contributions, and sent at most 1.0 MB for the merge.
