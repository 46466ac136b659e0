"""Reads and writes model.bin; see docs/reference/model-format.md and docs/design/kernels.md."""

import hashlib
import json
import struct
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Vector = NDArray[np.int64]

FILE_HEADER = struct.Struct("<8sQQQ32s")
MATRIX_HEADER = struct.Struct("<4s5I40x")
ALIGNMENT = 64
PANEL_ROWS = 16


class ScaledVector(NamedTuple):
    mantissas: Vector
    exponent: int


class ModelFile:
    def __init__(self, directory: Path) -> None:
        self._content = (directory / "model.bin").read_bytes()
        magic, version, offset, size, digest = FILE_HEADER.unpack_from(self._content)
        if magic != b"CODEDLMM" or version not in (1, 2, 3):
            raise ValueError(f"unexpected magic {magic!r} or version {version}")
        index = json.loads(self._read_range(offset, size, digest.hex()))
        self.config: dict[str, Any] = index["config"]
        self._sections = index["sections"]

    def _read_range(self, offset: int, size: int, sha256: str) -> bytes:
        content = self._content[offset : offset + size]
        if hashlib.sha256(content).hexdigest() != sha256:
            raise ValueError(f"the {size} bytes at offset {offset} do not match their digest")
        return content

    def read_section(self, name: str) -> bytes:
        return self._read_range(**self._sections[name])

    def read_integers(self, name: str, dtype: str) -> Vector:
        return np.frombuffer(self.read_section(name), dtype).astype(np.int64)

    def read_scaled_vector(self, name: str) -> ScaledVector:
        section = self.read_section(name)
        mantissas = np.frombuffer(section, "<i2", offset=4).astype(np.int64)
        return ScaledVector(mantissas, int.from_bytes(section[:4], "little", signed=True))

    def read_matrix(self, index: int) -> Vector:
        return unpack_matrix(self.read_section(f"matrix.{index}"))


def _round_up(value: int, multiple: int) -> int:
    return -(-value // multiple) * multiple


def _unpack_five_bit_lines(lines: NDArray[np.int8]) -> NDArray[np.int8]:
    """Converts each 5 lines of `lines`, shaped [panel][line][row][byte], to 8 lines of int8."""
    line = [lines[:, index::5] for index in range(5)]
    low = [part & 31 for part in line]
    high = [part >> 5 & 7 for part in line]
    words = [
        *(low[0], low[1], high[0] | high[1] >> 1 << 3),
        *(low[2], low[3], high[2] | high[3] >> 1 << 3),
        *(low[4], high[4] | (high[1] & 1) << 3 | (high[3] & 1) << 4),
    ]
    return (np.stack(words, axis=2) - 16).astype(np.int8).reshape(len(lines), -1, PANEL_ROWS, 4)


def unpack_matrix(section: bytes) -> Vector:
    magic, version, rows, columns, value_bits, overflow_count = MATRIX_HEADER.unpack_from(section)
    if (magic, version) != (b"CLMX", 1) or value_bits not in (4, 5, 8):
        raise ValueError(f"unexpected matrix header {magic!r}, {version}, {value_bits} bits")
    padded_rows, padded_columns = (
        _round_up(rows, 16),
        _round_up(columns, 32 if value_bits == 5 else 16),
    )
    plane_size = padded_rows * padded_columns * value_bits // 8
    plane = np.frombuffer(section, np.int8, plane_size, MATRIX_HEADER.size)
    lines = plane.reshape(padded_rows // PANEL_ROWS, -1, PANEL_ROWS, 4)
    if value_bits == 4:
        lines = np.concatenate([lines << 4 >> 4, lines >> 4], axis=3)
    elif value_bits == 5:
        lines = _unpack_five_bit_lines(lines)
    matrix = lines.transpose(0, 2, 1, 3).reshape(padded_rows, padded_columns).astype(np.int64)
    overflow_list = section[MATRIX_HEADER.size + plane_size :][: 12 * overflow_count]
    for row, column, excess in struct.iter_unpack("<IIi", overflow_list):
        matrix[row, column] += excess
    return matrix[:rows, :columns]


def pack_matrix(matrix: Vector, value_bits: int) -> bytes:
    rows, columns = matrix.shape
    padded = np.pad(matrix, [(0, -rows % 16), (0, -columns % 16)]).astype(np.int8)
    columns_per_line = 32 // value_bits
    lines = padded.reshape(len(padded) // PANEL_ROWS, PANEL_ROWS, -1, columns_per_line)
    if value_bits == 4:
        lines = lines[..., :4] & 15 | lines[..., 4:] << 4
    header = MATRIX_HEADER.pack(b"CLMX", 1, rows, columns, value_bits, 0)
    return header + lines.transpose(0, 2, 1, 3).tobytes()


def pack_scaled_vector(vector: ScaledVector) -> bytes:
    return struct.pack("<i", vector.exponent) + vector.mantissas.astype("<i2").tobytes()


def write_model_file(directory: Path, config: dict[str, Any], sections: dict[str, bytes]) -> None:
    body = bytearray()
    entries = {}
    for name, content in sections.items():
        entries[name] = {
            "offset": FILE_HEADER.size + len(body),
            "size": len(content),
            "sha256": hashlib.sha256(content).hexdigest(),
        }
        body += content.ljust(_round_up(len(content), ALIGNMENT), b"\0")
    version = 3 if "arithmetic_version" in config else 2 if "matrix_input_limits" in config else 1
    index = json.dumps(
        {"format_version": version, "name": directory.name, "config": config, "sections": entries}
    ).encode()
    header = FILE_HEADER.pack(
        b"CODEDLMM",
        version,
        FILE_HEADER.size + len(body),
        len(index),
        hashlib.sha256(index).digest(),
    )
    (directory / "model.bin").write_bytes(header + body + index)
