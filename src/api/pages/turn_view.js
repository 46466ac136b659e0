// The elements of one question and its answer.

import {hasFailedAudit} from "./conversation.js";
import {downloadJson} from "./conversation_export.js";
import {renderMarkdown} from "./markdown.js";
import {createElement} from "./page.js";
import {loadReceipt} from "./receipt_store.js";
import {translate} from "./translator.js";

const MAX_SHORT_QUESTION_LENGTH = 400;
const MAX_SHORT_QUESTION_LINE_COUNT = 8;
const COPY_RESULT_DURATION_MS = 2000;

export function createButton(label, onclick) {
  return createElement("button", {type: "button", className: "quiet", onclick}, label);
}

// Returns the class and the text of an answer's badge.
function describeTurn({outcome, notice, answer, reasoning, requests}) {
  const tokenCount = requests.reduce((sum, request) => sum + request.tokenCount, 0);
  const stationNames = [...new Set(requests.flatMap(({stationNames}) => stationNames ?? []))];
  const origin = stationNames.length > 0 ? translate`, computed at ${stationNames.join(", ")}` : "";
  if (outcome === "stop") return ["finished", translate`${tokenCount} tokens${origin}. Content not checked.`];
  if (outcome === "length") return ["paused", translate`Cut off at ${tokenCount} tokens${origin}. Content not checked.`];
  if (outcome === "incomplete") return ["incomplete", translate`Incomplete: ${notice}`];
  if (notice) return ["paused", notice];
  return ["pending", reasoning && !answer ? translate`Reasoning` : translate`Answering`];
}

function describeAudit(turn) {
  const {outcome, requests, failedAnswers} = turn;
  if (hasFailedAudit(turn)) {
    const isCorrecting = requests.some(({correctionId}) => correctionId);
    const advice = isCorrecting ? translate`The right answer is being computed.` : translate`Ask again.`;
    return translate`Audit failed: a faulty board changed this answer. Do not use it. ${advice}`;
  }
  const audits = new Set(requests.filter(({id}) => id).map(({audit}) => audit));
  const correction = failedAnswers ? translate`Corrected: the first answer failed its audit.` + " " : "";
  if (!outcome || audits.size === 0 || audits.has(undefined)) return correction;
  if (audits.has("pending")) return correction + translate`Audit pending`;
  return correction + (audits.has("skipped") ? translate`Not audited` : translate`Audit passed`);
}

function describeDroppedTurns({requests}) {
  const count = requests.findLast(({id}) => id)?.firstTurnIndex;
  if (!count) return "";
  return count === 1
    ? translate`This chat exceeds the model's context, so the oldest turn was dropped from the prompt.`
    : translate`This chat exceeds the model's context, so the ${count} oldest turns were dropped from the prompt.`;
}

function createSourceElement(title, text) {
  return createElement(
    "details",
    {className: "source"},
    createElement("summary", {dir: "auto"}, title),
    createElement("div", {className: "question-text", dir: "auto"}, text),
  );
}

function describeNotice({mark, pages, excerpts}) {
  if (!pages) return translate`${mark} near ${excerpts}`;
  return /[,-]/.test(pages) ? translate`${mark} on pages ${pages}` : translate`${mark} on page ${pages}`;
}

export function describeAttachment({name, unreadablePages, notices = []}) {
  const description = unreadablePages ? translate`${name} (left out, without readable text: pages ${unreadablePages})` : name;
  const locations = notices.map(describeNotice).join("; ");
  return locations ? translate`${description} (not read exactly, so check the original: ${locations})` : description;
}

function listPassageElements({passages, isDropped}) {
  if (isDropped) return [translate`The library's passages did not fit the model's context, and were left out.`];
  if (passages.length === 0) return [translate`The library has no passage for this question.`];
  return [
    translate`The model was given these passages of the library:`,
    ...passages.map(({document, page, text}) => createSourceElement(page ? translate`${document}, page ${page}` : document, text)),
  ];
}

function createQuestionElement({question, attachments = []}) {
  const text = createElement("div", {className: "question-text", dir: "auto"}, question);
  const files = attachments.map((file) => createSourceElement(describeAttachment(file), file.text));
  const element = createElement("div", {className: "question"}, ...files, text);
  if (question.length > MAX_SHORT_QUESTION_LENGTH || question.split("\n").length > MAX_SHORT_QUESTION_LINE_COUNT) {
    text.classList.add("collapsed");
    const toggleText = ({target}) => {
      target.textContent = text.classList.toggle("collapsed") ? translate`Show all` : translate`Show less`;
    };
    element.append(createButton(translate`Show all`, toggleText));
  }
  return element;
}

