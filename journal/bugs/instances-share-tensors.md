# The instances of a PyTorch module shared what their factory reuses

**Found by.** A tester (a model) saw `init` end with SIGSEGV once. Reading the adapter showed the rest.

**Symptom.** With `from_pretrained(vectors, freeze=False)`, or a layer created outside `create_module`, training changed the predicting instance: in one process,
probabilities moved by 0.04 under an unchanged version. If the vectors were a mapped file, `init` crashed (read-only) or the file was overwritten (writable).

**Cause.** The adapter assumed that each call of `create_module` returns new memory. An [earlier fix](probe-overwrites-pretrained-tensors.md) restored
the probe's writes, and missed those of loading and training.

**Fix.** `model/pytorch/isolation.py` copies each layer, tensor or storage that an earlier instance has, and each storage that PyTorch has not allocated. A model whose
`forward` still reads an original is refused. Cost: those copies and one forward pass, only for such factories.

**Failed attempt.** The first fix copied every storage. A second tester showed that this detached an unregistered view, `self.table = self.embedding.weight.detach()`: 6 to 11 of 15
labels were wrong in a model that had worked. A reused layer in a plain list gave 7 to 11 wrong labels. The refusal at first counted `len(vectors)` as a read, and omitted frozen layers, which then ignored `checkpoint`. A third tester found both, and a fourth that `item()` then escaped it.

**Rejected.** `deepcopy` of the whole module doubles its peak memory, fails for `weight_norm`, and leaves closures bound to the original.

**Cluster.** With six clinics, the read-only file stopped the start, and with the writable one five rounds had not closed after 250 s. Both now train, and answer as their exports do.
With vectors in memory, the paused cluster's answers were right before the fix too.

**Tests.** The last six of `tests/model/pytorch/test_adapter.py`.
