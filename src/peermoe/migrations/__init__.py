"""Converts what earlier releases stored, so that the other packages read only today's formats.

A node runs its migrations at every start, after it has locked its state directory and before it opens any
store. So each one recognises its own input, does nothing without it, and can be interrupted and repeated:
it writes the new form durably before it deletes the old one.
"""
