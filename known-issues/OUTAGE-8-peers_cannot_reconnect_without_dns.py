"""During a DNS outage, a partition of 4 s stops the cluster until DNS returns, although no address has changed.

With --control the name server keeps answering.
"""
import subprocess
import time

from named_deployment import IS_CONTROL, NameServer, run_scenario, wait_until

HOSTS = [1, 2, 3]
JVM_DNS_CACHE_SECONDS = 30
PARTITION_RULES = "table ip partition { chain input { type filter hook input priority 0; tcp dport 7400 drop; }; }"


def check_reconnection(deployment):
    names = {host: f"ctl{host}.example.test" for host in HOSTS}
    name_server = NameServer(deployment.root, {names[host]: deployment.get_address(host) for host in HOSTS})
    deployment.init_cluster(HOSTS, names=names)
    deployment.start_cluster(HOSTS)
    deployment.reserve_path(1, "before")
    name_server.is_failing = not IS_CONTROL
    time.sleep(JVM_DNS_CACHE_SECONDS)
    subprocess.run(["nft", PARTITION_RULES], check=True)
    time.sleep(4)
    subprocess.run(["nft", "delete table ip partition"], check=True)
    wait_until(lambda: deployment.send_reserve(1, "after")[0] == 200, 40)
    outcome = deployment.send_reserve(1, "after")[1].get("reason", "OK")
    return outcome != "OK", "a reserve succeeds within 40 s of the partition", outcome


run_scenario(check_reconnection)
