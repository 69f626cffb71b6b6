"""Tells a test whether the host stalled, as lab/calm does for those in Go. Times are those of time.time()."""

import atexit
import os
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from pathlib import Path

WITNESS = Path(__file__).parent / "../../bin/stalls"
# A stall is a fault like those that the tests play, and gets as long for balancers to leave a server and come back.
AFTERMATH = 3.0  # seconds
STRETCH = 0.5  # seconds


class Witness:
    """A process of its own that notes when the cores stood still."""

    def __init__(self) -> None:
        self.lock, self.seen = threading.Lock(), 0.0
        self.gaps: list[tuple[float, float]] = []
        with tempfile.NamedTemporaryFile() as lines:
            self.process = subprocess.Popen([WITNESS], stdout=lines)
            self.lines = os.open(lines.name, os.O_RDONLY)
        self.rest = ""
        atexit.register(self.process.wait)
        atexit.register(self.process.terminate)
        self.await_report(time.time())

    def await_report(self, until: float) -> None:
        while self.seen < until:
            assert self.process.poll() is None, "the witness of stalls has ended"
            *lines, self.rest = (self.rest + os.read(self.lines, 1 << 24).decode()).split("\n")
            for kind, *times in map(str.split, lines):
                if kind == "seen":
                    self.seen = float(times[0])
                else:
                    self.gaps.append((float(times[0]), float(times[1])))
            time.sleep(0.005)

    def between(self, began: float, ended: float) -> list[tuple[float, float]]:
        with self.lock:
            self.await_report(ended)
            return sorted(gap for gap in self.gaps if gap[1] > began and gap[0] < ended)

    def stalled(self, began: float, ended: float, slack: float) -> bool:
        """Reports whether stalls took the slack out of any STRETCH of that span."""
        starts = (max(began, start) for start, _ in self.between(began, ended))
        return any(self.lost(start, min(ended, start + STRETCH)) >= slack for start in starts)

    def lost(self, began: float, ended: float) -> float:
        """Returns the seconds of that span that stalls took."""
        gaps = self.between(began, ended)
        total, counted = 0.0, began
        for start, end in gaps:
            total += max(0, min(end, ended) - max(start, counted))
            counted = max(counted, end)
        return total


WATCH = Witness()


def judges(test: unittest.TestCase, check: str, began: float, ended: float, slack: float) -> bool:
    """Reports whether to make a check with that slack. If stalls took it, the check is recorded as set aside."""
    if not WATCH.stalled(began, ended, slack):
        return True
    lost = WATCH.lost(began, ended)
    line = f"{test.id()}\t{check}\tstalls took {lost:.3f} s of {ended - began:.3f}, and the slack is {slack}\n"
    print("not judged:", line, end="", file=sys.stderr)
    if path := os.environ.get("LARKSPUR_NOT_JUDGED"):
        with open(path, "a") as record:
            record.write(line)
    return False


def wait_until(ready: Callable[[], bool], limit: float = 20) -> None:
    """Gives up once the host has run for that many seconds, stalls aside."""
    began = time.time()
    while not ready():
        now = time.time()
        assert now - began < limit or now - began - WATCH.lost(began, now) < limit, "gave up waiting"
        time.sleep(0.05)
