from types import SimpleNamespace

from peermoe.model.filtering import filter_model


def filter_trainer(trainer, spec, reads_records=False):
    """Return `trainer` as a node uses that of a custom model."""
    model = SimpleNamespace(spec=spec, create_trainer=lambda _: trainer, reads_records=reads_records)
    return filter_model(model).create_trainer("clinic")
