"""A DOCX file's values arrive as it shows them, or are marked, in the chat page and the library."""

import pytest
from page_support import open_page

from document_readers import normalize_spaces, read_with_both
from docx_generator import generate_document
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

pytestmark = pytest.mark.xdist_group("docx_text")

SEEDS = range(60)
SUPERSCRIPT = make_value("vertAlign", "superscript")
SUBSCRIPT = make_value("vertAlign", "subscript")
WHITE = make_value("color", "FFFFFF")
DOUBLE_WIDTH = make_value("gridSpan", 2)
TAB = "<w:r><w:tab/></w:r>"
STYLES = (
    make_style("Raised", "character", SUPERSCRIPT)
    + make_style("Cut", "character", "<w:strike/>")
    + make_style("Withdrawn", "paragraph", "<w:strike/>")
    + make_style("Bullet", "paragraph", "", f"<w:pPr>{make_list_properties(3)}</w:pPr>")
    + make_style("Old", "table", "<w:strike/>")
    + make_style("Cycle", "paragraph", "", make_value("basedOn", "Cycle"))
)
NUMBERING = (
    f"<w:abstractNum w:abstractNumId='0'>{make_list_level(0, 'decimal', '%1.', 3)}"
    f"{make_list_level(1, 'lowerRoman', '%1.%2', 4, '<w:isLgl/>')}</w:abstractNum>"
    f"<w:abstractNum w:abstractNumId='1'>{make_list_level(0, 'bullet', '-')}</w:abstractNum>"
    "<w:num w:numId='1'><w:abstractNumId w:val='0'/></w:num>"
    "<w:num w:numId='2'><w:abstractNumId w:val='0'/>"
    "<w:lvlOverride w:ilvl='0'><w:startOverride w:val='1'/></w:lvlOverride></w:num>"
    "<w:num w:numId='3'><w:abstractNumId w:val='1'/></w:num>"
)
PARTS = {
    "custom_xml": "<plot><dose>2</dose><dose>3</dose></plot>",
    "styles": STYLES,
    "numbering": NUMBERING,
    "footnotes": f"<w:footnote w:id='2'>{make_paragraph('On clay 9 L')}</w:footnote>"
    f"<w:footnote w:id='3'>{make_paragraph('On sand 2 L')}</w:footnote>",
    "comments": f"<w:comment w:id='0'>{make_paragraph('Now 3 L')}</w:comment>",
    "header1": make_paragraph("Doses in kg"),
    "header2": make_paragraph("Doses in g"),
}


def make_math(name, *arguments):
    """Each argument is plain text, or XML."""
    content = "".join(a if a[0] == "<" else f"<m:r><m:t>{a}</m:t></m:r>" for a in arguments)
    return f"<m:{name}>{content}</m:{name}>"


def make_equation(*arguments):
    return make_paragraph(make_math("oMath", *arguments))


def make_section(references):
    return make_paragraph("Urea 5", properties=f"<w:sectPr>{references}</w:sectPr>")


def make_list(*items):
    return "".join(
        make_paragraph(text, properties=make_list_properties(*position))
        for text, *position in items
    )


def make_lines_cell(*lines):
    return make_cell("".join(make_paragraph(make_run(line)) for line in lines))


def make_bound_control(path, text):
    properties = f"<w:sdtPr><w:dataBinding w:xpath='{path}'/><w:text/></w:sdtPr>"
    return f"<w:sdt>{properties}<w:sdtContent>{make_paragraph(text)}</w:sdtContent></w:sdt>"


