"""A restore on a host with a correct clock gets lower epochs than the old cluster, so every switch refuses it.

The wall clocks of the controllers are 5 minutes fast. After a backup, accept-disks raises the epochs to that clock.
The operator then restores the backup. With --control, the controllers' clocks are correct. Needs a C compiler.
"""

import shutil

from harness.launcher import run_command
from harness.reproducer import run_reproducer
from harness.routed_cluster import RoutedCluster
from harness.topology import REGIONS, create_topology
from harness.waiting import require_result, wait_until

CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*read_clock)(clockid_t, struct timespec *);
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  int result = read_clock(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += OFFSET_SECONDS;
  return result;
}
"""


def run_scenario(directory, is_control):
    library = str(directory / "clock.so")
    run_command(
        "cc",
        "-shared",
        "-fPIC",
        f"-DOFFSET_SECONDS={0 if is_control else 300}",
        "-o",
        library,
        "-xc",
        "-",
        input=CLOCK_SOURCE,
    )
    cluster = RoutedCluster(directory, 3)

    def get_epoch():
        return require_result(
            lambda: cluster.call_api(1, "GET", "/v1/switches/a/owner")["reply"].get("epoch"), 20, "an owner"
        )

    def has_problem(nodes, text):
        return any(text in problem for node in nodes for problem in cluster.get_status(node).get("problems", []))

    links = [("a", "b", 1000, 100), ("b", "c", 1000, 100), ("c", "d", 1000, 150), ("d", "a", 1000, 150)]
    cluster.start_emulated_network(create_topology(dict.fromkeys("abcd", REGIONS[0]), links))
    cluster.reserve_path("r", "a", "c", 10)
    cluster.run_client(cluster.nodes, "backup", directory / "backup")
    for node in cluster.nodes:
        cluster.power_off_host(node)
    for node in (1, 2):
        cluster.start_controller(node, LD_PRELOAD=library)
    require_result(lambda: has_problem([1], "accept-disks"), 30, "the advice to run accept-disks")
    cluster.run_client([1], "accept-disks")
    cluster.reserve_path("later", "a", "c", 10)
    old_epoch = get_epoch()

    for node in cluster.nodes:
        cluster.power_off_host(node)
    shutil.rmtree(directory / "cluster")
    cluster.start_controllers("--restore", directory / "backup")
    cluster.wait_until_ready()
    new_epoch = get_epoch()
    is_refused = wait_until(lambda: has_problem(cluster.nodes, "higher generation"), 15)
    return (
        new_epoch < old_epoch,
        f"expected: an epoch above {old_epoch}; got: {new_epoch}, {'refused' if is_refused else 'accepted'}",
    )


run_reproducer(run_scenario)
