"""Cohort matching."""
