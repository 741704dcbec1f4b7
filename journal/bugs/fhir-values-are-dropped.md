# An addendum replaced its note, and other FHIR values were dropped

**Found by.** Testers (models), through CDS Hooks, and a reviewer (a model), by reading.

**Symptom.** A stab wound went from acuity 1 to 5 after an addendum. A second complaint, a document's second encounter, a range, and the age without a `period` were lost without a report.
Another patient's note decided a card, a card quoted a surname, and base64 with line breaks was refused.

**Cause.** The reader took the first element of each repeating path and one resource for each column, and an unsupported value became an empty one.

**Fix.** [Every value is used or reported](../fhir-source.md#every-value-is-used-or-reported). Versions, references and `relatesTo` are resolved before any value is selected, and times are intervals. A card names a reason without its words.

**Cost.** `data check` of 20,000 synthetic visits took 10.1 CPU-s instead of 4.9, in one run each on a busy machine. A card takes up to 258 predictions. A mild label is withheld beside a PDF note or a later, worse reading. A visit with two simultaneous labels is not trained on.

A second tester (a model) lost a mild label to a repeat reading with `patient refused` or NullFlavor `NASK`, which now count as absent. It also lost a visit whose two labels differ only in `issued`, which now orders them.

**Tests.** `tests/data/test_fhir_properties.py`, `tests/clinic/test_health_record.py`.
