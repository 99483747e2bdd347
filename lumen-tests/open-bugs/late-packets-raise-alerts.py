"""One SUPERSEDED write in each minute, beside 2 M SAVED ones, raises `LumenWritesSuperseded`. The control has none."""

import json
import subprocess
from pathlib import Path

from harness.checks import log_message, require_condition
from harness.release import HOME_DIRECTORY


def reproduce_bug(_, is_control):
    increments = {"SAVED": 2_000_000, "SUPERSEDED": 0 if is_control else 1}
    series = [{"series": f'lumen_writes_total{{job="lumen",outcome="{outcome}"}}', "values": f"0+{increment}x60"}
              for outcome, increment in increments.items()]
    expectation = {"eval_time": "50m", "alertname": "LumenWritesSuperseded", "exp_alerts": []}
    Path("test.json").write_text(json.dumps({
        "rule_files": [str(HOME_DIRECTORY / "monitoring/alerts.yml")],
        "tests": [{"interval": "1m", "input_series": series, "alert_rule_test": [expectation]}]}))
    result = subprocess.run(["promtool", "test", "rules", "test.json"], capture_output=True, text=True)
    output = result.stdout + result.stderr
    log_message(output)
    require_condition(result.returncode == 0 or "got:" in output, "promtool failed for another reason")
    return result.returncode != 0
