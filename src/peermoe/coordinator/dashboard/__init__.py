"""The fleet dashboard: a static page, and the one summary that it polls."""
