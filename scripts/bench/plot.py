"""Line charts as SVG, in rows of panels. Written by hand so that `make bench` needs only Python."""

import math
from dataclasses import dataclass

WIDTH, HEIGHT = 900, 300
LEFT, RIGHT, TOP, BOTTOM = 52, 22, 52, 46
BLUE, ORANGE, GREEN, PURPLE, GREY = "#0072b2", "#d55e00", "#009e73", "#9467bd", "#777777"


@dataclass
class Line:
    """Lines with one name share an entry in the legend."""

    name: str
    colour: str
    points: list
    dashed: bool = False


@dataclass
class Panel:
    """`x_ticks` maps positions to labels. The y axis is logarithmic, or starts at zero."""

    title: str
    x_name: str
    x_ticks: dict
    lines: list
    log_x: bool = False
    log_y: bool = False


def y_ticks(values, log):
    top = max(values) or 1
    if log:
        low, high = math.floor(math.log10(min(values))), math.ceil(math.log10(top))
        return [10.0**n for n in range(low, max(high, low + 1) + 1)]
    unit = 10 ** math.floor(math.log10(top / 5))
    step = next(unit * n for n in [1, 2, 5, 10] if unit * n * 5 >= top)
    return [step * n for n in range(math.ceil(top / step) + 1)]


def scale(ticks, log, start, end):
    warp = math.log if log else float
    low, high = warp(min(ticks)), warp(max(ticks))
    return lambda value: round(start + (warp(value) - low) / (high - low) * (end - start), 1)


def text(x, y, words, anchor="middle", more=""):
    return f'<text x="{x:g}" y="{y:g}" text-anchor="{anchor}" {more}>{words}</text>'


def draw(panel, offset, width):
    left, right, bottom = offset + LEFT, offset + width - RIGHT, HEIGHT - BOTTOM
    ticks = y_ticks([y for line in panel.lines for _, y in line.points], panel.log_y)
    x, y = scale(panel.x_ticks, panel.log_x, left, right), scale(ticks, panel.log_y, bottom, TOP)
    yield text(left, 18, panel.title, "start", 'font-weight="bold" font-size="13"')
    yield text((left + right) / 2, HEIGHT - 10, panel.x_name)
    for tick in ticks:
        yield f'<path d="M{left} {y(tick)}H{right}" stroke="#ddd"/>'
        yield text(left - 6, y(tick) + 4, f"{tick:,g}", "end")
    for tick, label in panel.x_ticks.items():
        yield f'<path d="M{x(tick)} {bottom}v4" stroke="#999"/>'
        yield text(x(tick), bottom + 17, label)
    for line in panel.lines:
        points = " ".join(f"{x(a)},{y(b)}" for a, b in line.points)
        style = 'stroke-dasharray="5 4"' if line.dashed else 'stroke-width="1.8"'
        yield f'<polyline points="{points}" fill="none" stroke="{line.colour}" {style}/>'
        for a, b in line.points if len(line.points) < 20 and not line.dashed else []:
            yield f'<circle cx="{x(a)}" cy="{y(b)}" r="2.5" fill="{line.colour}"/>'
    for name, colour in {line.name: line.colour for line in panel.lines}.items():
        yield text(left, 38, f"● {name}", "start", f'fill="{colour}"')
        left += 7 * len(name) + 24


def save(path, panels):
    """Leaves out the panels that have nothing to show."""
    for panel in panels:
        for line in panel.lines:
            line.points = [(x, y) for x, y in line.points if y > 0 or not panel.log_y]
        panel.lines = [line for line in panel.lines if len(line.points) > 1]
    panels = [panel for panel in panels if panel.lines]
    width = WIDTH // max(len(panels), 1)
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}"'
        f' viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12" fill="#222">',
        '<rect width="100%" height="100%" fill="white"/>',
        *(part for n, panel in enumerate(panels) for part in draw(panel, n * width, width)),
        "</svg>\n",
    ]
    path.write_text("\n".join(parts))