export class TurnView {
  #droppedTurns = createElement("p", {className: "dropped-turns note"});
  #reasoningText = createElement("div", {className: "markdown", dir: "auto"});
  #reasoning = createElement(
    "details",
    {className: "reasoning"},
    createElement("summary", {}, translate`Reasoning`),
    this.#reasoningText,
  );
  #answerText = createElement("div", {className: "answer-text markdown", dir: "auto"});
  #badge = createElement("div", {className: "badge"});
  #audit = createElement("p", {className: "audit note", role: "status"});
  #failedText = createElement("div", {className: "question-text", dir: "auto"});
  #failedAnswers = createElement(
    "details",
    {className: "failed-answers note"},
    createElement("summary", {}, translate`The answer that failed`),
    this.#failedText,
  );
  #passages = createElement("div", {className: "passages note"});
  #renderedLibrary;
  #buttons;
  #card;

  constructor(turn, {onContinue, onRetry, onEdit}) {
    this.turn = turn;
    this.#buttons = {
      copy: createButton(translate`Copy`, () => this.#copyAnswer()),
      receipt: createButton(translate`Receipt`, () => this.#downloadReceipts()),
      continue: createButton(translate`Continue`, onContinue),
      retry: createButton(translate`Retry`, onRetry),
      edit: createButton(translate`Edit`, onEdit),
    };
    const actions = createElement("div", {className: "turn-actions"}, ...Object.values(this.#buttons));
    const notes = [this.#passages, this.#badge, this.#audit, this.#failedAnswers, this.#droppedTurns];
    this.#card = createElement("div", {}, this.#reasoning, this.#answerText, ...notes, actions);
    this.element = createElement("article", {className: "turn"}, createQuestionElement(turn), this.#card);
  }

  renderTurn(isLastTurn) {
    const {answer, reasoning, outcome, requests, failedAnswers, library} = this.turn;
    const hasFailed = hasFailedAudit(this.turn);
    const [tone, description] = describeTurn(this.turn);
    renderMarkdown(this.#reasoningText, reasoning, answer !== "");
    renderMarkdown(this.#answerText, answer, outcome === "stop");
    if (library && library !== this.#renderedLibrary) this.#passages.replaceChildren(...listPassageElements(library));
    this.#renderedLibrary = library;
    this.#reasoning.hidden = !reasoning;
    this.#droppedTurns.textContent = describeDroppedTurns(this.turn);
    this.#card.className = `answer card stack ${hasFailed ? "incomplete audit-failed" : tone}`;
    this.#audit.textContent = describeAudit(this.turn);
    this.#failedAnswers.hidden = !failedAnswers;
    this.#failedText.textContent = failedAnswers?.join("\n\n") ?? "";
    this.#badge.textContent = description;
    this.element.ariaBusy = !outcome;

    const isChangeable = isLastTurn && outcome;
    this.#buttons.copy.hidden = !(outcome && answer);
    this.#buttons.receipt.hidden = !requests.every(({hasReceipt}) => hasReceipt);
    this.#buttons.continue.hidden = !(isChangeable && !hasFailed && outcome !== "stop" && (answer || reasoning));
    this.#buttons.retry.hidden = !isChangeable;
    this.#buttons.edit.hidden = !(isChangeable && outcome === "incomplete");
  }

  async #downloadReceipts() {
    for (const {id} of this.turn.requests) {
      const text = await loadReceipt(id);
      if (text) downloadJson(`codedlm-receipt-${id}.json`, text);
    }
  }

  async #copyAnswer() {
    const button = this.#buttons.copy;
    try {
      await navigator.clipboard.writeText(this.turn.answer);
      button.textContent = translate`Copied`;
    } catch {
      // Browsers offer no clipboard to a page on plain HTTP beyond loopback.
      getSelection().selectAllChildren(this.#answerText);
      button.textContent = translate`Selected`;
    }
    setTimeout(() => (button.textContent = translate`Copy`), COPY_RESULT_DURATION_MS);
  }
}
