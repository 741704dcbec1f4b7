"""Local launcher and fault injection."""
