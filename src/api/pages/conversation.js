// Conversations as plain data, and the prompts that they give.
//
// A conversation has an `id`, its `turns`, and a `revision`: the time in ms of the user's last action.
//
// A turn has:
//   question, answer, reasoning   the text so far
//   attachments                   if any: each file's `name`, `text`, `tokenCount`, `unreadablePages` and `notices`
//   library                       if it is used: null until the search, and then its `passages` and `promptPrefix`
//   requests                      the request that began the answer, and one for each continuation
//   outcome                       null, "stop", "length" or "incomplete"
//   notice                        why the answer is waiting or incomplete
//   isStopRequested               whether the user has asked to cancel
//   failedAnswers                 the texts that were shown, and then failed their audit
//
// A request has:
//   idempotencyKey                makes a repeated submission resolve to the same request
//   firstTurnIndex                earlier turns are left out of the prompt, to fit the context
//   sampling                      null until the first submission
//   id, modelDigest, seed         null until the station has reported them
//   tokenCount                    the id of the last event whose text is in the turn
//   continuation                  while the turn is open: with which a peer station can continue it
//   peerOrigin                    the coordinator that served it last, if that is another station's
//   stationNames                  where the finished answer was computed, if the station has peers
//   answerOffset, reasoningOffset where its text starts in the turn
//   audit                         "pending", "passed", "failed" or "skipped", once it is acknowledged
//   hasReceipt                    whether receipt_store.js has its receipt
//   correctionId                  after a failed audit: the request that is computing the right answer

import {translate} from "./translator.js";

export function drawIdentifier() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

export function createRequest(idempotencyKey, firstTurnIndex) {
  return {
    idempotencyKey,
    firstTurnIndex,
    sampling: null,
    id: null,
    modelDigest: null,
    seed: null,
    tokenCount: 0,
  };
}

export function createConversation() {
  return {id: drawIdentifier(), revision: 0, turns: []};
}

// Only the last turn can be open.
export function getOpenTurn({turns}) {
  return turns.find((turn) => !turn.outcome);
}

export function hasFailedAudit({requests}) {
  return requests.some(({audit}) => audit === "failed");
}

// Such a turn is left out of later prompts, so the model never builds on a broken answer.
function isUsableAsHistory(turn) {
  return turn.outcome !== "incomplete" && !hasFailedAudit(turn);
}

function addRequest(turn, firstTurnIndex) {
  const {requests} = turn;
  // Two tabs that continue the same answer derive the same key, and so share one request.
  const key = requests.length > 0 ? `${requests[0].idempotencyKey}-${requests.length}` : drawIdentifier();
  const offsets = {answerOffset: turn.answer.length, reasoningOffset: turn.reasoning.length};
  requests.push({...createRequest(key, firstTurnIndex), ...offsets});
  Object.assign(turn, {outcome: null, notice: translate`Sending`, isStopRequested: false});
}

export function addTurn({turns}, question, {attachments = [], usesLibrary}) {
  const turn = {question, answer: "", reasoning: "", requests: []};
  if (attachments.length > 0) turn.attachments = attachments;
  if (usesLibrary) turn.library = null;
  addRequest(turn, turns.findLast(isUsableAsHistory)?.requests.at(-1).firstTurnIndex ?? 0);
  turns.push(turn);
}

export function retryLastTurn(conversation, usesLibrary) {
  const {question, attachments} = conversation.turns.pop();
  addTurn(conversation, question, {attachments, usesLibrary});
}

export function continueLastTurn({turns}) {
  const turn = turns.at(-1);
  // A character that the limit has cut arrives as U+FFFD. Without it, the model writes that character again.
  const member = turn.answer ? "answer" : "reasoning";
  if (turn.outcome === "length") turn[member] = turn[member].replace(/\ufffd$/, "");
  addRequest(turn, turn.requests.at(-1).firstTurnIndex);
}

