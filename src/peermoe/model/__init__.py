"""Models and the trainer protocol."""

from peermoe.model.hub import configure_hub_client

# Before any model, shipped or custom, imports that client.
configure_hub_client()
