"""Generates DOCX files whose values are known, in mixed formats and layouts."""

import random

from docx_markup import (
    make_cell,
    make_field,
    make_list_level,
    make_list_properties,
    make_package,
    make_paragraph,
    make_run,
    make_style,
    make_table,
    make_text_box,
    make_value,
)

BLOCK_COUNT = 8
CROPS = ["Maize", "Rice", "Beans", "Cassava", "Sorghum", "Coffee"]
PROPERTIES_BY_FORMAT = {
    "plain": ["", "<w:b/>", "<w:i/>", make_value("strike", "off"), make_value("vanish", 0)],
    "raised": [make_value("vertAlign", "superscript"), make_value("position", 8)],
    "lowered": [make_value("vertAlign", "subscript"), make_value("position", -6)],
    "struck": ["<w:strike/>", "<w:dstrike/>", make_value("strike", "true")],
    "hidden": ["<w:vanish/>"],
    "symbol": ["<w:rFonts w:ascii='Symbol' w:hAnsi='Symbol'/>"],
}
REVISION = "w:id='1' w:author='Editor'"
WRAPPERS = [
    *["{}"] * 4,
    f"<w:ins {REVISION}>{{}}</w:ins>",
    "<w:sdt><w:sdtPr><w:alias w:val='77'/></w:sdtPr><w:sdtContent>{}</w:sdtContent></w:sdt>",
    "<w:hyperlink w:anchor='top'>{}</w:hyperlink>",
    "<w:smartTag w:element='measure'>{}</w:smartTag>",
    "<w:proofErr w:type='spellStart'/>{}<w:proofErr w:type='spellEnd'/>",
]
LIST_LABELS = {
    "decimal": ["1", "2", "3", "4", "5", "6"],
    "lowerLetter": ["a", "b", "c", "d", "e", "f"],
    "upperRoman": ["I", "II", "III", "IV", "V", "VI"],
}


