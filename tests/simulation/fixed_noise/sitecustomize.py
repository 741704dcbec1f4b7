"""With this directory on PYTHONPATH, a node's random factors and dithers depend on no secret."""

from peermoe.blobs import coordinates, update_codec
from peermoe.masking import shared_parts
from peermoe.model.aggregation import derive_dither_seeds

update_codec.scale_randomly = lambda vector, _: coordinates.scale_randomly(vector, b"fixed")
shared_parts.derive_dither_seeds = lambda values, round_number, _: derive_dither_seeds(values, round_number)
