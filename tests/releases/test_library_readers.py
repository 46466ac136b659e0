"""The library commands name the documents whose values release 0.5.0 may have changed."""

import re
import tarfile
from pathlib import Path

from library_support import run_library_command

ADVICE = "Add them again: "


def test_document_of_an_earlier_reader_is_named_until_it_is_added_again(tmp_path):
    with tarfile.open(Path(__file__).with_name("0.5.0.tar.xz")) as archive:
        # Without the stations and their registry, the commands make no connection.
        pattern = re.compile(r"\./cooperative/(?!stations|registry)")
        members = [member for member in archive if pattern.match(member.name)]
        archive.extractall(tmp_path, members)
    directory = tmp_path / "cooperative"
    result = run_library_command(directory, "list")
    rows = result.stdout.splitlines()[1:-1]
    names = [row.split("  ")[0] for row in rows]
    assert len(names) > 1
    assert all(row.endswith(" (add again)") for row in rows)
    assert result.stderr.endswith(f"{ADVICE}{', '.join(names)}\n")

    name = next(name for name in names if name.endswith(".txt"))
    (tmp_path / name).write_text("Spray copper.")
    names.remove(name)
    result = run_library_command(directory, "add", tmp_path / name)
    assert f"{ADVICE}{', '.join(names)}\n" in result.stderr
    assert ADVICE not in run_library_command(directory, "remove", *names).stderr
