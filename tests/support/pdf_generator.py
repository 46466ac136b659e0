"""Generates tables with known values in random layouts, as PDF operators and as HTML."""

import itertools
import random
from dataclasses import dataclass

CROPS = ["Maize", "Beans", "Rice", "Oats", "Coffee", "Millet", "Sorghum", "Cassava"]
HEADINGS = ["N", "P", "Lime", "Days", "Potash", "Nitrogen", "Dose kg"]
COURIER_WIDTH = 0.6
SCRIPT_SCALE = 0.65


@dataclass
class Cell:
    """Each line is a list of runs. A run is a text and "", "sup" or "s", an HTML tag."""

    lines: list[list[tuple[str, str]]]
    expected_text: str


@dataclass
class Table:
    rows: list[list[Cell]]  # The first is the header.
    borders: str  # "all", "horizontal" or "none".
    alignments: list[str]
    header_alignment: str | None  # Unless it is that of each column.
    vertical_alignment: str
    font_size: int
    horizontal_padding: float
    vertical_padding: float
    extra_width: int  # Of each column.


def make_plain_cell(*lines, expected_text=None):
    return Cell([[(line, "")] for line in lines if line], expected_text or " ".join(lines))


def generate_cell(generator):
    first, second = (str(generator.randrange(1, 10 ** generator.randint(1, 3))) for _ in range(2))
    sign = generator.choice(["", "-", "\u2013"])
    cells = {
        6: make_plain_cell(first),
        3: make_plain_cell(""),
        2: make_plain_cell(f"{first}.{second} L"),
        1.01: Cell([[("10", ""), (sign + first, "sup")]], f"10^{sign}{first}"),
        1.02: Cell([[(first, "s"), (second, "")]], f"[struck out: {first}]{second}"),
        0.5: make_plain_cell(first, second, expected_text=f"{first}; {second}"),
        0.51: make_plain_cell("at most", f"{first} kg"),
    }
    return generator.choices(list(cells.values()), list(cells))[0]


def generate_table(seed):
    generator = random.Random(seed)
    headings = generator.sample(HEADINGS, generator.randint(2, 4))
    rows = [[make_plain_cell(text) for text in [generator.choice(["Crop", ""]), *headings]]]
    for crop in generator.sample(CROPS, generator.randint(2, 6)):
        name = make_plain_cell(*([f"{crop},", "late"] if generator.random() < 0.2 else [crop]))
        cells = [generate_cell(generator) for _ in headings]
        if not any(cell.lines for cell in cells):
            cells[-1] = make_plain_cell("7")
        rows.append([name, *cells])
    return Table(
        rows,
        borders=generator.choice(["all", "horizontal", "none"]),
        alignments=["left", *generator.choices(["left", "center", "right"], k=len(headings))],
        header_alignment=generator.choice([None, None, "center", "left"]),
        vertical_alignment=generator.choice(["top", "middle", "bottom"]),
        font_size=generator.randint(8, 12),
        horizontal_padding=generator.choice([1.5, 2.8, 5.4, 8]),
        vertical_padding=generator.choice([1, 2.8, 5, 12]),
        extra_width=generator.choice([0, 0, 10, 30]),
    )


def get_alignment(table, row_index, column_index):
    return (row_index == 0 and table.header_alignment) or table.alignments[column_index]


def format_html(table):
    """Returns the table on a page of its own."""
    border = {"all": "border", "horizontal": "border-bottom", "none": "outline-offset"}
    html = (
        f"<table style='border-collapse:collapse;font-size:{table.font_size}pt;break-after:page'>"
    )
    for row_index, row in enumerate(table.rows):
        html += "<tr>"
        for column_index, cell in enumerate(row):
            content = "<br>".join(
                "".join(f"<{tag}>{text}</{tag}>" if tag else text for text, tag in line)
                for line in cell.lines
            )
            html += (
                f"<td style='{border[table.borders]}:1px solid;min-width:{2 * table.extra_width}pt;"
                f"padding:{table.vertical_padding}pt {table.horizontal_padding}pt;"
                f"text-align:{get_alignment(table, row_index, column_index)};"
                f"vertical-align:{table.vertical_alignment}'>{content}</td>"
            )
    return html + "</table>"


