"""What the parties of a simulated network can infer about synthetic notes. See docs/privacy.md."""
