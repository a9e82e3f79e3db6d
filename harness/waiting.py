"""The clock of all records, and polling."""

import time

CLOCK_OFFSET_SECONDS = time.time() - time.monotonic()


def get_time():
    """Returns Unix seconds from a monotonic clock, so that outside fault records can be merged."""
    return time.monotonic() + CLOCK_OFFSET_SECONDS


def wait_until_empty(list_errors, timeout_seconds):
    """Returns the first empty result of `list_errors`, or its last result at the timeout."""
    deadline = get_time() + timeout_seconds
    while (errors := list_errors()) and get_time() < deadline:
        time.sleep(0.1)
    return errors


def wait_until(get_result, timeout_seconds):
    """Returns the first true result of `get_result`, or its last result at the timeout."""
    deadline = get_time() + timeout_seconds
    while not (result := get_result()) and get_time() < deadline:
        time.sleep(0.1)
    return result


def require_result(get_result, timeout_seconds, description):
    """Like wait_until, but raises TimeoutError at the timeout."""
    if not (result := wait_until(get_result, timeout_seconds)):
        raise TimeoutError(f"timeout of {timeout_seconds} s while waiting for {description}")
    return result
