"""Models and the trainer protocol."""