HALF = make_math("f", make_math("num", "1"), make_math("den", "2"))
# Each file's body, and its expected text.
CASES = {
    "tiny": (make_paragraph(make_run("20 L", make_value("sz", 2))), "20 L[unreadable: tiny text]"),
    "styles": (
        make_paragraph("10", make_run(9, make_value("rStyle", "Raised")))
        + make_paragraph(make_run(5, make_value("rStyle", "Cut")), "2 kg")
        + make_paragraph("3 L", properties=make_value("pStyle", "Withdrawn"))
        + make_paragraph("4 L", properties=make_value("pStyle", "Cycle")),
        "10^9\n[struck out: 5]2 kg\n[struck out: 3 L]\n4 L",
    ),
    "conflicting-styles": (
        make_paragraph(
            make_run(5, make_value("rStyle", "Cut")), properties=make_value("pStyle", "Withdrawn")
        ),
        "[struck out: 5][unreadable: conflicting styles]",
    ),
    "table-style": (
        make_table([["Urea", "5"]], properties=make_value("tblStyle", "Old")),
        "Urea | 5\n[unreadable: table style]",
    ),
    "switched-off": (
        make_paragraph(make_run("2 L", make_value("vanish", "off") + make_value("strike", "off"))),
        "2 L",
    ),
    "scripts": (
        make_paragraph("10", make_run("\u20136", SUPERSCRIPT), " M")
        + make_paragraph("1", make_run(1, SUPERSCRIPT), "/", make_run(2, SUBSCRIPT), " cups")
        + make_paragraph("LD", make_run(50, SUBSCRIPT), "300")
        + make_paragraph("10", make_run(3, make_value("position", "3pt")))
        + make_paragraph(make_run("120 kg", make_value("position", 8))),
        "10^\u20136 M\n1 1/2 cups\nLD_(50)300\n10^3\n120 kg",
    ),
    "underlined-sign": (make_paragraph("5", make_run("+", make_value("u", "single")), "2"), "5±2"),
    "small-digit": (
        make_paragraph("14", make_run(2, make_value("sz", 10))),
        "14[unreadable: digits of two sizes]2",
    ),
    "white-digit": (
        make_paragraph(make_run(1, WHITE), "20")
        + make_paragraph(
            make_run("Dose", WHITE), properties="<w:shd w:val='clear' w:fill='003300'/>"
        ),
        "[unreadable: invisible text]20\nDose",
    ),
    "drop-cap": (
        make_paragraph(
            make_run(1, make_value("sz", 90)), properties="<w:framePr w:dropCap='drop'/>"
        )
        + make_paragraph("20 kg"),
        "120 kg",
    ),
    "alternative": (
        make_paragraph(
            "Mix ",
            "<w:r><mc:AlternateContent><mc:Choice Requires='w16se'/>"
            "<mc:Fallback><w:t>❌</w:t></mc:Fallback></mc:AlternateContent></w:r>",
        ).replace("Mix ", "Mix "),
        "Mix ❌",
    ),
    "text-box": (
        make_paragraph("Applications: 2", make_text_box(make_paragraph("14 days before harvest")))
        + make_paragraph("2", make_text_box(make_paragraph("14"), style="width:20pt"), "5")
        + make_paragraph("Dose", make_text_box(make_paragraph("7"))),
        "Applications: 2\n14 days before harvest\n2[text box: 14]5\n"
        "Dose\n7 [unreadable: position of a text box]",
    ),
    "merged-cells": (
        make_table(
            [
                [make_cell("Doses", make_value("gridSpan", 3))],
                ["Crop", "N", "P"],
                ["Maize", make_cell("0.8", DOUBLE_WIDTH + make_value("vMerge", "restart"))],
                ["Rice", make_cell("", DOUBLE_WIDTH + "<w:vMerge/>")],
                ["Oats", make_cell(make_table([["early", "1"], ["late", "2"]]) + "<w:p/>"), "2|1"],
            ]
        ),
        "Doses\nCrop | N | P\nMaize | 0.8 | 0.8\nRice | 0.8 | 0.8\n"
        "Oats | [table: (early ¦ 1) (late ¦ 2)] | 2¦1",
    ),
    "lines-in-cells": (
        make_table(
            [
                ["Maize", make_lines_cell("1", "200")],
                [make_lines_cell("Rice", "Oats", "Rye"), make_lines_cell("1", "", "3")],
            ]
        ),
        "Maize | 1; 200\nRice; Oats; Rye | 1; ; 3",
    ),
    "uneven-borders": (
        make_table(
            [[make_cell("N", DOUBLE_WIDTH), "P"], ["1", make_cell("2", DOUBLE_WIDTH)]],
            [2000, 20, 2000],
        )
        + make_table(
            [[make_cell("N", DOUBLE_WIDTH), "P"], ["1", make_cell("2", DOUBLE_WIDTH)]],
            [1000, 1000, 1000],
        ),
        "N | P\n1 | 2\nN | N | P\n1 | 2 | 2 [columns unclear]",
    ),
    "irregular-rows": (
        make_table(
            [
                ["Crop", "N", "P"],
                [make_cell("Maize", "<w:tcW w:type='dxa' w:w='2000'/>"), "40"],
                ["Rice", make_cell("1", "<w:tcBorders><w:tl2br w:val='single'/></w:tcBorders>")],
                ["Oats", make_cell("2", make_value("vMerge", "restart"))],
                [
                    "<w:trPr><w:del/></w:trPr>",
                    "Rye",
                    make_cell("", make_value("vMerge", "restart")),
                ],
                ["Teff", make_cell("", "<w:vMerge/>")],
            ],
            [1000, 1000, 1000],
        ),
        "Crop | N | P\nMaize | 40 | [columns unclear]\nRice | 1 [unreadable: crossed-out cell] |\n"
        "Oats | 2 |\nTeff | |",
    ),
    "bound-controls": (
        make_bound_control("/ns0:plot[1]/ns0:dose[1]", "2")
        + make_bound_control("/plot/dose[2]", "2"),
        "2\n2[unreadable: form field with two values]",
    ),
    "backdrop": (
        make_paragraph(
            "<w:r><w:pict><v:rect style='position:absolute;z-index:-1'/></w:pict></w:r>",
            make_run("Title", WHITE),
        )
        + make_paragraph("2", make_run(".5", WHITE))
        + make_paragraph(
            "5 kg", "<w:r><w:pict><v:line style='position:absolute;z-index:-1'/></w:pict></w:r>"
        ),
        "Title\n2[unreadable: digits of two colors].5\n5 kg\n[unreadable: drawing]",
    ),
    "tabbed-table": (
        make_paragraph("Crop", TAB, "N", TAB, "P") + make_paragraph("Sweet potato", TAB, "40"),
        "Crop N P\nSweet potato 40 [columns unclear]",
    ),
    "notes": (
        make_paragraph(
            "<w:del><w:r><w:footnoteReference w:id='2'/></w:r></w:del>",
            "Rate 1",
            properties="<w:rPr><w:del/></w:rPr>",
        )
        + make_paragraph(
            "5", "<w:r><w:footnoteReference w:id='3'/><w:commentReference w:id='0'/></w:r>"
        ),
        "Rate 15[footnote 1][comment 1]\n[footnote 1] On sand 2 L\n[comment 1] Now 3 L",
    ),
    "bullets": (
        make_paragraph("4 °C", properties=make_value("pStyle", "Bullet") + make_list_properties(0))
        + make_paragraph("5 °C", properties=make_value("pStyle", "Bullet")),
        "4 °C\n• 5 °C",
    ),
    "numbered-steps": (
        make_list(("Mix", 1), ("200 L", 1, 1), ("Spray", 1), ("Dry", 2), ("Store", 2), ("Sow", 9)),
        "3. Mix\n3.4) 200 L\n4. Spray\n1. Dry\n2. Store\n[unreadable: list number] Sow",
    ),
    "equations": (
        make_equation(make_math("d", make_math("e", "120-40")), "\xd72.2")
        + make_equation(make_math("rad", make_math("deg", "3"), make_math("e", "27")))
        + make_equation("1", HALF)
        + make_equation("6÷", HALF)
        + make_equation(make_math("sSub", make_math("e", "x"), make_math("sub", "1")), "2")
        + make_equation(make_math("future", "1")),
        "(120-40)\xd72.2\n((27)^(1/(3)))\n1 1/2\n6÷((1)/(2))\nx_(1)2\n[unreadable: equation]",
    ),
    "form-fields": (
        make_paragraph(
            "50 ",
            make_field(
                "FORMDROPDOWN",
                data=f"<w:ddList>{make_value('result', 1)}{make_value('listEntry', 'kg')}"
                f"{make_value('listEntry', 'g')}</w:ddList>",
            ),
            make_field("FORMCHECKBOX", data="<w:checkBox><w:default w:val='0'/></w:checkBox>"),
            make_field("FORMCHECKBOX", data="<w:checkBox><w:checked/></w:checkBox>"),
        ),
        "50 g☐☒",
    ),
    "fields": (
        make_paragraph("5 ", make_field('SYMBOL 109 \\f "Symbol"'), "g")
        + make_paragraph("1", make_field("EQ \\f(1,2)"))
        + make_paragraph(
            "<w:r><w:fldChar w:fldCharType='begin'/><w:instrText>IF </w:instrText></w:r>",
            make_field("REF plot", make_run(7)),
            "<w:r><w:fldChar w:fldCharType='separate'/><w:t>2 L</w:t>"
            "<w:fldChar w:fldCharType='end'/></w:r>",
        ),
        "5 µg\n1[unreadable: field]\n2 L",
    ),
    "unclosed-field": (
        make_paragraph("Urea", "<w:r><w:fldChar w:fldCharType='begin'/></w:r>", "5 kg"),
        "Urea\n[unreadable: text in an unclosed field]",
    ),
    "objects": (
        make_paragraph("1", "<w:r><w:drawing><wp:inline><c:chart/></wp:inline></w:drawing></w:r>")
        + make_paragraph("<w:r><w:object><w:objectEmbed/></w:object></w:r>")
        + make_paragraph("1", "<w:r><w:future/></w:r>", "2")
        + make_paragraph("<w:r><w:pict><v:rect style='height:1pt'/></w:pict></w:r>")
        + "<w:altChunk r:id='page'/>",
        "1[unreadable: chart]\n[unreadable: embedded object]\n1[unreadable: element future]2\n"
        "[unreadable: embedded document]",
    ),
    "headers": (
        make_section(
            "<w:headerReference w:type='default' r:id='header1'/>"
            "<w:headerReference w:type='even' r:id='header2'/>"
        )
        + make_section("<w:headerReference w:type='default' r:id='header2'/>")
        + make_section("<w:titlePg/>"),
        "Doses in kg\nUrea 5\nDoses in g\nUrea 5\n[header of any other pages]\nDoses in g\nUrea 5\n"
        "Doses in g",
    ),
}


