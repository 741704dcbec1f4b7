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
