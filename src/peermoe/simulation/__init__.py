"""Runs the product's trainer, matcher, codec and merge rule in one process, for learning experiments."""
