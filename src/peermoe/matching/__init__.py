"""Decides which clinics share each expert. See docs/model.md."""

from peermoe.matching.matcher import DEFAULT_STRATEGY, STRATEGIES, create_matcher

__all__ = ["DEFAULT_STRATEGY", "STRATEGIES", "create_matcher"]
