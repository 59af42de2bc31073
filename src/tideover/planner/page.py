"""A plan as one self-contained HTML page, with a plot of the interval trade-off."""

import math
from typing import Any

from tideover.analysis.pages import create_environment, format_signature
from tideover.planner.plan import Plan
from tideover.planner.tables import describe_recommendation, list_tables
from tideover.support.units import format_duration

PLOT_WIDTH, PLOT_HEIGHT = 720, 260
MAX_TICK_COUNT = 6


def render_page(plan: Plan) -> str:
    """Return the page."""
    environment = create_environment(__package__)
    return format_signature("plan") + environment.get_template("plan.html").render(
        recommendation=describe_recommendation(plan),
        notes=plan.notes,
        tables=list_tables(plan, has_bars=False),
        plot=_build_plot(plan),
    )


def _build_plot(plan: Plan) -> dict[str, Any]:
    """Return pixel coordinates. The interval's axis is logarithmic."""
    items = plan.intervals
    seconds = [item.checkpoint_interval_seconds for item in items]
    low, high = (math.log1p(1000 * value) for value in (seconds[0], seconds[-1]))
    highest_percent = max(item.lost_percent for item in items)
    unit = 10.0 ** math.floor(math.log10(highest_percent / MAX_TICK_COUNT))
    tick = next(unit * n for n in (1, 2, 5, 10) if unit * n * MAX_TICK_COUNT >= highest_percent)
    tick_count = math.ceil(highest_percent / tick)

    def get_x(interval_seconds: float) -> float:
        share = (math.log1p(1000 * interval_seconds) - low) / (high - low) if high > low else 0.5
        return round(PLOT_WIDTH * min(1.0, max(0.0, share)), 1)

    def get_y(percent: float) -> float:
        return round(PLOT_HEIGHT * (1 - percent / (tick * tick_count)), 1)

    series = {
        ("step", "Time lost"): [item.lost_percent for item in items],
        ("commit", "Checkpoints"): [item.get_percent("checkpoints") for item in items],
        ("rollback", "Recomputation"): [item.get_percent("recomputation") for item in items],
    }
    return {
        "width": PLOT_WIDTH,
        "height": PLOT_HEIGHT,
        "x_ticks": [(get_x(value), format_duration(value)) for value in seconds],
        "y_ticks": [(get_y(n * tick), f"{n * tick:g}%") for n in range(tick_count + 1)],
        "recommended_x": get_x(plan.recommendation.checkpoint_interval_seconds),
        "lines": [
            (style, name, list(zip(map(get_x, seconds), map(get_y, percents), strict=True)))
            for (style, name), percents in series.items()
        ],
    }
