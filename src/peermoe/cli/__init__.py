"""The peermoe command, one module per command group."""
