import re
from pathlib import Path


def test_a_documented_alert_fires_without_any_metric_of_the_coordinator():
    """A dead coordinator exports nothing, and a comparison with an absent series never fires."""
    page = (Path(__file__).parents[2] / "docs" / "monitoring.md").read_text()
    (job_name,) = re.findall(r"job_name: (\S+)", page)
    rules = (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()
    assert f'expr: up{{job="{job_name}"}} == 0\n' in rules
    assert "expr: absent(peermoe_ready)\n" in rules
