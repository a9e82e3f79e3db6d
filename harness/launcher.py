"""Runs the commands of this checkout."""

import pathlib
import subprocess

CHECKOUT = pathlib.Path(__file__).resolve().parent.parent
LAUNCHER = CHECKOUT / "bin" / "netquorum"


def run_command(*arguments, check=True, **options):
    """Returns the CompletedProcess. `options` are those of subprocess.run."""
    result = subprocess.run(
        list(map(str, arguments)), capture_output=True, text=True, timeout=600, check=False, **options
    )
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result
