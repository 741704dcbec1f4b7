# Storage peers

**Problem.** Many hospitals accept no connections, and a fleet of only those had no holders. A clinic without notes could hold, but it needed the model's code, downloaded
every expert, was awaited in each round, and raised the byte allowance.

| Question | Decision | Rejected |
|---|---|---|
| A node type of its own? | The clinic's node with `role = "storage"`. The coordinator's outbox drops heads, rounds and promotions for it. | A second assembly of holder, root, relay and witness, which every change to those would have to follow. |
| A root needs version 0 to compute a digest. Whence? | The packaged models derive it from the spec, without their encoder or extra. A PyTorch model's already spreads through peers. | Uploading it from clinics: 1.3 GB for each storage peer with 20 MB experts (calculated). A seeded custom model therefore still needs its factory. |
| Its connections cost server bytes. Who pays? | It has a clinic's token bucket, and the round's grant shrinks by what that bucket can gain and hold. | No bucket: it could not pay for its first handshake. |
| How is it kept from being a merging server? | `join` and every start refuse a coordinator's host, by name and by resolved address. | A check at the coordinator, which cannot tell its own public addresses. |

The address check catches a mistake, not an operator who wants to read updates: nothing shows who owns a machine.
