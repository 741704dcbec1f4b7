import re
from pathlib import Path


def test_a_documented_alert_fires_without_any_metric_of_the_coordinator():
    """A dead coordinator exports nothing, and a comparison with an absent series never fires."""
    page = (Path(__file__).parents[2] / "docs" / "monitoring.md").read_text()
    (job_name,) = re.findall(r"job_name: (\S+)", page)
    assert f'| `up{{job="{job_name}"}} == 0` |' in page
    assert "| `absent(peermoe_ready)` |" in page
