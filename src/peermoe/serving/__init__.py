"""The whole model at one site, and prediction from it."""
