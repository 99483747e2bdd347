"""With every node dead, LumenWritesStopped never fires, nor any other critical alert.

promtool evaluates the release's rules in simulated time. In the control the nodes stay up, and only the writes stop.
"""

import json
import subprocess
from pathlib import Path

from harness.checks import log_message, require_condition
from harness.release import HOME_DIRECTORY

CRITICAL_ALERT_QUERY = 'count(max_over_time(ALERTS{severity="critical", alertstate="firing"}[30m])) > bool 0'


def reproduce_bug(cluster, is_control):
    # The outage begins after 10 minutes. A failed scrape sets `up` to 0, and makes the node's series stale.
    values_by_series = {
        'up{job="lumen", instance="%s"}': "1x20 " + ("1x40" if is_control else "0x40"),
        'lumen_writes_total{job="lumen", instance="%s", outcome="SAVED"}':
            "0+300x20 " + ("6000x40" if is_control else "stale")}
    Path("test.yml").write_text(json.dumps({
        "rule_files": [str(HOME_DIRECTORY / "monitoring/alerts.yml")],
        "evaluation_interval": "30s",
        "tests": [{
            "interval": "30s",
            "input_series": [{"series": series % instance, "values": values}
                             for series, values in values_by_series.items() for instance in "abc"],
            "promql_expr_test": [
                {"expr": CRITICAL_ALERT_QUERY, "eval_time": "25m", "exp_samples": [{"labels": "{}", "value": 1}]}]}]}))
    result = subprocess.run(["promtool", "test", "rules", "test.yml"], capture_output=True, text=True)
    output = result.stdout + result.stderr
    log_message("Expected: a critical alert within 15 minutes of the last write")
    log_message("Got:", output)
    require_condition(result.returncode == 0 or "got: nil" in output, "promtool did not evaluate the rules")
    return result.returncode != 0
