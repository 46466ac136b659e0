"""Reads files with the chat page's reader and with `codedlm library add`, and compares the two."""

import base64
import re
from dataclasses import dataclass

from library_support import run_library_command
from load_tool.station import get_binary_path, run_command

NOTICE_PREFIX = "  Not read exactly, so check the original: "
READ_FILE_SCRIPT = """async ([name, content]) => {
  const {readFile} = await import("/assets/file_reader.js");
  const {describeAttachment} = await import("/assets/turn_view.js");
  const bytes = Uint8Array.from(atob(content), (character) => character.charCodeAt(0));
  const attachment = await readFile(new File([bytes], name), [location.origin]);
  return [attachment.text, describeAttachment({name, ...attachment})];
}"""


@dataclass
class Reading:
    pages: list[str]  # With single spaces and no empty lines. An unreadable page is empty.
    notices: list[str]


def normalize_spaces(text):
    return "\n".join(filter(None, (" ".join(line.split()) for line in text.split("\n"))))


def list_protobuf_fields(message):
    """Returns the number and the value of each field, which is a varint or has a length."""
    offset = 0

    def read_varint():
        nonlocal offset
        value = shift = 0
        while True:
            byte = message[offset]
            offset += 1
            value |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                return value

    fields = []
    while offset < len(message):
        key, value = read_varint(), read_varint()
        if key & 7 == 2:
            value, offset = message[offset : offset + value], offset + value
        fields.append((key >> 3, value))
    return fields


def list_stored_passages(directory):
    """Returns the passages in the cooperative's `directory`, by document name and page number."""
    passages = {}
    for path in (directory / "library/parts").iterdir():
        (_, name), *fields = list_protobuf_fields(path.read_bytes())
        for passage in (dict(list_protobuf_fields(value)) for _, value in fields):
            passages.setdefault((name.decode(), passage.get(1, 0)), []).append(passage[2].decode())
    return passages


def print_html(page, html):
    printer = page.context.new_page()
    printer.set_content(html)
    content = printer.pdf(print_background=True)
    printer.close()
    return content


def read_with_page(page, name, content):
    text, description = page.evaluate(READ_FILE_SCRIPT, [name, base64.b64encode(content).decode()])
    pages = re.split(r"^\[Page \d+\]$", text, flags=re.MULTILINE)
    pages = [text.replace("(no readable text)", "") for text in pages[1:] or pages]
    notices = description.partition("so check the original: ")[2].removesuffix(")")
    return Reading(
        list(map(normalize_spaces, pages)), re.split(r"; (?=\[)", notices) * bool(notices)
    )


def read_with_both(page, directory, contents_by_name):
    """Returns each file's Reading, after it has checked that the library has the same.

    `page` shows the chat page, and `directory` is empty. A page of several passages must have the
    same words, because a passage may repeat a header.
    """
    cooperative = directory / "cooperative"
    run_command(get_binary_path(), "cooperative", "init", "--directory", cooperative)
    for name, content in contents_by_name.items():
        (directory / name).write_bytes(content)
    result = run_library_command(cooperative, "add", *(directory / n for n in contents_by_name))
    assert result.returncode == 0, result.stderr
    reports = dict(re.findall(r"^Added (.*?): .*\n((?:  .*\n)*)", result.stdout, re.MULTILINE))
    passages = list_stored_passages(cooperative)
    readings = {}
    for name, content in contents_by_name.items():
        reading = readings[name] = read_with_page(page, name, content)
        assert reports[name] == "".join(f"{NOTICE_PREFIX}{line}\n" for line in reading.notices)
        for number, text in enumerate(reading.pages, int(name.endswith(".pdf"))):
            texts = passages.get((name, number), [])
            if len(texts) > 1:
                assert set(" ".join(texts).split()) >= set(text.split()), (name, number)
            else:
                assert normalize_spaces("".join(texts)) == text, (name, number)
    return readings
