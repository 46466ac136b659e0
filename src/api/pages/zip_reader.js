// Reads members of a ZIP archive. DecompressionStream decompresses them and checks their CRC.

import {DocumentError} from "./document_text.js";

const MAX_MEMBER_BYTES = 50e6;
const END_RECORD_SIGNATURE = 0x06054b50;
const END_RECORD_SIZE = 22;
const CENTRAL_HEADER_SIZE = 46;
const LOCAL_HEADER_SIZE = 30;
const GZIP_HEADER = Uint8Array.of(0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0);
const MAX_STORED_BLOCK_SIZE = 0xffff;

// Returns the parts of a deflate stream that holds `data` without compression (RFC 1951, 3.2.4).
function listStoredBlocks(data) {
  const parts = [];
  for (let offset = 0; offset <= data.length; offset += MAX_STORED_BLOCK_SIZE) {
    const block = data.subarray(offset, offset + MAX_STORED_BLOCK_SIZE);
    const {length} = block;
    parts.push(Uint8Array.of(length < MAX_STORED_BLOCK_SIZE, length, length >> 8, ~length, ~length >> 8), block);
  }
  return parts;
}

// A damaged archive causes a RangeError or a TypeError.
export class ZipArchive {
  #bytes;
  #view;
  #headerOffsets = new Map(); // In the central directory, by the member's name.

  constructor(bytes) {
    this.#bytes = bytes;
    this.#view = new DataView(bytes.buffer);
    let end = bytes.length - END_RECORD_SIZE;
    while (this.#readUint32(end) !== END_RECORD_SIGNATURE) --end;
    let offset = this.#readUint32(end + 16);
    for (let count = this.#readUint16(end + 10); count > 0; --count) {
      const nameEnd = offset + CENTRAL_HEADER_SIZE + this.#readUint16(offset + 28);
      this.#headerOffsets.set(new TextDecoder().decode(bytes.subarray(offset + CENTRAL_HEADER_SIZE, nameEnd)), offset);
      offset = nameEnd + this.#readUint16(offset + 30) + this.#readUint16(offset + 32);
    }
  }

  listNames() {
    return [...this.#headerOffsets.keys()];
  }

  async readText(name) {
    const header = this.#headerOffsets.get(name);
    if (this.#readUint16(header + 8) & 1) throw new DocumentError("encrypted");
    const local = this.#readUint32(header + 42);
    const start = local + LOCAL_HEADER_SIZE + this.#readUint16(local + 26) + this.#readUint16(local + 28);
    const data = this.#bytes.subarray(start, start + this.#readUint32(header + 20));
    const blocks = this.#readUint16(header + 10) === 0 ? listStoredBlocks(data) : [data];
    // A gzip stream ends with the same CRC and size.
    const trailer = [16, 24].map((offset) => this.#bytes.subarray(header + offset, header + offset + 4));
    const reader = new Blob([GZIP_HEADER, ...blocks, ...trailer]).stream().pipeThrough(new DecompressionStream("gzip")).getReader();
    const chunks = [];
    for (let size = 0, result; !(result = await reader.read()).done; chunks.push(result.value)) {
      if ((size += result.value.length) > MAX_MEMBER_BYTES) throw new DocumentError("tooLong", `${name} has over ${MAX_MEMBER_BYTES} bytes`);
    }
    return new Blob(chunks).text();
  }

  #readUint16(offset) {
    return this.#view.getUint16(offset, true);
  }

  #readUint32(offset) {
    return this.#view.getUint32(offset, true);
  }
}
