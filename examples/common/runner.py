"""What the examples share. demo.sh puts this folder on Python's path."""

import os
import re
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import NoReturn

# Set this on a host that stalls. The examples then take deadlines of 5 s, and still check every answer.
SLOW_HOST = bool(os.environ.get("LARKSPUR_SLOW_HOST"))
PATIENCE_SECONDS = 300 if SLOW_HOST else 120


def fail(what: str) -> NoReturn:
    """Ends on a wrong answer. It says so first, since stopping the cluster takes a while."""
    print("WRONG ANSWER:", what, flush=True)
    sys.exit(1)


def read_settings(path: Path) -> str:
    text = path.read_text()
    return re.sub(r"deadline: \d+ms", "deadline: 5s", text) if SLOW_HOST else text


class Runner(ExitStack):
    """Runs commands in one folder, and stops those that it has started."""

    def __init__(self, larkspur: Path) -> None:
        super().__init__()
        self.larkspur, self.folder = larkspur.resolve(), Path(self.enter_context(tempfile.TemporaryDirectory()))

    def start(self, *command: str | Path) -> subprocess.Popen[str]:
        print("$", *command, flush=True)
        process = self.enter_context(subprocess.Popen(command, cwd=self.folder, stdout=subprocess.PIPE, text=True))
        self.callback(process.terminate)
        return process

    def announce(self, *command: str | Path) -> str:
        """Starts a server, and returns its first line."""
        output = self.start(*command).stdout
        return (output.readline().strip() if output else "") or sys.exit(f"{command} did not start")

    def run(self, *arguments: str, patience: float = PATIENCE_SECONDS) -> str:
        process = self.start(self.larkspur, *arguments)
        output = process.communicate(timeout=patience)[0]
        return output if process.returncode == 0 else sys.exit(f"larkspur {arguments[0]} failed")
