"""A clinic's rules, without I/O: each core has the form `step(event, now) -> effects`."""
