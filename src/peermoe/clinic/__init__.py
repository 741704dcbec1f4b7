"""The clinic process."""
