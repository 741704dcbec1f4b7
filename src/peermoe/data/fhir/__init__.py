"""Reads FHIR R4 Bulk Data files as one table with a row for each encounter. See docs/fhir.md."""