def measure_runs(runs, size):
    return sum(len(text) * (SCRIPT_SCALE if tag == "sup" else 1) for text, tag in runs) * (
        COURIER_WIDTH * size
    )


def format_runs(runs, x, y, size):
    operators = ""
    for text, tag in runs:
        run_size, rise = (SCRIPT_SCALE * size, 0.35 * size) if tag == "sup" else (size, 0)
        width = measure_runs([(text, tag)], size)
        operators += f"BT /F2 {run_size:.2f} Tf {x:.2f} {y + rise:.2f} Td ({text}) Tj ET "
        if tag == "s":
            operators += f"{x:.2f} {y + 0.27 * size:.2f} {width:.2f} 0.5 re f "
        x += width
    return operators


def format_operators(table, seed):
    """Returns a page for make_pdf. `seed` chooses its rotation and the order of painting."""
    generator = random.Random(seed)
    size, leading = table.font_size, 1.2 * table.font_size
    widths = [
        max(measure_runs(line, size) for cell in cells for line in cell.lines)
        + 2 * table.horizontal_padding
        + table.extra_width
        for cells in zip(*table.rows, strict=True)
    ]
    line_counts = [max(len(cell.lines) for cell in row) for row in table.rows]
    xs = list(itertools.accumulate(widths, initial=20))
    heights = (-count * leading - 2 * table.vertical_padding for count in line_counts)
    ys = list(itertools.accumulate(heights, initial=580))
    fractions = {"left": 0, "top": 0, "center": 0.5, "middle": 0.5, "right": 1, "bottom": 1}
    texts = []
    for row_index, row in enumerate(table.rows):
        for column_index, cell in enumerate(row):
            free_line_count = line_counts[row_index] - len(cell.lines)
            first_line = free_line_count * fractions[table.vertical_alignment]
            for line_index, runs in enumerate(cell.lines):
                x = xs[column_index] + table.horizontal_padding
                free_width = xs[column_index + 1] - table.horizontal_padding - x
                free_width -= measure_runs(runs, size)
                x += free_width * fractions[get_alignment(table, row_index, column_index)]
                y = ys[row_index] - table.vertical_padding - (first_line + line_index) * leading
                texts.append((row_index, column_index, format_runs(runs, x, y - 0.9 * size, size)))
    if max(line_counts) == 1 and generator.random() < 0.5:
        texts.sort(key=lambda text: text[1])
    rules = [f"{xs[0]} {y:.2f} m {xs[-1]:.2f} {y:.2f} l S" for y in ys if table.borders != "none"]
    rules += [f"{x:.2f} {ys[0]} m {x:.2f} {ys[-1]:.2f} l S" for x in xs if table.borders == "all"]
    rotations = ["1 0 0 1 0 0", "0 1 -1 0 600 0", "-1 0 0 -1 600 600", "0 -1 1 0 0 600"]
    operators = [f"ET {generator.choices(rotations, [5, 1, 1, 1])[0]} cm 0.5 w", *rules]
    return " ".join([*operators, *(text for _, _, text in texts), "BT"]).encode("cp1252")


def has_mark(text):
    return " unclear]" in text or "[unreadable: " in text


def list_unmarked_changes(table, text):
    """Returns the lines of `text` that are neither a row of `table` nor marked, and lost rows."""

    def split_cells(line):
        return [cell.replace(";", "").strip() for cell in line.split("|")]

    lines = text.split("\n")
    rows = [split_cells("|".join(cell.expected_text for cell in row)) for row in table.rows]
    plain_lines = [line for line in lines if not has_mark(line)]
    changes = [line for line in plain_lines if split_cells(line) not in rows]
    if len(plain_lines) == len(lines):
        changes += [row for row in rows if row not in map(split_cells, lines)]
    return changes
