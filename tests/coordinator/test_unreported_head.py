"""A head whose holders are lost is restored from clinics that have installed it, but not reported it yet."""

from peermoe.serving.local_model import LocalModel
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network


def test_head_is_copied_from_a_clinic_whose_report_waits_for_its_fit(monkeypatch):
    with open_network(0, 12, 4) as network:
        context = network.get_context()
        parent = context.state.get_head(0)
        monkeypatch.setattr(LocalModel, "send_report", lambda model, _: vars(model).update(report=None))
        network.run_round()
        network.advance_time(10)
        head = context.state.get_head(0)
        assert head.digest != parent.digest
        for name in context.holdings.find_digest_holders(0, head.blob_digest):
            node = network.clinics[name]
            images = node.stop_process()
            node.start_process({key: images[key] for key in images if key.startswith("witness")})
        network.advance_time(90)
        assert context.state.get_head(0).digest == head.digest
        assert not find_active(network).service.get_view().list_under_replicated()
