"""Emulates each node's access link outside its process. See docs/multi-machine.md."""
