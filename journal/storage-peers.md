# Storage peers

**Problem.** Many hospitals accept no connections, and a fleet of only those had no holders. A clinic without notes could hold, but it needed the model's code, downloaded
every expert, was awaited in each round, and raised the byte allowance.

| Question | Decision | Rejected |
|---|---|---|
| A node type of its own? | The clinic's node with `role = "storage"`. The coordinator's outbox drops heads, rounds and promotions for it. | A second assembly of holder, root, relay and witness, which every change to those would have to follow. |
| A root needs version 0 to compute a digest. Whence? | The packaged models derive it from the spec, without their encoder or extra. A PyTorch model's already spreads through peers. | Uploading it from clinics: 1.3 GB for each storage peer with 20 MB experts (calculated). A seeded custom model therefore still needs its factory. |
| Its connections cost server bytes. Who pays? | It has a quarter of a clinic's token bucket, and the round's grant shrinks by what that can gain and hold. | No bucket: it could not pay for its first handshake. A whole one: three storage peers left nine clinics with the built-in model no grant at all (calculated). |
| How is it kept from being a merging server? | `join` and every start refuse a coordinator's host, by name and by resolved address. | A check at the coordinator, which cannot tell its own public addresses. |

**One key share a domain.** Spreading the first three candidates was not enough: a substitute repeats the first share, and was in any domain. My first fix ordered the candidates at the
coordinator only. A simulation still found one domain with two shares, because a retry rotates the list before the author masks again; so the author now knows the domains too.
The next run had a round of 30 s, in which an upload kept reaching two holders of one domain. While just one domain can hold, it gets two shares, or nothing would be saved.

| Fault in a round of 1.1 to 1.3 s (simulated: 12 clinics, 6 storage peers, masks, 20 seeds) | The others' round is longer by | Least inclusion |
|---|---|---|
| A domain killed during the saves; during the merges | 0.8 to 1.0 s; at most 0.1 s | 100% |
| The coordinator's domain killed | 1.4 to 1.6 s | 100% |
| Two holders paused | 1.0 to 1.7 s | 98% |

With two holders paused, the one substitute is in the wrong domain for at least one of them, so authors mask and upload again. A substitute for each share would avoid that, for two more envelopes and connections.

The address check catches a mistake, not an operator who wants to read updates: nothing shows who owns a machine.
