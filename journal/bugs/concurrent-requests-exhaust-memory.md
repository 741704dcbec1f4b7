# Concurrent deltas and large predictions took unbounded memory

Found by model testers. A clinic should need 1 GB with 20 MB experts.

| Concurrent requests to one clinic | Cause | Peak memory before | After |
|---|---|---|---|
| 64 deltas of 20 MB | Each body was read at once, and kept until its answer. | 2,145 MB | 360 MB |
| 16 predictions of 100,000 short notes | Their bodies of 0.9 MB were below the size that is handled alone. They alternated batch by batch, so all answers were in memory together. | 573 MB | 161 MB |

Each figure is one run on a local cluster. Every request succeeded, and the last answer came no later.

**Fix.** A delta's body is read only once it fits into 64 MiB with those in progress, and is freed after decoding. A request that has waited for 30 s gets 503 `busy`.
A delta also stays in memory after a 503, until it is saved, which only a count of 256 bounded: 5 GB during an outage (calculated). A new one is now refused while 128 MiB wait.
A prediction of over 10,000 notes is handled alone, like one of over 2 MiB.

**Cost.** Three deltas of 20 MB are in progress at a time, so behind a slow uplink the others get 503 and retry. A request of over 10,000 notes waits for the large ones before it.

**What remains.** A finished answer stays in memory until its client has read it.

**Tests.** `tests/clinic/test_delta_memory.py` and `tests/serving/test_request_body.py`.