@pytest.fixture
def chat_page(page, page_station):
    open_page(page, page_station.replicas[0])
    return page


def test_each_construct_arrives_or_is_marked(chat_page, tmp_path):
    contents = {f"{name}.docx": make_package(body, **PARTS) for name, (body, _) in CASES.items()}
    readings = read_with_both(chat_page, tmp_path, contents)
    texts_by_name = {name: readings[f"{name}.docx"].pages[0] for name in CASES}
    assert texts_by_name == {name: text for name, (_, text) in CASES.items()}
    for name, text in texts_by_name.items():
        has_mark = "[unreadable" in text or "unclear]" in text
        assert bool(readings[f"{name}.docx"].notices) == has_mark, name
    assert '"14"' in readings["small-digit.docx"].notices[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reader does no layout")
def test_line_that_a_fixed_row_height_hides_is_marked(chat_page, tmp_path):
    row_height = "<w:trPr><w:trHeight w:val='240' w:hRule='exact'/></w:trPr>"
    lines = make_paragraph(make_run("2 L")) + make_paragraph(make_run("9 L"))
    content = make_package(make_table([[row_height, "Dose", make_cell(lines)]]))
    reading = read_with_both(chat_page, tmp_path, {"clipped.docx": content})["clipped.docx"]
    assert "9 L" not in reading.pages[0] or reading.notices


def test_generated_documents_arrive_whole(chat_page, tmp_path):
    documents = {f"seed-{seed}.docx": generate_document(seed) for seed in SEEDS}
    contents = {name: content for name, (content, _) in documents.items()}
    for name, reading in read_with_both(chat_page, tmp_path, contents).items():
        expected_text = normalize_spaces(documents[name][1])
        assert (reading.pages, reading.notices) == ([expected_text], []), name
