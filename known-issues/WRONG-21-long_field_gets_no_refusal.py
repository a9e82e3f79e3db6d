"""A refusal that quotes a long field exceeds gRPC's 8 KiB of metadata, so the caller gets a transport error instead.

The CLI (the Java client) sends a reserve whose ipv4_source has 9,000 characters, and a topology read whose switch has
9,000 characters. Both requests are far below the limit of 64 KiB.
--control uses 900 characters.
"""
import time

from secured_cluster import HOSTS, IS_CONTROL, run_scenario


def check_refusals(cluster):
    cluster.start_cluster()
    text = "x" * (900 if IS_CONTROL else 9000)
    reasons = []
    for arguments in [("reserve", "r1", "--source", "a", "--destination", "c", "--bandwidth-mbps", 1,
                       "--max-delay-us", 10000, "--ipv4-source", text), ("topology", "--switch", text)]:
        start_time = time.monotonic()
        output = cluster.run_client(HOSTS, *arguments, check=False).text
        last_line = output.splitlines()[-1]
        print(f"{arguments[0]}: {time.monotonic() - start_time:.1f} s, {len(output.splitlines())} lines: {last_line[:200]}")
        reasons.append(last_line.split(": ")[1])
    expected = ["INVALID_ARGUMENT", "NOT_FOUND"]
    return not set(reasons) <= set(expected), expected, reasons


run_scenario(check_refusals)
