"""Reads what releases before 0.3.0 stored under `lowrank`: factors in each author's own basis.

A clinic's stored steps must give their packages bit for bit, so the arithmetic here cannot change.
"""
