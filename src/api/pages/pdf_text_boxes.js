// Finds the text boxes and margin notes that share lines with a paragraph, so that neither interrupts the other's
// sentences. A table's cells also lie side by side, but are painted from the left, and no sentence flows around them.

import {overlapsHorizontally, uniteBoxes} from "./pdf_geometry.js";
import {formatCells} from "./pdf_rows.js";

// In font sizes.
const MAX_LINE_DISTANCE = 1.9;
const MIN_PROSE_WORD_COUNT = 5;
const MIN_BOX_WORD_COUNT = 3;

const countWords = (fragments) => fragments.reduce((sum, {text}) => sum + (text.match(/[\p{L}\p{N}]\S*/gu)?.length ?? 0), 0);

function isNextLine(above, below) {
  const distance = (below.baseline - above.baseline) / above.size;
  return distance > 0.5 && distance < MAX_LINE_DISTANCE && overlapsHorizontally(above, below);
}

function continuesSentence(above, below) {
  return Boolean(above && below) && isNextLine(above, below) && countWords([above]) >= MIN_PROSE_WORD_COUNT && /^\p{Ll}/u.test(below.text);
}

// `box` and `others` are fragments in the order of the content. Returns the last fragment of the prose that `box`
// would interrupt, or undefined.
function findInterruptedProse(box, others) {
  const bounds = uniteBoxes(box);
  const indexes = [...others.keys()].filter((index) => others[index].top < bounds.bottom && others[index].bottom > bounds.top);
  const neighbors = indexes.map((index) => others[index]);
  const isOneText = neighbors.every((fragment, position) => !overlapsHorizontally(fragment, bounds) && (position === 0 || indexes[position - 1] + 1 === indexes[position] && fragment.baseline > neighbors[position - 1].baseline + 1));
  if (indexes.length === 0 || !isOneText || countWords(neighbors) < MIN_PROSE_WORD_COUNT) return undefined;
  let [first, last] = [indexes[0], indexes.at(-1)];
  while (continuesSentence(others[first - 1], others[first])) --first;
  while (continuesSentence(others[last], others[last + 1])) ++last;
  const prose = others.slice(first, last + 1);
  if (!prose.some((fragment, index) => continuesSentence(fragment, prose[index + 1]))) return undefined;
  const isOnRight = neighbors[0].left < bounds.left;
  const [earlier, later] = isOnRight ? [neighbors.at(-1), box[0]] : [box.at(-1), neighbors[0]];
  // A wide space in a justified line also leaves a fragment within its paragraph.
  const isOneLine = Math.abs(earlier.baseline - later.baseline) < 1 && earlier.order < later.order && !others.some(({order}) => order > earlier.order && order < later.order);
  const flowsAround = !isOneLine && bounds.top > prose[0].top - prose[0].size && prose.some((fragment) => overlapsHorizontally(fragment, bounds));
  // Between two cells of a row, the content has only their own lines.
  const isOutOfOrder = earlier.order > later.order || others.some((other) => other.order > earlier.order && other.order < later.order && overlapsHorizontally(other, bounds));
  return flowsAround || (isOutOfOrder && box.length > 1) ? prose.at(-1) : undefined;
}

// Returns a block for each text box, which follows the sentence beside it, and the `lines` without their fragments.
export function extractTextBoxes(lines) {
  const fragments = lines.flatMap((line) => line.fragments).filter(({isOverlay}) => !isOverlay).sort((a, b) => a.order - b.order);
  const candidates = [];
  fragments.forEach((fragment, index) => (index > 0 && isNextLine(fragments[index - 1], fragment) ? candidates.at(-1).push(fragment) : candidates.push([fragment])));
  const [blocks, boxFragments] = [[], new Set()];
  const measureWidth = (box) => Math.max(...box.map(({left, right}) => right - left));
  for (const box of candidates.filter((candidate) => countWords(candidate) >= MIN_BOX_WORD_COUNT).sort((a, b) => measureWidth(a) - measureWidth(b))) {
    const end = findInterruptedProse(box, fragments.filter((fragment) => !boxFragments.has(fragment) && !box.includes(fragment)));
    if (!end) continue;
    for (const fragment of box) boxFragments.add(fragment);
    blocks.push({top: end.baseline + end.size / 2, text: `[text box: ${formatCells([box]).texts[0]}]`});
  }
  const otherLines = lines.map((line) => ({...line, fragments: line.fragments.filter((fragment) => !boxFragments.has(fragment))}));
  return {blocks, lines: otherLines.filter((line) => line.fragments.length > 0)};
}
