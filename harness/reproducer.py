"""The entry point of a script in known-issues/."""

import os
import pathlib
import subprocess
import sys
import tempfile
import traceback

from harness.launcher import run_command


def run_reproducer(run_scenario):
    """`run_scenario(directory, is_control)` returns whether the bug showed, and the line "expected ...; got ...".

    The exit status is 1 if it showed, and 2 after an exception. The script runs again as process 1 of new pid and
    network namespaces, so that no process outlives it and no packet leaves it.
    """
    if "HARNESS_DIRECTORY" not in os.environ:
        with tempfile.TemporaryDirectory(prefix="netquorum-") as directory:
            sys.exit(
                subprocess.call(
                    ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv],
                    env=os.environ | {"HARNESS_DIRECTORY": directory},
                )
            )
    try:
        run_command("ip", "link", "set", "lo", "up")
        has_bug, result_line = run_scenario(pathlib.Path(os.environ["HARNESS_DIRECTORY"]), "--control" in sys.argv)
        exit_status = int(has_bug)
    except Exception as error:
        traceback.print_exc()
        exit_status, result_line = 2, f"set-up failed: {error!r}"
    print(result_line, flush=True)
    os._exit(exit_status)  # Open grpcio channels can block the interpreter's shutdown.
