"""Hides single updates, of experts and of the shared parts, inside sums. No I/O. See docs/privacy.md."""
