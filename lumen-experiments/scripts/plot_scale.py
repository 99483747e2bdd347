#!/usr/bin/env python3
"""Plots the per-node cost against the cluster size as SVG: plot_scale.py < scale.tsv > scale.svg"""

import csv
import math
import sys

PANEL_WIDTH = 230
PLOT_WIDTH = 165
PLOT_HEIGHT = 120
LEFT = 45
TOP = 35


def draw_panel(title: str, sizes: list[int], values: list[float]) -> str:
    """Returns one line chart, with a logarithmic size axis and a value axis from zero."""
    span = math.log(sizes[-1] / sizes[0])
    xs = [LEFT + PLOT_WIDTH * math.log(size / sizes[0]) / span for size in sizes]
    ys = [TOP + PLOT_HEIGHT * (1 - value / max(values) / 1.15) for value in values]
    bottom = TOP + PLOT_HEIGHT
    points = " ".join(f"{x:.0f},{y:.0f}" for x, y in zip(xs, ys))
    parts = [
        f'<text x="{LEFT + PLOT_WIDTH / 2}" y="18" font-weight="bold">{title}</text>',
        f'<path d="M{LEFT - 15},{TOP}V{bottom}H{LEFT + PLOT_WIDTH + 10}" fill="none" stroke="#888"/>',
        f'<text x="{LEFT - 23}" y="{bottom + 4}">0</text>',
        f'<polyline points="{points}" fill="none" stroke="#1f6feb" stroke-width="2"/>',
        f'<text x="{LEFT + PLOT_WIDTH / 2}" y="{bottom + 32}">nodes</text>',
    ]
    for size, value, x, y in zip(sizes, values, xs, ys):
        parts.append(f'<circle cx="{x:.0f}" cy="{y:.0f}" r="3" fill="#1f6feb"/>')
        parts.append(f'<text x="{x:.0f}" y="{y - 8:.0f}">{value:g}</text>')
        parts.append(f'<text x="{x:.0f}" y="{bottom + 16}">{size}</text>')
    return "\n".join(parts)


def main() -> None:
    header, *rows = csv.reader(sys.stdin, delimiter="\t")
    sizes = [int(row[0]) for row in rows]
    width = PANEL_WIDTH * (len(header) - 1)
    print(f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="200"')
    print(' font-family="sans-serif" font-size="11" text-anchor="middle">')
    print('<rect width="100%" height="100%" fill="white"/>')
    for column, title in enumerate(header[1:], start=1):
        print(f'<g transform="translate({PANEL_WIDTH * (column - 1)})">')
        print(draw_panel(title, sizes, [float(row[column]) for row in rows]))
        print("</g>")
    print("</svg>")


if __name__ == "__main__":
    main()
