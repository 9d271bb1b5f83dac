#!/usr/bin/env python3
"""Draws TABLE.svg from each TABLE.csv that it is given.

A table's first column is x, and each other column is a line. Comment lines set
the rest: "# title: TEXT", "# y: TEXT", and any number of "# mark: X TEXT".
"""
import csv
import math
import sys
from html import escape
from pathlib import Path

WIDTH, HEIGHT = 720, 330
LEFT, RIGHT, TOP, BOTTOM = 60, 700, 70, 285
COLOURS = ["#1f6feb", "#d1610d", "#6e7781"]


def ticks(most):
    """Returns round numbers from zero to at least most."""
    unit = 10 ** math.floor(math.log10(most / 6))
    step = next(unit * k for k in (1, 2, 5, 10) if most / (unit * k) <= 7)
    return [step * i for i in range(math.ceil(most / step) + 1)]


def text(x, y, words, style=""):
    return f'<text x="{x:.0f}" y="{y:.0f}" {style}>{escape(words)}</text>'


def draw(lines):
    notes = [line[2:].split(": ", 1) for line in lines if line.startswith("#")]
    names, *rows = csv.reader(line for line in lines if not line.startswith("#"))
    rows = [[float(cell) for cell in row] for row in rows]
    xs, ys = ticks(rows[-1][0]), ticks(max(max(row[1:]) for row in rows))

    def across(x):
        return LEFT + (RIGHT - LEFT) * x / xs[-1]

    def up(y):
        return BOTTOM - (BOTTOM - TOP) * y / ys[-1]

    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12">'
    yield f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>'
    yield text(LEFT, 22, dict(notes)["title"], 'font-size="15" font-weight="bold"')
    yield text(LEFT, 42, dict(notes)["y"])
    yield text((LEFT + RIGHT) / 2, HEIGHT - 8, names[0], 'text-anchor="middle"')
    for x in xs:
        yield text(across(x), BOTTOM + 16, f"{x:,g}", 'text-anchor="middle"')
    for y in ys:
        yield f'<path d="M{LEFT} {up(y):.0f}H{RIGHT}" stroke="#e4e7eb"/>'
        yield text(LEFT - 6, up(y) + 4, f"{y:,g}", 'text-anchor="end"')
    for x, words in (note.split(" ", 1) for key, note in notes if key == "mark"):
        yield f'<path d="M{across(float(x)):.0f} {TOP - 4}V{BOTTOM}" stroke="#999" stroke-dasharray="3"/>'
        yield text(across(float(x)), TOP - 8, words, 'text-anchor="middle" fill="#555"')
    for column, (name, colour) in enumerate(zip(names[1:], COLOURS), 1):
        points = [(round(across(row[0]), 1), round(up(row[column]), 1)) for row in rows]
        path = " ".join(f"{x},{y}" for x, y in points)
        yield f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="2"/>'
        if len(points) < 10:
            yield from (f'<circle cx="{x}" cy="{y}" r="4" fill="{colour}"/>' for x, y in points)
        yield text(RIGHT - 115 * (len(names) - column - 1), 42, name, f'text-anchor="end" fill="{colour}" font-weight="bold"')
    yield "</svg>"


for table in map(Path, sys.argv[1:]):
    table.with_suffix(".svg").write_text("\n".join(draw(table.read_text().splitlines())) + "\n")
