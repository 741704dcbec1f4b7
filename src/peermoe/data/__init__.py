"""Reading and generating notes."""
