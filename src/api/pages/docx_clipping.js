// Detects text that a DOCX row or text box of a fixed height cuts off. It wraps the text with the widths of the usual
// fonts. Its height is a lower bound: single spacing, and no space between paragraphs.

const parseWidths = (text) => text.split(/\s+/).map((width) => width / 1000);
// The widths of the characters from U+0020 to U+007E, in thousandths of the font size, as in the fonts of Debian
// that share these metrics: Carlito and Liberation.
const CALIBRI_WIDTHS = parseWidths(`226 326 401 498 507 715 682 221 303 303 498 498 250 306 252 386 507 507 507 507 507 507 507 507 507 507 268 268 498 498 498 463
  894 579 544 533 615 488 459 631 623 252 319 520 420 855 646 662 517 673 543 459 487 642 567 890 519 487 468 307 386 307 498 498
  291 479 525 423 525 498 305 471 525 229 239 455 229 799 525 527 525 525 349 391 335 525 452 715 433 453 395 314 460 314 498`);
const ARIAL_WIDTHS = parseWidths(`278 278 355 556 556 889 667 191 333 333 389 584 278 333 278 278 556 556 556 556 556 556 556 556 556 556 278 278 584 584 584 556
  1015 667 667 722 722 667 611 778 722 278 500 667 556 833 722 778 667 778 722 667 611 722 667 944 667 667 611 278 278 278 469 556
  333 556 556 500 556 556 278 556 556 222 222 500 222 833 556 556 556 556 333 500 278 556 500 722 500 500 500 334 260 334 584`);
const TIMES_WIDTHS = parseWidths(`250 333 408 500 500 833 778 180 333 333 500 564 250 333 250 278 500 500 500 500 500 500 500 500 500 500 278 278 564 564 564 444
  921 722 667 667 722 611 556 722 722 333 389 722 611 889 722 722 556 722 667 556 611 722 722 944 722 722 611 333 278 333 469 500
  333 444 500 444 500 444 333 500 500 278 278 500 278 778 500 500 500 500 333 389 278 500 500 722 500 500 444 480 200 480 541`);
const CALIBRI_BOLD_WIDTHS = parseWidths(`226 326 438 498 507 729 705 233 312 312 498 498 258 306 267 430 507 507 507 507 507 507 507 507 507 507 276 276 498 498 498 463
  898 606 561 529 630 488 459 637 631 267 331 547 423 874 659 676 532 686 563 473 495 653 591 906 551 520 478 325 430 325 498 498
  300 494 537 418 537 503 316 474 537 246 255 480 246 813 537 538 537 537 355 399 347 537 473 745 459 474 397 344 475 344 498`);
const ARIAL_BOLD_WIDTHS = parseWidths(`278 333 474 556 556 889 722 238 333 333 389 584 278 333 278 278 556 556 556 556 556 556 556 556 556 556 333 333 584 584 584 611
  975 722 722 722 722 667 611 778 722 278 556 722 611 833 722 778 667 778 722 667 611 722 667 944 667 667 611 333 278 333 584 556
  333 556 611 556 611 556 333 611 611 278 278 556 278 889 611 611 611 611 389 556 333 611 556 778 556 556 500 389 280 389 584`);
const TIMES_BOLD_WIDTHS = parseWidths(`250 333 555 500 500 1000 833 278 333 333 500 570 250 333 250 278 500 500 500 500 500 500 500 500 500 500 333 333 570 570 570 500
  930 722 667 722 722 667 611 778 778 389 500 778 667 944 722 778 611 778 722 556 667 722 722 1000 722 722 667 333 278 333 581 500
  333 500 556 444 556 444 333 500 556 278 333 556 278 833 556 500 556 556 444 389 333 556 500 722 500 500 444 394 220 394 520`);
// The first match gives the regular widths, and any bold ones. Any other font, such as that of the theme, counts as Calibri, which is narrower than most.
const WIDTHS_BY_FONT = [
  [/narrow|cond/i, ARIAL_WIDTHS.map((width) => 0.82 * width)],
  [/courier|mono\b/i, ARIAL_WIDTHS.map(() => 0.6)],
  [/arial|helvetica|liberation sans|verdana/i, ARIAL_WIDTHS, ARIAL_BOLD_WIDTHS],
  [/times|liberation serif/i, TIMES_WIDTHS, TIMES_BOLD_WIDTHS],
  [/^/, CALIBRI_WIDTHS, CALIBRI_BOLD_WIDTHS],
];
// These sizes are in font sizes.
const OTHER_CHARACTER_WIDTH = 0.4;
const MIN_LINE_HEIGHT = 1.15;
// A line can be read while this much of it is visible.
const MIN_VISIBLE_HEIGHT = 0.6;

// Returns the `text`, `size` and `width` of each character of `runs`. All sizes are in points.
function listCharacters(runs) {
  return runs.filter(({size}) => size).flatMap(({text, size, script, asciiFont, isBold}) => {
    const [, regularWidths, boldWidths] = WIDTHS_BY_FONT.find(([pattern]) => pattern.test(asciiFont));
    const widths = (isBold && boldWidths) || regularWidths;
    return [...text.normalize("NFD").replace(/\p{M}/gu, "")].map((character) => {
      const width = widths[character.replace(/\s/, " ").charCodeAt(0) - 0x20] ?? OTHER_CHARACTER_WIDTH;
      return {text: character, size: size / 2, width: (width * size) / (script ? 4 : 2)};
    });
  });
}

// Returns the font size of each line that `runs` need in `maxWidth`.
function listLineSizes(runs, maxWidth) {
  const characters = listCharacters(runs);
  const sizes = [];
  let [lineWidth, wordWidth, startsLine] = [0, 0, true];
  for (const {text, size, width} of characters.slice(0, characters.findLastIndex((character) => character.text.trim()) + 1)) {
    const isSpace = /[ \t\n]/.test(text);
    if (startsLine || (!isSpace && lineWidth + width > maxWidth)) {
      // A word that fills a whole line is broken.
      if (wordWidth === lineWidth) wordWidth = 0;
      lineWidth = wordWidth;
      sizes.push(size);
    }
    lineWidth += width;
    wordWidth = isSpace || /[-–—/]/.test(text) ? 0 : wordWidth + width;
    startsLine = text === "\n";
  }
  return sizes;
}

// Whether the last line of `blocks` lies below `box`, which has a `width` and a `height` in points, or is undefined.
export function isCutOff(blocks, box) {
  if (!(box?.width > 0 && box.height > 0)) return false;
  const sizes = blocks.filter(({text, runs}) => runs && text.trim()).flatMap(({runs}) => listLineSizes(runs, box.width));
  const height = sizes.reduce((sum, size, index) => sum + size * (index < sizes.length - 1 ? MIN_LINE_HEIGHT : MIN_VISIBLE_HEIGHT), 0);
  return height > box.height;
}
