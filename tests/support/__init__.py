"""Support code for tests that run real processes."""
