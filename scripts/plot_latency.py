"""Draws p99 latency against load: python3 scripts/plot_latency.py < FILE.csv > FILE.svg.

The columns are series, writes_per_second, write_p99_ms and search_p99_ms.
"""

import csv
import html
import itertools
import math
import sys

WIDTH, HEIGHT = 720, 360
LEFT, RIGHT, TOP, BOTTOM = 60, 560, 20, 310
RATE_STEP = 50_000
LATENCY_TICKS_MS = (1, 2, 5, 10, 20, 50, 100, 200, 400)
COLORS = ("#0969da", "#bc4c00", "#1a7f37", "#8250df")
# Column, label and service level in ms.
METRICS = (("write_p99_ms", "write", 100), ("search_p99_ms", "search", 20))


def scale_latency(latency_ms: float) -> float:
    fraction = math.log(latency_ms / LATENCY_TICKS_MS[0], LATENCY_TICKS_MS[-1] / LATENCY_TICKS_MS[0])
    return BOTTOM - fraction * (BOTTOM - TOP)


def draw_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "#444") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{html.escape(text)}</text>'


def draw_plot(rows: list[dict[str, str]]) -> str:
    max_rate = math.ceil(max(float(row["writes_per_second"]) for row in rows) / RATE_STEP) * RATE_STEP

    def scale_rate(rate: float) -> float:
        return LEFT + rate / max_rate * (RIGHT - LEFT)

    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" font-family="sans-serif" '
        'font-size="12"><rect width="100%" height="100%" fill="white"/>',
        draw_text((LEFT + RIGHT) / 2, HEIGHT - 10, "acknowledged writes/s"),
        draw_text(LEFT - 8, TOP - 9, "p99, ms", "end"),
    ]
    for rate in range(0, max_rate + 1, RATE_STEP):
        elements.append(draw_text(scale_rate(rate), BOTTOM + 18, f"{rate:,}"))
    limit_labels = {limit_ms: label for _, label, limit_ms in METRICS}
    for tick_ms in LATENCY_TICKS_MS:
        y = scale_latency(tick_ms)
        style = 'stroke="#444" stroke-dasharray="4"' if tick_ms in limit_labels else 'stroke="#ddd"'
        elements += [f'<path d="M{LEFT} {y:.0f}H{RIGHT}" {style}/>', draw_text(LEFT - 8, y + 4, str(tick_ms), "end")]
        if tick_ms in limit_labels:
            elements.append(draw_text(LEFT + 4, y - 4, f"{limit_labels[tick_ms]} limit", "start"))
    for color, series in zip(itertools.cycle(COLORS), dict.fromkeys(row["series"] for row in rows)):
        for column, label, _ in METRICS:
            points = [
                (scale_rate(float(row["writes_per_second"])), scale_latency(float(row[column])))
                for row in rows
                if row["series"] == series
            ]
            coordinates = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
            elements.append(f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="2"/>')
            elements.append(draw_text(RIGHT + 8, points[-1][1] + 4, f"{label}, {series}", "start", color))
    return "\n".join([*elements, "</svg>"])


if __name__ == "__main__":
    print(draw_plot(list(csv.DictReader(sys.stdin))))
