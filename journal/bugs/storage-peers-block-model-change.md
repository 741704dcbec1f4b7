# With storage peers as the only inbound nodes, a PyTorch model could not be replaced

**Found by.** A tester (a model), with three storage peers and three outbound-only clinics.

**Symptom.** Every node was ready, and then no two nodes converted the weights, also if the storage peers had the factory.

**Cause.** Only inbound nodes convert, the fastest first. A storage peer never ran the code of an unseeded model, and so lacked its initial weights.

**Fix.** A storage peer with a factory runs it for a conversion, and inbound clinics are asked first. Without either, the change is still refused: an outbound-only clinic would have to convert and upload.

**Cost.** None.

**Tests.** `tests/known_issues/test_conversion_without_code.py`, in which the case without code is an expected failure.
