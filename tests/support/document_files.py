"""Builds the PDF and DOCX files of the tests."""

import io
import zipfile

from load_tool.station import run_command

SCANNED_PAGE = None
IMAGE_OPERATORS = b"q 500 0 0 700 50 50 cm BI /W 2 /H 1 /CS /G /BPC 8 ID ab EI Q"
WORD_NAMESPACE = 'xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"'


def make_stamped_scan(stamp):
    """Returns a page for make_pdf that has an image and the text `stamp`."""
    return b"(%s) Tj ET %s BT" % (stamp.encode(), IMAGE_OPERATORS)


def make_pdf_stream(content, entries=b""):
    return b"<< /Length %d %s >>\nstream\n%s\nendstream" % (len(content), entries, content)


def make_pdf(pages, page_entries=b"", resources=b"", catalog_entries=b"", other_objects=()):
    """Each page is its lines of text, the operators of a text object as bytes, or SCANNED_PAGE.

    /F1 is Helvetica, and /F2 is Courier. `other_objects` get the numbers after the pages' own,
    which is 6 for the first one in a file with one page. /F3 is that first one.
    """
    font = b"<< /Type /Font /Subtype /Type1 /BaseFont /Helvetica /Encoding /WinAnsiEncoding >>"
    courier = font.replace(b"Helvetica", b"Courier")
    kids = " ".join(f"{4 + 2 * index} 0 R" for index in range(len(pages)))
    objects = [
        b"<< /Type /Catalog /Pages 2 0 R %s >>" % catalog_entries,
        f"<< /Type /Pages /Kids [{kids}] /Count {len(pages)} >>".encode(),
        font,
    ]
    for page in pages:
        if page is SCANNED_PAGE:
            stream = IMAGE_OPERATORS
        else:
            if isinstance(page, str):
                page = " ".join(f"({line}) Tj T*" for line in page.split("\n")).encode("cp1252")
            stream = b"BT /F1 12 Tf 14 TL 50 750 Td " + page + b" ET"
        objects.append(
            b"<< /Type /Page /Parent 2 0 R /MediaBox [0 0 612 792] /Contents %d 0 R %s "
            b"/Resources << /Font << /F1 3 0 R /F2 %s /F3 %d 0 R >> %s >> >>"
            % (len(objects) + 2, page_entries, courier, 4 + 2 * len(pages), resources)
        )
        objects.append(make_pdf_stream(stream))
    objects += other_objects
    content = b"%PDF-1.4\n"
    table = b"xref\n0 %d\n0000000000 65535 f \n" % (len(objects) + 1)
    for number, body in enumerate(objects, 1):
        table += b"%010d 00000 n \n" % len(content)
        content += b"%d 0 obj\n%s\nendobj\n" % (number, body)
    trailer = b"trailer\n<< /Size %d /Root 1 0 R >>\nstartxref\n%d\n%%%%EOF\n"
    return content + table + trailer % (len(objects) + 1, len(content))


def encrypt_pdf(content, directory, user_password):
    """With an empty `user_password`, the PDF opens, and only has restrictions."""
    source, output = directory / "plain.pdf", directory / "encrypted.pdf"
    source.write_bytes(content)
    run_command("qpdf", "--encrypt", user_password, "owner", 256, "--", source, output)
    return output.read_bytes()


def make_zip(members):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, text in members.items():
            archive.writestr(name, text)
    return buffer.getvalue()


def make_docx(body_xml):
    document = f"<w:document {WORD_NAMESPACE}><w:body>{body_xml}</w:body></w:document>"
    return make_zip({"word/document.xml": document})
