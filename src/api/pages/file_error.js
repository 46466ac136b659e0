import {translate} from "./translator.js";

export const MAX_TEXT_LENGTH = 250_000;

// A reason, in the user's language, why a file cannot be attached.
export class FileError extends Error {}

export const FILE_ERRORS = {
  damaged: () => new FileError(translate`The file is damaged. Save or download it again.`),
  encrypted: () => new FileError(translate`The file is encrypted. Attach a copy without a password.`),
  scanned: () => new FileError(translate`The PDF has no readable text. If it is scanned, it needs text recognition (OCR) first.`),
  tooLong: () => new FileError(translate`The file has too much text for the model. Attach a part of it.`),
  unsupported: () => new FileError(translate`This kind of file cannot be read. Save it as PDF, DOCX, CSV or text.`),
};
