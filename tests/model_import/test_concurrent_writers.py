"""Only one import or generation at a time writes to a model directory."""

import fcntl
import os
import subprocess

import pytest

from load_tool.station import get_binary_path
from model_import.checkpoints import import_model, write_checkpoint


@pytest.mark.parametrize("bits", [8, 5, None])
def test_second_writer_is_refused_and_changes_no_file(tmp_path, bits):
    source = write_checkpoint(tmp_path / "source")
    output = import_model(source, tmp_path / "output", "--weight-bits=8")
    (output / "import.partial").mkdir()
    for name in ("model.bin.partial", "import.partial/model.bin.partial"):
        (output / name).write_text("output of the first import")

    def read_files():
        return {path: path.read_bytes() for path in output.rglob("*") if path.is_file()}

    expected_files = read_files()
    arguments = (
        ["import", source, f"--weight-bits={bits}"] if bits else ["generate", "--preset=tiny"]
    )
    command = [get_binary_path(), "model", *arguments, "--output", output]
    descriptor = os.open(output, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)  # As the first import holds it.
        result = subprocess.run(command, capture_output=True, text=True)
    finally:
        os.close(descriptor)
    assert result.returncode == 1
    assert f"another process is writing to {output}" in result.stderr
    assert read_files() == expected_files
    subprocess.run(command, capture_output=True, check=True)
