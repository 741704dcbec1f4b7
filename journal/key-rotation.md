# A key is rotated in two ledger records

**Problem.** The only way to a new key was `invite --replace`. It revokes the member, so its replicas are rebuilt, and its witness's log becomes a non-voter's.

| Option | Verdict |
|---|---|
| One record that swaps the keys | Not built. If the answer is lost, the node has a revoked key and no certificate for the new one. |
| Enrol the new key, install it, and let it revoke the others | Chosen. After each step the node has a valid key. The second request proves that the new key works. |

A name could already have several keys, and a revocation under another role already left the member alone, so no record type is new. Key shares are stored with their pins and
do not depend on the TLS key. The witness keeps its vote because the same process keeps the same log.

The key and the certificate are two files, so both are first stored in one, from which a start repeats the installation. The coordinator closes the old key's connections with
`revoked`, which a clinic took as final; it now does so only for its present key.

Measured with three clinics on a shared AMD EPYC: the command takes 0.8 s. After three rotations in a row, the clinic was back in 1.4, 2.1 and 4.9 s, because each closed
connection counted as a further rejection. A refusal of a previous key no longer counts, and it is back in 0.5 s.
