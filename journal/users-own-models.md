# Users' own models

Models acting as testers found that common PyTorch set-ups were refused, and that changed code or weights could pass the checks.

| Problem | Decision | Options that lost |
|---|---|---|
| PEFT stores the factors of fused experts in one matrix | A stacked tensor's part may be a slice. PEFT's layout is recognised from the layer's `num_experts`. | A field in `Declaration`: users would have to know that PEFT interleaves the columns of B. |
| A 4-bit layer has `state_dict` entries that are no parameters | They are frozen and distributed. An entry that `state_dict` computes anew is compared instead. | Ignoring them pairs a peer's packed weight with local scales, which gives wrong answers. |
| bitsandbytes repacks a weight at its first prediction on AVX-512 bfloat16 processors | Repacking is turned off. | With it, a later load would be misread. |
| `SparseAdam` got dense gradients | Each optimiser gets the layout that it accepts. | Passing the module's layout on breaks Adam on sparse embeddings, which worked. |
| `create_optimizer` needs names and the round | The list has them as attributes. | Inspecting the function's signature is a guess. |
| The initial module stayed in memory | Its experts go to an unlinked, mapped file. | Rebuilding it for each expert is quadratic, and a timer is one more setting. |
| An encoder's external weights were not hashed | The digest adds each file that the model names. A stored two-file digest still opens. | Refusing such encoders excludes the default output of `torch.onnx.export`. |
| Only the adapter had a fingerprint | Any model is probed through the trainer protocol. Fingerprints include the routes. | Hashing the source refuses a changed comment and misses an imported tokeniser. |

**A mistake.** The probe's first version treated a missing fingerprint as failing code wherever specs are compared. A clinic's greeting omits the
fingerprint, so no cluster of a custom model without the adapter started. Unit tests passed, and the cluster tests found it.

**No fix is possible** for a network of 0.1.0, which recorded nothing about its code.

## The local-only baseline

The first version let the baseline abstain like the product. On generated clinics of 20 to 98 notes it abstained on 24 to 72% of the test notes, which
flattered the network, so it now always answers. A tester then found a network that always gave the commonest label reported as a significant gain, so the command
prints that label's score too.

## The example

LoRA on MiniLM, 8 NEISS hospitals, 20 rounds, 200 test notes each, one run on 147542d:

| Network | 55.0 | 83.5 | 47.0 | 60.0 | 65.5 | 46.0 | 57.5 | 46.5 | Mean 57.6 |
|---|---|---|---|---|---|---|---|---|---|
| Local-only, best round | 50.5 | 89.5 | 53.0 | 59.5 | 63.5 | 39.0 | 53.5 | 45.5 | Mean 56.8 |

The gain is within the noise of one run. Nothing was tuned. A personal bias was not tried, because the adapter's personal fit runs the whole module for 8 passes;
caching the frozen activations for that fit is the next step. `examples/torch_moe.py` stays, because existing networks name it as their factory.

## Installing beside transformers

Moving to tokenizers 0.x made the extras install beside transformers 5.24. Release 5.27 also needs huggingface-hub 2.4 or later. With `HF_HUB_ETAG_TIMEOUT=1500000000`,
downloads raised `OverflowError` in 12 of 12 tries with 2.4, 2.6, 2.8 and 2.9, so the fault is not that of 2.10 alone. It comes from epoll, and only when a connection is not made at once. The client ignores its
own `etag_timeout` argument whenever the variable is set, so `model/hub.py` caps the variable at one day, and the extras have no upper limit.