// Replaces the text of `request`, and of those that continue it, with that of the station's `record`.
export function applyCorrection(turn, request, record) {
  const {answerOffset = 0, reasoningOffset = 0} = request;
  if (turn.answer) turn.failedAnswers = [...(turn.failedAnswers ?? []), turn.answer];
  turn.answer = turn.answer.slice(0, answerOffset) + record.text;
  turn.reasoning = turn.reasoning.slice(0, reasoningOffset) + (record.reasoning_content ?? "");
  Object.assign(turn, {outcome: record.finish_reason, notice: ""});
  const correction = {...request, id: record.id, tokenCount: record.token_ids.length, stationNames: record.computed_at};
  const earlierRequests = turn.requests.slice(0, turn.requests.indexOf(request));
  turn.requests = [...earlierRequests, {...correction, audit: "pending", correctionId: undefined}];
  // A later continuation has another body than the one that followed the wrong text.
  turn.requests[0].idempotencyKey = record.id;
}

function measureProgress({revision, turns}) {
  const {requests, outcome} = turns.at(-1);
  const isComplete = outcome === "stop" || outcome === "length";
  return [revision, requests.length, Number(isComplete), requests.at(-1).tokenCount];
}

// Compares two tabs' copies of one conversation. The result is positive if `left` is further.
export function compareProgress(left, right) {
  const rightProgress = measureProgress(right);
  return measureProgress(left).map((value, index) => value - rightProgress[index]).find(Boolean) ?? 0;
}

function listHistory({turns}) {
  return turns.slice(turns.at(-1).requests.at(-1).firstTurnIndex, -1).filter(isUsableAsHistory);
}

export function hasHistory(conversation) {
  return listHistory(conversation).length > 0;
}

// Leaves the oldest turn out of the last request, and as many more as fit in half of the history's
// text. A prompt with a new start is computed again in full, so large steps save time later.
export function dropOldestTurns(conversation) {
  const history = listHistory(conversation);
  const sizes = history.map((turn) => formatQuestion(turn, []).length + turn.answer.length);
  let remainingSize = sizes.reduce((sum, size) => sum + size) / 2;
  const lastDroppedTurn = history.filter((_, index) => (remainingSize -= sizes[index]) >= 0).at(-1) ?? history[0];
  const {turns} = conversation;
  turns.at(-1).requests.at(-1).firstTurnIndex = turns.indexOf(lastDroppedTurn) + 1;
}

export function listAttachments({turns}) {
  return turns.flatMap(({attachments}) => attachments ?? []);
}

export function formatAttachment({name, text}) {
  return `[File: ${name}]\n${text}\n[End of file: ${name}]\n\n`;
}

// The passages come first, because users share the cache only of library text at a prompt's start.
function formatQuestion({library, question}, attachments) {
  return (library?.promptPrefix ?? "") + attachments.map(formatAttachment).join("") + question;
}

// A question also carries the attachments of the turns before it that the prompt leaves out.
// A question without an answer joins the next one, because some templates refuse an empty message.
function listMessages(conversation) {
  const {turns} = conversation;
  const history = listHistory(conversation);
  const attachments = [];
  const questions = [];
  return turns.flatMap((turn) => {
    attachments.push(...(turn.attachments ?? []));
    if (turn !== turns.at(-1) && !history.includes(turn)) return [];
    questions.push(formatQuestion(turn, attachments.splice(0)));
    if (turn !== turns.at(-1) && turn.answer === "") return [];
    const question = {role: "user", content: questions.splice(0).join("\n\n")};
    return turn === turns.at(-1) ? [question] : [question, {role: "assistant", content: turn.answer}];
  });
}

// Returns the prompt of the last turn's last request, as members of a chat completion's body.
export function formatPrompt(conversation) {
  const {answer, reasoning} = conversation.turns.at(-1);
  const messages = listMessages(conversation);
  if (!answer && !reasoning) return {messages};
  const reply = answer ? {content: answer, reasoning_content: reasoning} : {content: `<think>\n${reasoning}`};
  return {messages: [...messages, {role: "assistant", ...reply}], continue_final_message: true};
}
