"""Verifies a network's ledger, and that the peers hold what it records."""