class DocumentGenerator:
    """Each `generate_` method returns XML, and the text that a reader must give for it."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.parts = {"styles": "", "numbering": "", "footnotes": ""}
        self.list_instances = ""
        self.note_lines = []
        self.last_id = 1

    def allocate_id(self):
        self.last_id += 1
        return self.last_id

    def draw_number(self):
        return self.random.choice(["{}", "{}0", "0.{}"]).format(self.random.randint(1, 99))

    def define_style(self, kind, properties):
        """Returns the identifier of a style that has or inherits the run `properties`."""
        parent = ""
        for _ in range(self.random.randint(1, 3)):
            style_id = f"Style{self.allocate_id()}"
            self.parts["styles"] += make_style(style_id, kind, properties, parent)
            parent, properties = make_value("basedOn", style_id), ""
        return style_id

    def make_removed_content(self):
        """Returns XML that shows nothing."""
        note_id = self.allocate_id()
        note = f"<w:footnote w:id='{note_id}'>{make_paragraph('Withdrawn 99')}</w:footnote>"
        self.parts["footnotes"] += note
        return self.random.choice(
            [
                f"<w:del {REVISION}><w:r><w:delText>8</w:delText></w:r></w:del>",
                f"<w:del {REVISION}><w:r><w:footnoteReference w:id='{note_id}'/></w:r></w:del>",
                f"<w:moveFrom {REVISION}>{make_run(8)}</w:moveFrom>",
                make_field('XE "8"'),
            ]
        )

    def make_runs(self, text, format_name="plain"):
        """Splits `text` into runs, whose format is direct or comes from a style."""
        split_index = self.random.randint(1, len(text))
        xml = ""
        for part in filter(None, [text[:split_index], text[split_index:]]):
            properties = self.random.choice(PROPERTIES_BY_FORMAT[format_name])
            if self.random.random() < 0.5 and "w:val='off'" not in properties:
                properties = make_value("rStyle", self.define_style("character", properties))
            xml += self.random.choice(WRAPPERS).format(make_run(part, properties))
            if self.random.random() < 0.1:
                xml += self.make_removed_content()
        return xml

    def generate_value(self):
        number, other = self.draw_number(), str(self.random.randint(2, 9))
        sign = self.random.choice(["", "-", "\u2212", "\u2013"])
        pieces, text = self.random.choice(
            [
                ([(f"{number} kg", "plain")], f"{number} kg"),
                ([("10", "plain"), (sign + other, "raised")], f"10^{sign}{other}"),
                ([(other, "struck"), (number, "plain")], f"[struck out: {other}]{number}"),
                ([(number, "plain"), (other, "hidden"), ("5", "plain")], f"{number}5"),
                ([(f"{number} ", "plain"), ("m", "symbol"), ("g", "plain")], f"{number} µg"),
                ([("LD", "plain"), ("50", "lowered"), (number, "plain")], f"LD_(50){number}"),
                ([("P", "plain"), ("2", "lowered"), ("O", "plain"), ("5", "lowered")], "P2O5"),
            ]
        )
        xml = "".join(self.make_runs(*piece) for piece in pieces)
        return (make_field("MERGEFIELD dose7", xml) if self.random.random() < 0.1 else xml), text

    def generate_paragraph(self, properties="", suffix=""):
        crop, (xml, text) = self.random.choice(CROPS), self.generate_value()
        runs = self.make_runs(f"{crop} ") + xml + suffix
        return make_paragraph(runs, properties=properties), f"{crop} {text}"

    def generate_struck_paragraph(self):
        text = f"Paraquat {self.draw_number()} L"
        style = make_value("pStyle", self.define_style("paragraph", "<w:strike/>"))
        return make_paragraph(text, properties=style), f"[struck out: {text}]"

    def generate_joined_paragraphs(self):
        number = self.draw_number()
        first = make_paragraph(f"Rate {number}", properties=f"<w:rPr><w:del {REVISION}/></w:rPr>")
        return first + make_paragraph("5 kg"), f"Rate {number}5 kg"

    def generate_text_box(self):
        number = self.draw_number()
        box = make_text_box(make_paragraph(f"{number} days before harvest"))
        xml, text = self.generate_paragraph(suffix=box)
        return xml, f"{text}\n{number} days before harvest"

    def generate_footnote(self):
        note_id, label = self.allocate_id(), f"[footnote {len(self.note_lines) + 1}]"
        note = f"On clay {self.draw_number()} L"
        self.parts["footnotes"] += (
            f"<w:footnote w:id='{note_id}'>{make_paragraph(note)}</w:footnote>"
        )
        self.note_lines.append(f"{label} {note}")
        xml, text = self.generate_paragraph(
            suffix=f"<w:r><w:footnoteReference w:id='{note_id}'/></w:r>"
        )
        return xml, text + label

    def generate_list(self):
        list_id, start = self.allocate_id(), self.random.randint(1, 2)
        formats = self.random.choices(list(LIST_LABELS), k=2)
        levels = make_list_level(0, formats[0], "%1.", start)
        levels += make_list_level(1, formats[1], "%1.%2)")
        self.parts["numbering"] += (
            f"<w:abstractNum w:abstractNumId='{list_id}'>{levels}</w:abstractNum>"
        )
        self.list_instances += (
            f"<w:num w:numId='{list_id}'>{make_value('abstractNumId', list_id)}</w:num>"
        )
        items = []
        for outer in LIST_LABELS[formats[0]][start - 1 : self.random.randint(2, 4)]:
            inner_labels = LIST_LABELS[formats[1]][: self.random.randint(0, 2)]
            for label in [f"{outer}.", *(f"{outer}.{inner})" for inner in inner_labels)]:
                xml, text = self.generate_paragraph(make_list_properties(list_id, label.count(")")))
                items.append((xml, f"{label} {text}"))
        return "".join(xml for xml, _ in items), "\n".join(text for _, text in items)

    def generate_cell_content(self):
        (xml, text), first, second = self.generate_value(), self.draw_number(), self.draw_number()
        nested_table = make_table([["early", first], ["late", second]], [700, 700])
        return self.random.choice(
            [
                *[(make_paragraph(xml), text)] * 4,
                ("<w:p/>", ""),
                (make_paragraph(first) + make_paragraph(second), f"{first}; {second}"),
                (f"{nested_table}<w:p/>", f"[table: (early ¦ {first}) (late ¦ {second})]"),
            ]
        )

    def generate_row(self, column_count, cells_above):
        """Returns for each cell its first column, its span, its XML and its text."""
        crop = self.random.choice(CROPS)
        cells = [(0, 1, make_cell(crop), crop)]
        while (column := sum(cells[-1][:2])) < column_count:
            above = next((cell for cell in cells_above if cell[0] == column), None)
            if above and self.random.random() < 0.3:
                span, merge, content, text = above[1], "continue", "<w:p/>", above[3]
            else:
                span = min(self.random.choice([1, 1, 1, 2]), column_count - column)
                merge, (content, text) = "restart", self.generate_cell_content()
            properties = make_value("gridSpan", span) + make_value("vMerge", merge)
            cells.append((column, span, make_cell(content, properties), text))
        return cells

    def generate_table(self):
        header = ["Crop", "N", "P", "K", "Days"][: self.random.randint(2, 5)]
        rows, lines, cells = [header], [" | ".join(header)], []
        for _ in range(self.random.randint(1, 4)):
            cells = self.generate_row(len(header), cells)
            rows.append([xml for _, _, xml, _ in cells])
            lines.append(" | ".join(text for _, span, _, text in cells for _ in range(span)))
        return make_table(rows, [1800] * len(header)) + "<w:p/>", "\n".join(lines)


def generate_document(seed):
    """Returns the content of a file, and its expected text."""
    generator = DocumentGenerator(seed)
    methods = [
        generator.generate_paragraph,
        generator.generate_struck_paragraph,
        generator.generate_joined_paragraphs,
        generator.generate_text_box,
        generator.generate_footnote,
        generator.generate_list,
        generator.generate_table,
    ]
    blocks = [method() for method in generator.random.choices(methods, k=BLOCK_COUNT)]
    generator.parts["numbering"] += generator.list_instances
    content = make_package("".join(xml for xml, _ in blocks), **generator.parts)
    return content, "\n".join([text for _, text in blocks] + generator.note_lines)
