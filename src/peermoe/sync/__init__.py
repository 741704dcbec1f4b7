"""Encodings, merge plans, reduction and blob transfer."""
