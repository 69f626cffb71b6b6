"""Reads the log that the script `run` has had a cluster write, and compares it with what that cluster's callers saw."""

import base64
import contextlib
import json
import os
import re
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq

ROOT = Path(__file__).parents[2]
KEPT = Path(os.environ["LARKSPUR_KEEP_LOG"])
MANUAL = (ROOT / "docs/prediction-log.md").read_text()


def read_log() -> pa.Table:
    return ds.dataset(KEPT / "log").to_table()


def as_in_go(value: object) -> object:
    """Gives a value the form of Go's JSON, but for the names' case. There an empty string or list may be null."""
    if isinstance(value, dict):
        return {name.replace("_", "").lower(): as_in_go(inner) for name, inner in value.items()}
    if isinstance(value, list):
        return [as_in_go(item) for item in value] or None
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    return None if value == "" else value


def plan(log: Path) -> tuple[str, Any]:
    command = [str(ROOT / "bin/larkspur"), "plan", "--json", "--from-log", str(log)]
    done = subprocess.run(command, capture_output=True, text=True, check=True)
    return done.stderr, json.loads(done.stdout)


class TestLog(unittest.TestCase):
    def test_each_row_is_what_its_caller_sent_and_got(self) -> None:
        table, callers = read_log(), json.loads((KEPT / "callers.json").read_text())
        table.validate(full=True)
        self.assertEqual(table.schema.field("time").type, pa.timestamp("us", "UTC"))
        self.assertGreater(len(callers), 200)
        self.assertCountEqual(table["id_hash"].to_pylist(), callers)
        for row in table.set_column(0, "time", table["time"].cast(pa.int64())).to_pylist():
            self.assertEqual(as_in_go(row), as_in_go(callers[row["id_hash"]]))

    def test_the_manual_has_every_column(self) -> None:
        listed = "".join(line.split("|")[1] for line in MANUAL.splitlines() if line.startswith("| "))
        self.assertEqual([name for name in read_log().column_names if f"`{name}`" not in listed], [])

    def test_the_manuals_example_pairs_each_product_with_its_features_and_score(self) -> None:
        seen: list[tuple[int, Any, float]] = []
        (example,) = re.findall(r"```python\n(.*?)```", MANUAL, re.DOTALL)
        with contextlib.chdir(KEPT):
            code = example.replace("/data/predictions", "log").replace('"ranker"', '"small"')
            exec(code, {"learn": lambda _, *example: seen.append(example)})
        self.assertGreater(len(seen), 1000)
        for _, features, score in seen:
            self.assertEqual(features[1] / np.float32(3), score)  # as that model scores

    def test_plan_reads_a_log_that_pyarrow_has_filtered_and_written_again(self) -> None:
        table = read_log().filter(pc.field("protocol").isin(["grpc", "rest"]))
        # A cluster like a shop's is quicker to plan than the test's.
        for name, value in [("deadline_us", 60_000), ("sample_share", 0.01)]:
            table = table.set_column(table.column_names.index(name), name, pa.repeat(value, table.num_rows))
        needed = table.select(["size", "time", "model", "deadline_us", "sample_share"])
        wider = needed.set_column(0, "size", needed["size"].cast(pa.int64()))
        finer = needed.set_column(1, "time", needed["time"].cast(pa.timestamp("ns")))
        forms: list[tuple[pa.Table, dict[str, object]]] = [
            (table, {}),
            (table, {"compression": "zstd", "data_page_version": "2.0", "row_group_size": 7}),
            (wider, {"compression": "gzip", "use_dictionary": False}),
            (finer, {"compression": "none"}),
        ]
        plans = []
        with tempfile.TemporaryDirectory() as folder:
            for form, options in forms:
                pq.write_table(form, Path(folder) / "part.parquet", **options)
                plans.append(plan(Path(folder)))
        self.assertEqual(plans, plans[:1] * len(forms))
        self.assertIn(f"has {table.num_rows} rows", plans[0][0])
        self.assertIn(f"have {pc.mean(table['size']).as_py():.0f} products on average", plans[0][0])
