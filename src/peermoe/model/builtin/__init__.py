"""The built-in NumPy mixture-of-experts text classifier. See docs/model.md."""

from peermoe.model.builtin.aggregator import create_aggregator
from peermoe.model.builtin.local_only import score_local_only
from peermoe.model.builtin.model import create_model
from peermoe.model.builtin.spec import create_spec

__all__ = ["create_aggregator", "create_model", "create_spec", "score_local_only"]
