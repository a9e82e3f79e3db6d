"""Offsets the wall clock and delays the disk syncs of single processes, through process_faults.c."""

import ctypes
import mmap
import os
import pathlib
import subprocess

PID_LIMIT = 2**22


class Entry(ctypes.Structure):
    _fields_ = [
        (name, ctypes.c_int64)
        for name in ("clock_offset_us", "sync_delay_us", "is_disk_hung", "has_offset_clock", "has_delayed_sync")
    ]


def create_fault_table(directory):
    """Returns an array of Entry by pid, and the environment of the processes that it affects."""
    library, table_file = directory / "process_faults.so", directory / "fault-table"
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-o", library, pathlib.Path(__file__).with_suffix(".c")], check=True
    )
    table_type = Entry * PID_LIMIT
    with open(table_file, "w+b") as file:
        file.truncate(ctypes.sizeof(table_type))  # A sparse file.
        table = table_type.from_buffer(mmap.mmap(file.fileno(), 0))
    return table, {**os.environ, "LD_PRELOAD": str(library), "AUDIT_FAULT_TABLE": str(table_file)}
