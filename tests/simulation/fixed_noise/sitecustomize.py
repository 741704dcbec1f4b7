"""With this directory on PYTHONPATH, every contribution of a node gets the same random factors."""

from peermoe.blobs import coordinates, update_codec

update_codec.scale_randomly = lambda vector, _: coordinates.scale_randomly(vector, b"fixed")
