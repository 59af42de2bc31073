"""Plots the results of `benchmarks.scaling` against the node count.

uv run --with matplotlib python -m benchmarks.scaling.plot docs/scaling.jsonl
"""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

COLORS = ("#0072b2", "#d55e00", "#009e73")
# Per panel: its title, and each series' label, field, factor and whether it is divided by nodes.
PANELS = {
    "Cut agreement (ms)": [(None, "checkpoint_agreement_seconds", 1e3, False)],
    "Commit (ms)": [(None, "checkpoint_commit_seconds", 1e3, False)],
    "Takeover stall (s)": [
        ("One node", "reclaim_stall_seconds", 1, False),
        ("One node in eight", "squeeze_stall_seconds", 1, False),
    ],
    "Kill to resumed (s)": [
        ("A node", "sudden_loss_seconds", 1, False),
        ("The coordinator", "coordinator_loss_seconds", 1, False),
    ],
    "Coordinator CPU (% of a core)": [
        ("Between checkpoints", "checkpoint_idle_core_share", 100, False),
        ("Checkpoint every 5 s", "checkpoint_core_share", 100, False),
    ],
    "Log size per node (bytes)": [("Largest commit record", "record_bytes", 1, True)],
    "Store requests per node": [("Per checkpoint", "checkpoint_store_request_count", 1, True)],
    "TCP sockets per node": [
        ("Median", "median_socket_count", 1, False),
        ("Highest, but the coordinator", "highest_socket_count", 1, False),
    ],
}


def draw_series(axes, results, series, color):
    label, name, factor, is_per_node = series
    samples = defaultdict(list)
    for result in results:
        divisor = result["node_count"] if is_per_node else 1
        samples[result["node_count"]] += list(np.atleast_1d(result[name]) * factor / divisor)
    node_counts = sorted(samples)
    medians, lows, highs = (
        [function(samples[count]) for count in node_counts]
        for function in (statistics.median, min, max)
    )
    axes.plot(node_counts, medians, "o-", color=color, label=label)
    axes.fill_between(node_counts, lows, highs, color=color, alpha=0.2, linewidth=0)


def create_figure(results):
    figure, grid = plt.subplots(2, 4, figsize=(13, 6), layout="constrained")
    node_counts = sorted({result["node_count"] for result in results})
    for axes, (title, series_list) in zip(grid.flat, PANELS.items(), strict=True):
        for series, color in zip(series_list, COLORS, strict=False):
            draw_series(axes, results, series, color)
        axes.set_title(title, loc="left", fontsize="medium")
        axes.set_xscale("log")
        axes.set_xticks(node_counts, [f"{count:,}" for count in node_counts])
        axes.minorticks_off()
        axes.set_ylim(0, 1.25 * axes.get_ylim()[1])
        axes.spines[["top", "right"]].set_visible(False)
        if series_list[0][0]:
            axes.legend(loc="upper left", frameon=False, fontsize="small")
    figure.supxlabel(
        "Nodes of one rank on one machine (logarithmic axis); median and range", fontsize="medium"
    )
    return figure


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--output", type=Path, default=Path("docs/scaling.png"))
    options = parser.parse_args()
    results = map(json.loads, options.file.read_text().splitlines())
    figure = create_figure([result for result in results if result["ranks_per_node"] == 1])
    figure.savefig(options.output, dpi=120)


if __name__ == "__main__":
    main()
