# FHIR Bulk Data as a source

**Problem.** Record systems export NDJSON, in which one visit is spread over an encounter, a patient, documents and observations, in several files. A clinic had to convert that to CSV.

| Option | Outcome |
|---|---|
| A library of FHIR models | Validates whole resources, so an unrelated nonconforming element would drop a visit. Not tried. |
| Build notes directly from the resources | Would repeat the rules for labels, units, dates and invalid rows |
| **Reduce each resource to its mapped values, and join those into a quoted table** | Chosen. The CSV reader gives the same records, which a test compares. |

Each file is parsed once, and the join runs again on any change. 50,000 visits of four resources (57 MB) took 10.7 CPU-s and 336 MB in `data check`, on a busy machine, in one run.
That is several times the cost of CSV, so a site with millions of visits still needs CSV.

A deletion outranks a resource unless both state their times, because copying the files changes their order, and a revived visit is worse than a missing one.
A conditional deletion names no resource, and is reported. The default text is never just any document: a discharge summary would teach the model the outcome.

Only synthetic resources were tested; no export of a real record system was available.

**Test.** `tests/data/test_fhir.py`

## Every value is used or reported

The first reader took one value for each column, so a discarded note looked like an absent one. `visit.py` now returns, beside the cells, every value that is not in one, with a reason.

| What a card does with an unused, readable value | Outcome |
|---|---|
| Join the texts of all sources | Not built. `reasonCode` may hold the final diagnosis, and every site's training notes would change. |
| Withhold each mild label | Not built. A record system that sends a note, a complaint and a second pulse would never get one. |
| **Predict again with each value, and with all** | Chosen. A mild label stands if no such answer is more urgent or an abstention. Over 256 values are not tested, and withhold it. |

A time is an interval, so a date alone may be earlier or later than a reading of that day. `DocumentReference.date` gives no age, because a migration rewrites it.

**Test.** `tests/data/test_fhir_properties.py`
