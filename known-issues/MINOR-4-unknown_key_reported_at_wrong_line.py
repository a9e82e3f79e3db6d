"""An unknown key in config.json is reported at the end of its object; a misspelled required key is not named at all.

The control repeats a key instead.
"""
import re

from named_deployment import IS_CONTROL, run_scenario


def check_positions(deployment):
    deployment.init_cluster([1, 2, 3], secure=True)
    file = deployment.directory / "c1/config.json"
    content = file.read_text()
    errors = []
    for key, new_key in [("meter_burst_ms", "write_budget_ms")] if IS_CONTROL else [
            ("write_budget_ms", "write_budget"), ("data_directory", "datadir")]:
        line_number = content[:content.index(key)].count("\n") + 1
        file.write_text(content.replace(key, new_key))
        message = deployment.run_command("controller", "--config", file, check=False).text
        if not re.search(rf"config\.json:{line_number}:\d+: .*{new_key}", message):
            errors.append(f"{new_key} on line {line_number}: {message[:70]}")
    return bool(errors), "the error names the key and its line", errors or "correct"


run_scenario(check_positions)
