import json
import re
import shutil
import subprocess
import sysconfig
from pathlib import Path

import pytest

RULES_FILE = Path(__file__).parents[2] / "deploy" / "alerts.yml"
# Seven hours, with one sample a minute. `AxN` is N + 1 samples of A, and `stale` a failed scrape.
HEALTHY_SERIES = {
    "ready": "1x420",
    "round": " ".join(f"{number}x59" for number in range(8)),
    "is_paused": "0x420",
    "is_finished": "0x420",
    "disk_fault": "0x420",
    "last_round_merged_count": "9x420",
}


def test_a_documented_alert_fires_without_any_metric_of_the_coordinator():
    """A dead coordinator exports nothing, and a comparison with an absent series never fires."""
    page = (Path(__file__).parents[2] / "docs" / "monitoring.md").read_text()
    (job_name,) = re.findall(r"job_name: (\S+)", page)
    rules = RULES_FILE.read_text()
    assert f'expr: up{{job="{job_name}"}} == 0\n' in rules
    assert "expr: absent(peermoe_ready)\n" in rules


@pytest.mark.parametrize(
    ("series", "expected_alerts"),
    [
        ({}, {200: "", 420: ""}),
        ({"round": "1x59 2x360"}, {230: "", 245: "RoundsStopped"}),
        ({"round": "1x420", "is_paused": "0x100 stale 0x318"}, {185: "RoundsStopped"}),
        ({"round": "1x420", "is_paused": "1x300 0x119"}, {300: "", 420: ""}),
        ({"round": "1x420", "is_finished": "1x420", "last_round_merged_count": "0x420"}, {420: ""}),
        ({"last_round_merged_count": "9x59 0x360"}, {175: "", 215: "NothingMerged"}),
        ({"disk_fault": "0x9 1x410"}, {9: "", 16: "DiskFault"}),
    ],
    ids=["healthy", "stopped", "failed_scrape", "paused", "finished", "no_merges", "disk_fault"],
)
def test_rules_fire_at_the_expected_minute(tmp_path, series, expected_alerts):
    promtool = shutil.which("promtool", path=sysconfig.get_path("scripts")) or shutil.which("promtool")
    if promtool is None:
        pytest.skip("promtool is not installed")
    inputs = [
        {"series": f"peermoe_{name}", "values": text} for name, text in (HEALTHY_SERIES | series).items()
    ]
    checks = [
        {
            "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": f"{minute}m",
            "exp_samples": [{"labels": f'{{alertname="Peermoe{name}"}}', "value": 1}] if name else [],
        }
        for minute, name in expected_alerts.items()
    ]
    tests = [{"interval": "1m", "input_series": inputs, "promql_expr_test": checks}]
    (path := tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(RULES_FILE)], "tests": tests}))
    subprocess.run([promtool, "test", "rules", path], check=True)
