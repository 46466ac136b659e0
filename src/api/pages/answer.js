// Reads one answer to its outcome, across failures of coordinators, of the station and of the network.

import {AnswerRoute} from "./answer_route.js";
import {ApiError, REQUEST_TIMEOUT_MS, sleep} from "./client.js";
import {continueLastTurn, dropOldestTurns, formatPrompt, hasHistory} from "./conversation.js";
import {translate} from "./translator.js";

// A waiting stream has a comment every second, so a longer silence means a failed coordinator.
const SILENCE_TIMEOUT_MS = 2500;
const RETRY_DELAY_MS = 500;
const MAX_TOKEN_COUNT = 1024;
const MAX_QUERY_LENGTH = 32768;
// A locked phone closes its stream, and the station must go on until the answer is complete.
const UNREAD_DELAY_S = 1800;

// The page's own values apply only where neither the model nor the operator has a default.
async function fetchSampling(route) {
  const [model] = (await route.fetchJson("/v1/models")).data;
  const {temperature = 0.7, top_p = 0.95} = model.request_defaults ?? {};
  return {temperature, top_p, max_tokens: MAX_TOKEN_COUNT};
}

async function searchLibrary(route, question) {
  try {
    const body = {query: question.slice(0, MAX_QUERY_LENGTH)};
    const {passages, prompt_prefix} = await route.fetchJson("/v1/library/search", {method: "POST", body});
    return {passages, promptPrefix: prompt_prefix};
  } catch (error) {
    // A coordinator of version 0.4.0 lacks the route.
    if (error.status === 404) return {passages: [], promptPrefix: ""};
    throw error;
  }
}

// Returns undefined for an unknown phase.
function describeProgress({phase, queue_position, done_tokens, total_tokens}) {
  if (phase === "queued") return translate`Position ${queue_position} in the queue`;
  if (phase === "prompt") return translate`Reading the prompt: ${done_tokens} of ${total_tokens} tokens`;
  if (phase === "recomputing") return translate`Recovering the answer: ${done_tokens} of ${total_tokens} tokens`;
}

// A station that has its own copy of the request resumes it without seeing the page's tokens.
function compareTokens(turn, {token_ids}) {
  const receivedIds = turn.requests.at(-1).continuation?.token_ids ?? [];
  if (receivedIds.some((id, index) => id !== (token_ids[index] ?? id))) {
    const notice = translate`Two stations have computed different answers, so this one may be wrong`;
    Object.assign(turn, {outcome: "incomplete", notice});
    turn.requests.at(-1).audit = "failed"; // The audit of the station's copy says nothing of these tokens.
  }
}

function updateContinuation(turn, update) {
  const request = turn.requests.at(-1);
  if (update.ticket) compareTokens(turn, update);
  const earlierIds = update.ticket ? [] : request.continuation.token_ids;
  request.continuation = {...request.continuation, ...update, token_ids: [...earlierIds, ...update.token_ids]};
}

function applyComment(turn, comment) {
  if (comment.startsWith("continuation ")) {
    updateContinuation(turn, JSON.parse(comment.slice("continuation ".length)));
  }
  if (comment.startsWith("resumed ")) compareTokens(turn, JSON.parse(comment.slice("resumed ".length)));
  if (comment.startsWith("paused: ")) turn.notice = translate`Paused: ${comment.slice("paused: ".length)}`;
  if (comment === "queued") turn.notice = translate`Waiting in the queue`;
  if (comment === "running") turn.notice = "";
  if (comment.startsWith("progress ")) {
    turn.notice = describeProgress(JSON.parse(comment.slice("progress ".length))) ?? turn.notice;
  }
}

function applyEvent(turn, {id, data}, onError) {
  const {error, choices, seed, computed_at} = JSON.parse(data);
  if (error) {
    onError(error);
    Object.assign(turn, {outcome: "incomplete", notice: error.message});
    return;
  }
  const [{delta, finish_reason}] = choices;
  turn.reasoning += delta.reasoning_content ?? "";
  turn.answer += delta.content;
  Object.assign(turn, {outcome: finish_reason, notice: ""});
  Object.assign(turn.requests.at(-1), {seed, tokenCount: Number(id)});
  if (computed_at) turn.requests.at(-1).stationNames = computed_at;
}

// Returns when the turn has an outcome, and throws if the stream ends before that.
async function readEvents(response, turn, onError, onInput) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  let fields = {};
  while (!turn.outcome) {
    const {value, done} = await reader.read();
    if (done) throw new Error("the stream ended early");
    const lines = (partialLine + value).split("\n");
    partialLine = lines.pop();
    for (const line of lines) {
      const separator = line.indexOf(": ");
      if (separator === 0 && !turn.outcome) applyComment(turn, line.slice(2));
      if (separator > 0) fields[line.slice(0, separator)] = line.slice(separator + 2);
      if (line === "" && fields.data && !turn.outcome) applyEvent(turn, fields, onError);
      if (line === "") fields = {};
    }
    await onInput();
  }
}

