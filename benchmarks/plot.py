"""Plots time lost by cause and design, from the JSON files of `benchmarks.time_lost`.

uv run --with matplotlib python -m benchmarks.plot RESULTS.json ... [--output FILE]
"""

import argparse
import json
import statistics
from pathlib import Path

import matplotlib.pyplot as plt

TARGET_PERCENT = 2.0
# A second panel enlarges the designs below this loss, if another design is above it.
DETAIL_PERCENT = 8.0
DESIGN_LABELS = {
    "A": "A: blocking write to the store, relaunch",
    "B": "B: blocking partner copy, relaunch",
    "C": "C: asynchronous copy, checkpoint\non notice, relaunch",
    "D": "D: stop-and-copy takeover",
    "default": "tideover's default",
}
SEGMENTS = (
    ("Checkpoints", ("checkpoints",), "#0072b2"),
    ("Store flushes", ("flushes",), "#56b4e9"),
    ("Takeovers", ("takeovers",), "#009e73"),
    ("Recovery", ("recovery",), "#d55e00"),
    ("Recomputation", ("recomputation",), "#e69f00"),
    ("Start-up and finish", ("start_up", "finish"), "#999999"),
)


def list_totals(results):
    return [result["accounted_percent"] for result in results]


def draw_panel(axes, results_by_design):
    """Draw one stacked bar of means per design. A negative mean extends to the left of zero."""
    limit = TARGET_PERCENT
    for row, results in enumerate(results_by_design.values()):
        edges = {True: 0.0, False: 0.0}
        for label, causes, color in SEGMENTS:
            percent = statistics.mean(
                sum(result["percent_by_cause"][cause] for cause in causes) for result in results
            )
            left = edges[percent >= 0]
            axes.barh(row, percent, 0.6, left, color=color, label=None if row else label)
            edges[percent >= 0] += percent
        totals = list_totals(results)
        mean, end = statistics.mean(totals), max(*totals, edges[True])
        errors = [[mean - min(totals)], [max(totals) - mean]]
        axes.errorbar(mean, row, xerr=errors, color="black", capsize=3, linewidth=1)
        axes.annotate(
            f"{mean:.{2 if mean < DETAIL_PERCENT else 1}f}%  (n = {len(totals)})",
            (end, row),
            (6, 0),
            textcoords="offset points",
            va="center",
            bbox={"facecolor": "white", "edgecolor": "none", "pad": 1},
        )
        limit = max(limit, end)
    axes.axvline(
        TARGET_PERCENT, color="black", ls="--", linewidth=1, label=f"Target, {TARGET_PERCENT:g}%"
    )
    axes.set_yticks(
        range(len(results_by_design)), [DESIGN_LABELS[key] for key in results_by_design]
    )
    axes.set_ylim(len(results_by_design) - 0.5, -0.5)
    axes.set_xlim(right=1.35 * limit)
    axes.xaxis.set_major_formatter("{x:g}%")
    axes.tick_params(axis="y", length=0)
    axes.spines[["top", "right"]].set_visible(False)


def create_figure(results):
    labs = {json.dumps(result["lab"]) for result in results}
    if len(labs) != 1:
        raise ValueError(f"expected results of one lab configuration, found {sorted(labs)}")
    by_design = {key: [item for item in results if item["design"] == key] for key in DESIGN_LABELS}
    panels = [{design: items for design, items in by_design.items() if items}]
    details = {
        key: items for key, items in panels[0].items() if max(list_totals(items)) < DETAIL_PERCENT
    }
    if 0 < len(details) < len(panels[0]):
        panels.append(details)
    row_counts = [len(panel) for panel in panels]
    figure, grid = plt.subplots(
        len(panels),
        figsize=(9, 1.8 + 0.5 * sum(row_counts)),
        height_ratios=row_counts,
        layout="constrained",
        squeeze=False,
    )
    for axes, panel in zip(grid.flat, panels, strict=True):
        draw_panel(axes, panel)
    for axes in grid.flat[1:]:
        axes.set_title("Enlarged", loc="left", fontsize="medium")
    grid.flat[0].set_title(
        "Time lost on the scaled lab trace: {node_count} nodes x {ranks_per_node} ranks, "
        "X = {time_scale:g}".format(**results[0]["lab"]),
        loc="left",
    )
    grid.flat[-1].set_xlabel("Mean and range of n runs, without communication and capacity waits")
    handles, labels = grid.flat[0].get_legend_handles_labels()
    figure.legend(handles, labels, loc="outside lower center", ncols=4, frameon=False)
    return figure


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--output", type=Path, default=Path("docs/time-lost.png"))
    options = parser.parse_args()
    results = [result for path in options.files for result in json.loads(path.read_text())]
    create_figure(results).savefig(options.output, dpi=150)


if __name__ == "__main__":
    main()
