"""A DOCX file's values arrive as it shows them, or are marked, in the chat page and the library."""

import base64
import io
import random
import re
import zipfile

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


def make_shaded_cell(text, fill):
    return make_cell(text, f"<w:shd w:val='clear' w:fill='{fill}'/>")


def make_line(start, end):
    line = f"<v:line style='position:absolute' from='{start}' to='{end}'/>"
    return make_paragraph(f"<w:r><w:pict>{line}</w:pict></w:r>")


RED = make_value("color", "FF0000")
EXACT_HEIGHT = "<w:trPr><w:trHeight w:val='300' w:hRule='exact'/></w:trPr>"
HALF = make_math("f", make_math("num", "1"), make_math("den", "2"))
# Each file's body, and its expected text.
CASES = {
    "tiny": (make_paragraph(make_run("20 L", make_value("sz", 2))), "20 L[unreadable: tiny text]"),
    "colored-words": (
        make_paragraph(make_run("Doses", RED + "<w:b/>"))
        + make_paragraph("Banned: ", make_run("old oil", RED), " or 1", make_run("20", RED), " g")
        + make_paragraph(make_run("Tar", RED))
        + make_paragraph(make_run("Soap", make_value("highlight", "yellow")), " is scarce"),
        "Doses\nBanned: [in red: old oil] or [in red: 120] g\n[in red: Tar]\n"
        "[shaded yellow: Soap] is scarce",
    ),
    "shaded-cells": (
        make_table(
            [
                [make_shaded_cell(text, "1F4E79") for text in ("Crop", "May", "June")],
                [make_shaded_cell(text, "DEEAF6") for text in ("Rice", "1", "2")],
                [
                    "Oats",
                    make_shaded_cell("", "00B050"),
                    make_cell(make_paragraph(make_run(3, RED))),
                ],
                [make_shaded_cell(text, "DEEAF6") for text in ("Rye", "4", "5")],
            ]
        ),
        "Crop | May | June\nRice | 1 | 2\nOats | [shaded green] | [in red: 3]\nRye | 4 | 5",
    ),
    "irregular-gray-rows": (
        make_table(
            [
                [make_shaded_cell(text, fill) for text in (crop, "1")]
                for crop, fill in (("Rice", "auto"), ("Oats", "DDDDDD"), ("Rye", "DDDDDD"))
            ]
        ),
        "Rice | 1\n[shaded light gray: Oats] | [shaded light gray: 1]\n"
        "[shaded light gray: Rye] | [shaded light gray: 1]",
    ),
    "fixed-heights": (
        make_table(
            [
                [EXACT_HEIGHT, "Rice", "2 L on all soils"],
                [EXACT_HEIGHT, "Oats", make_lines_cell("2 L", "9 L")],
                [EXACT_HEIGHT, "Rye", "2 L on sand, and on clay at most 9 L"],
            ],
            [2000, 2000],
        )
        + make_paragraph("Dose", make_text_box(make_paragraph("Apply 2 L. " * 30 + "Stop"))),
        "Rice | 2 L on all soils\nOats | 2 L; 9 L [unreadable: cut-off text]\n"
        "Rye | 2 L on sand, and on clay at most 9 L [unreadable: cut-off text]\n"
        f"Dose\n{'Apply 2 L. ' * 30}Stop [unreadable: cut-off text]",
    ),
    "drawn-lines": (
        make_line("0,5pt", "400pt,5pt")
        + make_paragraph("5 kg")
        + make_line("0,-15pt", "30pt,-15pt"),
        "5 kg\n[unreadable: drawing]",
    ),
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
                [make_lines_cell("Urea", "DAP"), make_lines_cell("80", "")],
                ["Teff", make_lines_cell("5", "")],
                [make_lines_cell("Spray every", "other dry day"), make_lines_cell("2", "")],
                [make_lines_cell("Neem oil", "potassium soap"), make_lines_cell("5", "")],
            ]
        ),
        "Maize | 1; 200\nRice; Oats; Rye | 1; ; 3\nUrea; DAP | 80;\nTeff | 5\n"
        "Spray every other dry day | 2\nNeem oil; potassium soap | 5;",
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
    "bold-colored-item": (
        make_paragraph("The store has these products")
        + make_paragraph(
            make_run("Tar", "<w:b/>" + make_value("color", "FF0000")),
            properties=make_value("pStyle", "Bullet"),
        ),
        "The store has these products\n[in red: • Tar]",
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


def recompress_archive(content, compression):
    buffer = io.BytesIO()
    with (
        zipfile.ZipFile(io.BytesIO(content)) as source,
        zipfile.ZipFile(buffer, "w") as archive,
    ):
        for name in source.namelist():
            archive.writestr(zipfile.ZipInfo(name), source.read(name), compression)
    return buffer.getvalue()


def read_many_documents(page, contents):
    """Returns the text of each file, which is None if it is damaged, or names another refusal."""
    return page.evaluate(
        """async (contents) => {
          const {readDocx} = await import("/assets/docx_reader.js");
          const decode = (content) => Uint8Array.from(atob(content), (byte) => byte.charCodeAt(0));
          const formatError = ({reason}) => reason === "damaged" ? null : `[unreadable: ${reason}]`;
          return Promise.all(contents.map((text) => readDocx(decode(text)).catch(formatError)));
        }""",
        [base64.b64encode(content).decode() for content in contents],
    )


def test_each_construct_arrives_or_is_marked(chat_page, tmp_path):
    contents = {f"{name}.docx": make_package(body, **PARTS) for name, (body, _) in CASES.items()}
    readings = read_with_both(chat_page, tmp_path, contents)
    texts_by_name = {name: readings[f"{name}.docx"].pages[0] for name in CASES}
    assert texts_by_name == {name: text for name, (_, text) in CASES.items()}
    for name, text in texts_by_name.items():
        has_mark = "[unreadable" in text or "unclear]" in text
        assert bool(readings[f"{name}.docx"].notices) == has_mark, name
    assert '"14"' in readings["small-digit.docx"].notices[0]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/documents-exemptions-hide-changes.md"
)
def test_phrase_with_a_second_line_of_two_words_gets_no_separator(chat_page):
    row = [make_lines_cell("Spray every", "other day"), make_lines_cell("2", "")]
    [text] = read_many_documents(chat_page, [make_package(make_table([row]))])
    assert text.strip() == "Spray every other day | 2"


