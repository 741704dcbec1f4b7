"""The coordinator's protocol rules: state machines without I/O, driven by messages and an injected clock."""
