"""Dense experts over a frozen sentence encoder, added to the built-in model. See docs/neural.md."""

from peermoe.model.neural.aggregator import NeuralAggregator
from peermoe.model.neural.model import NeuralModel
from peermoe.model.neural.spec import MODEL_NAME, create_spec

__all__ = ["MODEL_NAME", "NeuralAggregator", "NeuralModel", "create_spec"]