@pytest.mark.parametrize("compression", [zipfile.ZIP_DEFLATED, zipfile.ZIP_STORED])
def test_damaged_archive_is_refused_or_marked(chat_page, compression):
    content = recompress_archive(generate_document(1)[0], compression)
    generator = random.Random(1)
    copies = [content]
    for _ in range(150):
        copy = bytearray(content)
        # Half of the flips hit the central directory, which has no checksum.
        start = generator.choice([0, content.index(b"PK\x01\x02")])
        copy[generator.randrange(start, len(copy))] ^= 1 << generator.randrange(8)
        copies.append(copy)
    expected_text, *texts = read_many_documents(chat_page, copies)
    assert expected_text and None in texts
    for index, text in enumerate(texts):
        assert text in (None, expected_text) or "[unreadable: " in text, index


def test_mutated_markup_is_read_without_an_internal_error(chat_page):
    """The reader reports any exception as damage, which well-formed XML must not cause."""
    generator = random.Random(1)
    values = ["", "-1", "0", "1", "1e9", "99999999999", "NaN", "exact", "restart", "constructor"]
    bodies = []
    for _ in range(200):
        body = generator.choice(list(CASES.values()))[0]
        pattern = generator.choice([r"(?<==')[^']*(?=')", r"<[^<>]+/>", r" w:\w+='[^']*'"])
        for _ in range(3):
            if matches := list(re.finditer(pattern, body)):
                start, end = generator.choice(matches).span()
                value = generator.choice(values) if pattern.startswith("(") else ""
                body = body[:start] + value + body[end:]
        bodies.append(body)
    texts = read_many_documents(chat_page, [make_package(body, **PARTS) for body in bodies])
    assert [body for body, text in zip(bodies, texts, strict=True) if text is None] == []


def test_generated_documents_arrive_whole(chat_page, tmp_path):
    documents = {f"seed-{seed}.docx": generate_document(seed) for seed in SEEDS}
    contents = {name: content for name, (content, _) in documents.items()}
    for name, reading in read_with_both(chat_page, tmp_path, contents).items():
        expected_text = normalize_spaces(documents[name][1])
        assert (reading.pages, reading.notices) == ([expected_text], []), name
