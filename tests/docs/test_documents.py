"""Relative links in the Markdown files resolve, and the indexes list every page."""

import re
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]


def list_pages(directory_name):
    return sorted((REPOSITORY / directory_name).rglob("*.md"))


def read_prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def list_anchors(page):
    """Returns the anchors that GitHub derives from the headings of `page`."""
    headings = re.findall(r"^#+ (.+)", read_prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_links(page):
    """Returns the target path and the anchor, which may be empty, of each relative link."""
    prose = re.sub(r"`[^`]*`", "", read_prose(page))
    return [
        ((page.parent / path).resolve() if path else page, anchor)
        for path, anchor in re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", prose)
    ]


def find_broken_links(page):
    return [
        f"{path.name}#{anchor}" if anchor else path.name
        for path, anchor in list_links(page)
        if not path.exists() or (anchor and anchor not in list_anchors(path))
    ]


def test_missing_files_and_anchors_are_reported(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# 1. The `title`\n[a](#1-the-title) [b](page.md#absent) [c](absent.md)\n"
        "[d](https://example.org) `[e](code.md)`\n```\n# Absent\n```\n"
    )
    assert find_broken_links(page) == ["page.md#absent", "absent.md"]


def test_relative_links_resolve():
    pages = [*REPOSITORY.glob("*.md"), *list_pages("docs"), *list_pages("journal")]
    assert [f"{page}: {link}" for page in pages for link in find_broken_links(page)] == []


@pytest.mark.parametrize("directory_name", ["docs", "journal"])
def test_index_lists_every_page(directory_name):
    index = REPOSITORY / directory_name / "README.md"
    listed_pages = {path for path, _ in list_links(index)}
    for subindex in [path for path in listed_pages if path.parent.parent == index.parent]:
        if subindex.name == "README.md":
            listed_pages |= {path for path, _ in list_links(subindex)} - {index}
    assert set(list_pages(directory_name)) - listed_pages == {index}
