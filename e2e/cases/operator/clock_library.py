"""Gives single node processes a wrong wall clock, on x86-64. The machine's clock and the binary stay unchanged.

It redirects clock_gettime in the process's private copy of the vDSO to the system call, and adds whole seconds to CLOCK_REALTIME.
"""
import os
import signal
import struct
import subprocess
import tempfile
import threading
import time

# mov eax, 228; syscall; test edi, edi; jnz return; movabs rcx, OFFSET; add [rsi], rcx; return: ret
STUB_START, STUB_END = bytes.fromhex("b8e4000000 0f05 85ff 750d 48b9"), bytes.fromhex("48010e c3")
STUB_DISTANCE_FROM_END = 64


def find_vdso(pid):
    with open(f"/proc/{pid}/maps") as file:
        return next([int(address, 16) for address in line.split()[0].split("-")] for line in file if "[vdso]" in line)


def find_entry_offset():
    start, end = find_vdso("self")
    with open("/proc/self/mem", "rb") as memory, tempfile.NamedTemporaryFile() as image:
        memory.seek(start)
        image.write(memory.read(end - start))
        image.flush()
        symbols = subprocess.run(["nm", "-D", image.name], capture_output=True, text=True, check=True).stdout
    return next(int(line.split()[0], 16) for line in symbols.splitlines() if "__vdso_clock_gettime" in line)


ENTRY_OFFSET = find_entry_offset()


def set_clock_offset(pid, offset_seconds):
    start, end = find_vdso(pid)
    stub, stub_address = STUB_START + struct.pack("<q", offset_seconds) + STUB_END, end - STUB_DISTANCE_FROM_END
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        present = os.pread(memory.fileno(), len(stub), stub_address)
        if present == stub or offset_seconds == 0 and not present.startswith(STUB_START):
            return
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(0.005)
            os.pwrite(memory.fileno(), stub, stub_address)
            os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", stub_address - (start + ENTRY_OFFSET + 5)), start + ENTRY_OFFSET)
        finally:
            os.kill(pid, signal.SIGCONT)


class ClockOffsets(threading.Thread):
    """Keeps offsets, which maps (cluster, node) to seconds, in effect across restarts."""

    def __init__(self, environment):
        super().__init__(daemon=True)
        self.environment, self.offsets = environment, {}
        self.start()

    def run(self):
        while not self.environment.is_closed:
            for (cluster, node), offset_seconds in list(self.offsets.items()):
                try:
                    set_clock_offset(cluster.processes[node].pid, offset_seconds)
                except (KeyError, OSError, StopIteration):  # The process has ended.
                    pass
            time.sleep(0.02)
