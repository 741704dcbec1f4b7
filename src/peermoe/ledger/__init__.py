"""Ledger records, rules and replication."""
