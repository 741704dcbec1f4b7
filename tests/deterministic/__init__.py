"""Deterministic simulation. See docs/simulation.md."""
