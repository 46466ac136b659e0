// Detects text that a DOCX row or text box of a fixed height cuts off. The file has no font metrics, so the height of a
// text is a lower bound: single spacing in a narrow font, without the space between paragraphs.

// These sizes are in font sizes.
const MIN_CHARACTER_WIDTH = 0.4;
const MIN_LINE_HEIGHT = 1.1;
// A line can be read while this much of it is visible.
const MIN_VISIBLE_HEIGHT = 0.6;

// Returns the font size of each line that `runs` need in `width`. All sizes are in points.
function listLineSizes(runs, width) {
  const textRuns = runs.filter(({size}) => size);
  if (textRuns.length === 0) return [];
  const size = textRuns.reduce((min, run) => Math.min(min, run.size / 2), Infinity);
  const lineLength = Math.max(width / (MIN_CHARACTER_WIDTH * size), 1);
  return textRuns.map(({text}) => text).join("").trimEnd().split("\n").flatMap((line) => Array(Math.ceil(line.trimEnd().length / lineLength) || 1).fill(size));
}

// Whether the last line of `blocks` lies below `box`, which has a `width` and a `height` in points, or is undefined.
export function isCutOff(blocks, box) {
  if (!(box?.width > 0 && box.height > 0)) return false;
  const sizes = blocks.filter(({text, runs}) => runs && text.trim()).flatMap(({runs}) => listLineSizes(runs, box.width));
  const height = sizes.reduce((sum, size, index) => sum + size * (index < sizes.length - 1 ? MIN_LINE_HEIGHT : MIN_VISIBLE_HEIGHT), 0);
  return height > box.height;
}
