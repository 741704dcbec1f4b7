"""Experts that fine-tune the top layers of a pretrained encoder. See docs/transformer.md.

Importing this package does not import PyTorch, which a coordinator never needs.
"""

from peermoe.model.transformer.aggregator import TransformerAggregator
from peermoe.model.transformer.model import TransformerModel, create_spec
from peermoe.model.transformer.options import MODEL_NAME

__all__ = ["MODEL_NAME", "TransformerAggregator", "TransformerModel", "create_spec"]
