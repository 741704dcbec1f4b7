"""Content-addressed blobs: their encodings, store, transfer and reduction."""
