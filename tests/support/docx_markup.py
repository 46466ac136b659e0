"""Builds WordprocessingML elements, and DOCX files that word processors can open."""

from document_files import WORD_NAMESPACE, make_zip

SCHEMAS = "http://schemas.openxmlformats.org"
RELATIONSHIP_TYPES = f"{SCHEMAS}/officeDocument/2006/relationships"
MEDIA_TYPE = "application/vnd.openxmlformats-officedocument.wordprocessingml.{}+xml"
NAMESPACES = (
    f"{WORD_NAMESPACE} xmlns:r='{RELATIONSHIP_TYPES}' xmlns:v='urn:schemas-microsoft-com:vml' "
    f"xmlns:m='{SCHEMAS}/officeDocument/2006/math' xmlns:a='{SCHEMAS}/drawingml/2006/main' "
    f"xmlns:mc='{SCHEMAS}/markup-compatibility/2006' xmlns:c='{SCHEMAS}/drawingml/2006/chart' "
    f"xmlns:wp='{SCHEMAS}/drawingml/2006/wordprocessingDrawing'"
)


def make_value(name, value):
    return f"<w:{name} w:val='{value}'/>"


def make_run(text, properties=""):
    return f"<w:r><w:rPr>{properties}</w:rPr><w:t xml:space='preserve'>{text}</w:t></w:r>"


def make_paragraph(*runs, properties=""):
    """Each element of `runs` is plain text, or XML."""
    content = "".join(run if run[0] == "<" else make_run(run) for run in runs)
    return f"<w:p><w:pPr>{properties}</w:pPr>{content}</w:p>"


def make_cell(content, properties=""):
    """`content` is plain text, or XML."""
    blocks = content if content[:1] == "<" else make_paragraph(make_run(content))
    return f"<w:tc><w:tcPr>{properties}</w:tcPr>{blocks}</w:tc>"


def make_table(rows, column_widths=(), properties=""):
    """Each row is a list of plain texts, and of the XML of cells and row properties."""
    grid = "".join(f"<w:gridCol w:w='{width}'/>" for width in column_widths)
    content = "".join(
        f"<w:tr>{''.join(cell if cell[:1] == '<' else make_cell(cell) for cell in row)}</w:tr>"
        for row in rows
    )
    return f"<w:tbl><w:tblPr>{properties}</w:tblPr><w:tblGrid>{grid}</w:tblGrid>{content}</w:tbl>"


def make_style(style_id, kind, run_properties="", other_content=""):
    return (
        f"<w:style w:type='{kind}' w:styleId='{style_id}'>{make_value('name', style_id)}"
        f"{other_content}<w:rPr>{run_properties}</w:rPr></w:style>"
    )


def make_field(instruction, result=None, data=""):
    """`result` is the XML of the stored result, and `data` that of a form field."""
    separator = (
        "" if result is None else f"<w:r><w:fldChar w:fldCharType='separate'/></w:r>{result}"
    )
    return (
        f"<w:r><w:fldChar w:fldCharType='begin'>{data and f'<w:ffData>{data}</w:ffData>'}"
        f"</w:fldChar></w:r><w:r><w:instrText>{instruction}</w:instrText></w:r>{separator}"
        "<w:r><w:fldChar w:fldCharType='end'/></w:r>"
    )


def make_text_box(blocks, style="position:absolute;margin-left:300pt;width:150pt;height:60pt"):
    content = f"<v:textbox><w:txbxContent>{blocks}</w:txbxContent></v:textbox>"
    return f"<w:r><w:pict><v:rect style='{style}'>{content}</v:rect></w:pict></w:r>"


def make_list_level(index, number_format, pattern, start=1, other_content=""):
    return (
        f"<w:lvl w:ilvl='{index}'>{make_value('start', start)}{make_value('numFmt', number_format)}"
        f"{other_content}{make_value('lvlText', pattern)}</w:lvl>"
    )


def make_list_properties(list_id, level_index=0):
    return f"<w:numPr>{make_value('ilvl', level_index)}{make_value('numId', list_id)}</w:numPr>"


def make_relationships(targets):
    """Each target is an identifier, a type and a path."""
    content = "".join(
        f"<Relationship Id='{identifier}' Type='{RELATIONSHIP_TYPES}/{kind}' Target='{path}'/>"
        for identifier, kind, path in targets
    )
    return f"<Relationships xmlns='{SCHEMAS}/package/2006/relationships'>{content}</Relationships>"


def make_package(body, custom_xml="<data/>", **contents_by_part):
    """A part's name, such as `styles` or `header1`, is also the identifier of its relationship."""
    kinds = {name: name.rstrip("0123456789") for name in contents_by_part}
    overrides = "".join(
        f"<Override PartName='/word/{name}.xml' ContentType='{MEDIA_TYPE.format(kind)}'/>"
        for name, kind in (kinds | {"document": "document.main"}).items()
    )
    members = {
        "[Content_Types].xml": f"<Types xmlns='{SCHEMAS}/package/2006/content-types'><Default "
        "Extension='rels' ContentType='application/vnd.openxmlformats-package.relationships+xml'/>"
        f"{overrides}</Types>",
        "_rels/.rels": make_relationships([("main", "officeDocument", "word/document.xml")]),
        "word/_rels/document.xml.rels": make_relationships(
            (name, kind, f"{name}.xml") for name, kind in kinds.items()
        ),
        "customXml/item1.xml": custom_xml,
        "word/document.xml": f"<w:document {NAMESPACES}><w:body>{body}</w:body></w:document>",
    }
    for name, kind in kinds.items():
        root = {"header": "hdr", "footer": "ftr"}.get(kind, kind)
        members[f"word/{name}.xml"] = f"<w:{root} {NAMESPACES}>{contents_by_part[name]}</w:{root}>"
    return make_zip(members)
