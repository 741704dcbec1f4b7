# `model set` could switch off every clinic's two-note rule

**Found by.** A developer (a model), by reading the code.

**Symptom.** Clinics applied `reveal_single_note_terms=true`, `min_note_count=1` and `min_signature_note_count=1` from any later model.

**Cause.** As with [the name filter](coordinator-disables-name-filter.md), a clinic trusted the coordinator's model.

**Fix.** A clinic applies the stricter of each value and the founding model's, and the coordinator refuses a weaker one.
A clinic also refuses any later model in a private network, and a genesis record that differs from its own in more than the model, such as in `masking`. Only the coordinator had checked those.

**Cost.** Weaker values need a new network.

**Limit.** `model replace --model` can still change to a model with other protections, if the clinic has installed its code.

**Tests.** `tests/clinic/test_local_spec.py`.
