"""A file is refused for a coordinate out of range, although each link states its delay. --control has a valid coordinate."""
import json

from client_cluster import IS_CONTROL, run_cli, run_script


def run_test(directory):
    file = directory / "network.json"
    file.write_text(json.dumps({
        "nodes": [{"id": "a", "longitude": 10, "latitude": 50 if IS_CONTROL else 500}, {"id": "b", "longitude": 11, "latitude": 51}],
        "links": [{"source": "a", "target": "b", "capacity_mbps": 100, "delay_us": 10}]}))
    result = run_cli("topology", "convert", str(file), str(directory / "converted.json"))
    return result.returncode != 0, "exit status 0", f"{result.returncode}, {result.stderr.splitlines()[-1:]}"


run_script(run_test)
