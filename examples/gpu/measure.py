"""Profiles a model server with default flags, and compares its rating with the load that it really holds.

`larkspur bench` offers a light load, then steps up past the rating, and ends with a light load. It checks every answer
against a direct call. The limit is the highest step in which 99% of the queries were answered within 60 ms.

    measure.py LARKSPUR -- python server.py dcn --port=0
"""

import argparse
import json
import re
import shutil
import subprocess
from pathlib import Path
from statistics import mean

from protocol import Message
from runner import Runner

SIZES = Path(__file__).resolve().parents[2] / "scenarios" / "sizes.csv"
LIGHT = 0.15
STEPS = [LIGHT, 0.5, 0.6, 0.7, 0.8, 0.9, 0.95, 1.0, 1.05, 1.1, 1.2, 1.3, 1.45, LIGHT]  # multiples of the first rating
PATIENCE_SECONDS = 900


def profile(larkspur: Path, start: list[str], times: int) -> tuple[str, list[str]]:
    """Returns the model's name, and that many catalogs of one run of its server."""
    with Runner(larkspur) as runner:
        url = runner.announce(*start)
        command = ["profile", url, "--type=machine", "--usd-per-hour=1"]
        return re.split("[/?]", url)[5], [runner.run(*command, patience=PATIENCE_SECONDS) for _ in range(times)]


def scenario(sizes: str, steps: list[float], seconds: int, dispatchers: int) -> str:
    load = [{"at": f"{(i + end) * seconds}s", "rated": step} for i, step in enumerate(steps) for end in (0, 1)]
    return f"""name: measure
catalog: catalog.yaml
budget_usd_per_hour: 100
pool: {{machine: 1}}
dispatchers: {dispatchers}
classes: [{{name: ranking, share: 1, deadline: 60ms, sizes: {sizes}}}]
load: {json.dumps(load)}
"""


def report(result: Message, steps: list[float], seconds: int) -> None:
    limit, loaded, ratings = 0.0, 0.0, []
    print("offered/s  in time   rating")
    for i in range(len(steps)):
        samples = [s for s in result["series"] if i * seconds < s["at_s"] < (i + 1) * seconds]
        offered, in_time, rating = (
            mean(s[key] for s in samples) for key in ("offered_qps", "in_time_qps", "rated_qps")
        )
        print(f"{offered:9.0f}  {in_time / offered:7.2%}  {rating:7.0f}")
        ratings.append(samples[-1]["rated_qps"])
        if in_time >= 0.99 * offered and offered > limit:
            limit, loaded = offered, rating
    rated = f"{result['rated_qps']:.0f}/s at first, {ratings[0]:.0f} when idle, {loaded:.0f} under that load"
    print(f"held {limit:.0f}/s; rated {rated} and {ratings[-1]:.0f} when idle again")
    print(f"{result['scores_checked']:,} answers were checked, and {result['wrong']} were wrong", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("larkspur", type=Path, help="the path of the binary")
    parser.add_argument("start", nargs="+", help="a command that runs the server, and prints the model's URL")
    parser.add_argument("--sizes", default=str(SIZES), help="of queries: a CSV file, or a list such as [[37, 1]]")
    parser.add_argument("--steps", type=lambda text: [float(step) for step in text.split(",")], default=STEPS)
    parser.add_argument("--seconds", type=int, default=8, help="of each step")
    parser.add_argument("--profiles", type=int, default=2, help="the last is the one that is served")
    parser.add_argument("--dispatchers", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a folder for the catalog, the scenario and the result")
    args = parser.parse_args()
    start = [str(Path(word).absolute()) if Path(word).is_file() else word for word in args.start]
    model, catalogs = profile(args.larkspur, start, args.profiles)
    with Runner(args.larkspur) as runner:
        (runner.folder / "load.yaml").write_text(scenario(args.sizes, args.steps, args.seconds, args.dispatchers))
        for catalog in catalogs:
            text = f"model: {model}\nversion: '1'\n{catalog}    start: {json.dumps(start)}\n"
            (runner.folder / "catalog.yaml").write_text(text)
            print(catalog, f"rated {json.loads(runner.run('plan', 'load.yaml', '--json'))['rated_qps']:.0f}/s")
        # bench exits with 1 after a broken promise, and its result says which.
        command = [str(runner.larkspur), "bench", "load.yaml", "--json"]
        printed = subprocess.run(command, cwd=runner.folder, stdout=subprocess.PIPE, text=True).stdout
        (runner.folder / "result.json").write_text(printed)
        if args.keep:
            shutil.copytree(runner.folder, args.keep, dirs_exist_ok=True)
    report(json.loads(printed), args.steps, args.seconds)


if __name__ == "__main__":
    main()
