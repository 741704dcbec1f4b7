"""`model replace` keeps what the operator does not name, also the options that an earlier release lacked."""

from msgspec.structs import replace

from peermoe.cli.model import _inherit_settings
from peermoe.enrolment.genesis import ModelSettings, create_genesis


def test_network_of_an_earlier_release_keeps_its_encoder_runtime():
    builtin = create_genesis("test", ModelSettings(), {"witness": "key"}).model
    old = replace(builtin, name="neural", options={})
    assert _inherit_settings(old, {}).options["encoder_kernels"] is False
    assert _inherit_settings(old, {"options": {"encoder_kernels": True}}).options["encoder_kernels"] is True