async function openStream(client, route, conversation, request, signal) {
  // A resumed stream needs updates for the comparison of its tokens, also if no peer is left.
  const needsUpdates = client.peers.length > 0 || request.continuation;
  const headers = {"X-Unread-Delay": UNREAD_DELAY_S, ...(needsUpdates && {"X-Continuation": "1"})};
  if (request.id) {
    const options = {headers: {...headers, "Last-Event-ID": request.tokenCount}, signal};
    try {
      return await route.sendRequest(`/v1/requests/${request.id}/stream`, options);
    } catch (error) {
      if (![400, 404].includes(error.status) || !(route.isAtPeer || request.peerOrigin)) throw error;
      // This station's copy has ended before the page's last token, but another station's may go on.
      if (error.status === 400) throw new Error(error.message);
      if (request.continuation) {
        const continuing = route.sendRequest("/v1/continuations", {...options, method: "POST", body: request.continuation});
        return await continuing.catch(({message}) => Promise.reject(new Error(message)));
      }
      // Without a continuation, only an answer that has not started can be asked for again.
      if (request.tokenCount > 0) throw new Error(error.message);
    }
  }
  return route.sendRequest("/v1/chat/completions", {
    method: "POST",
    headers: {...headers, "Idempotency-Key": request.idempotencyKey},
    body: {...formatPrompt(conversation), stream: true, ...request.sampling},
    signal,
  });
}

function sendCancellation(client, {id, peerOrigin}) {
  return client.fetchJson(`/v1/requests/${id}`, {method: "DELETE", origin: peerOrigin});
}

async function readFromCurrentCoordinator(client, route, conversation, onChange) {
  const turn = conversation.turns.at(-1);
  const request = turn.requests.at(-1);
  request.sampling ??= await fetchSampling(route);
  if (turn.library === null) turn.library = await searchLibrary(route, turn.question);
  if (!request.id) onChange(); // After a reload, the idempotency key must get the same body.
  const controller = new AbortController();
  const startTimer = (milliseconds) => setTimeout(() => controller.abort(new Error("no response")), milliseconds);
  let timer = startTimer(REQUEST_TIMEOUT_MS);
  let hasCancelled = false;
  try {
    const response = await openStream(client, route, conversation, request, controller.signal);
    // The own station's copy may have been refused, while the one at this peer goes on.
    const formerPeerOrigin = route.isAtPeer ? undefined : request.peerOrigin;
    const checkHomeRefusal = ({code, message}) => {
      if (!formerPeerOrigin || code !== "request_refused") return;
      request.peerOrigin = formerPeerOrigin;
      throw new Error(message);
    };
    if (!formerPeerOrigin) route.recordSuccess();
    request.peerOrigin = route.isAtPeer ? route.origin : undefined;
    request.id = response.headers.get("X-Request-Id");
    request.audit = "pending";
    request.modelDigest = response.headers.get("X-Model-Digest");
    turn.notice = "";
    onChange();
    await readEvents(response, turn, checkHomeRefusal, async () => {
      if (turn.outcome) return;
      if (formerPeerOrigin) route.recordSuccess();
      clearTimeout(timer);
      timer = startTimer(SILENCE_TIMEOUT_MS);
      onChange();
      if (!turn.isStopRequested || hasCancelled) return;
      hasCancelled = true;
      clearTimeout(timer);
      timer = startTimer(2 * REQUEST_TIMEOUT_MS);
      await sendCancellation(client, request);
    });
  } finally {
    clearTimeout(timer);
    controller.abort();
  }
}

// Goes on until a coordinator has replied, because the turn may have been stopped during an outage.
async function cancelRequest(client, request) {
  for (;;) {
    try {
      return await sendCancellation(client, request);
    } catch (error) {
      if (error instanceof ApiError) return;
      await sleep(RETRY_DELAY_MS);
    }
  }
}

// The station lowers max_tokens to what the prompt leaves of the context.
function isCutOffByContext({outcome, requests, isStopRequested}) {
  return outcome === "length" && requests.at(-1).tokenCount < MAX_TOKEN_COUNT && !isStopRequested;
}

// Updates the conversation's last turn until it has an outcome, and calls `onChange` after each update.
export async function readAnswer(client, conversation, onChange) {
  const turn = conversation.turns.at(-1);
  const route = new AnswerRoute(client, turn.requests.at(-1).peerOrigin);
  while (!turn.outcome) {
    const origin = route.origin;
    const minimumDelay = sleep(RETRY_DELAY_MS); // From the attempt's start, so a broken stream resumes at once.
    try {
      await readFromCurrentCoordinator(client, route, conversation, onChange);
      if (isCutOffByContext(turn) && hasHistory(conversation)) {
        continueLastTurn(conversation);
        dropOldestTurns(conversation);
      }
    } catch (error) {
      if (error.code === "context_length_exceeded" && hasHistory(conversation)) {
        dropOldestTurns(conversation);
      } else if (error.code === "context_length_exceeded" && turn.library?.promptPrefix && !turn.requests[0].id) {
        turn.library = {passages: [], promptPrefix: "", isDropped: true};
      } else if (error instanceof ApiError || turn.isStopRequested) {
        Object.assign(turn, {outcome: "incomplete", notice: error.message});
        if (turn.isStopRequested && turn.requests.at(-1).id) cancelRequest(client, turn.requests.at(-1));
      } else {
        turn.notice = translate`Reconnecting (${error.message})`;
        onChange();
        route.selectNextCoordinator(origin, error);
        await minimumDelay;
      }
    }
    if (turn.outcome) turn.requests.forEach((request) => delete request.continuation);
    onChange();
  }
}
