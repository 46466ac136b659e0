// Follows the audits of a conversation's answers, and replaces an answer that fails with the right one.

import {ApiError, sleep} from "./client.js";
import {applyCorrection} from "./conversation.js";
import {saveReceipt} from "./receipt_store.js";

const MIN_POLL_DELAY_MS = 1000;
const MAX_POLL_DELAY_MS = 30_000;

const followedConversations = new WeakSet();

function isOpen({audit, correctionId}) {
  return audit === "pending" || Boolean(correctionId);
}

function fetchRecord(client, {peerOrigin}, path) {
  return client.fetchJson(`/v1/requests/${path}`, {origin: peerOrigin});
}

async function updateAudit(client, request) {
  const {audit = "skipped", correction, state} = await fetchRecord(client, request, request.id);
  // The text is saved as it arrives, because JavaScript rounds a seed above 2^53.
  if (audit === "passed" && state === "completed") {
    const options = {origin: request.peerOrigin, timeoutMs: MAX_POLL_DELAY_MS};
    const receipt = await client.fetchBody(`/v1/requests/${request.id}/receipt`, (response) => response.text(), options);
    request.hasReceipt = await saveReceipt(request.id, receipt);
  }
  Object.assign(request, {audit, correctionId: correction ?? undefined});
}

// Reading a correction also keeps it from yielding to other requests. Returns whether the turn has changed.
async function updateCorrection(client, turn, request) {
  const record = await fetchRecord(client, request, request.correctionId);
  if (record.audit === "failed") {
    request.correctionId = record.correction ?? undefined;
  } else if (record.state === "completed" && turn.outcome && turn.requests.includes(request)) {
    applyCorrection(turn, request, record);
    return true;
  } else if (record.error) {
    delete request.correctionId;
  }
  return false;
}

// Returns whether the turn has got a corrected answer.
async function pollRequest(client, turn, request) {
  try {
    if (request.audit === "pending") await updateAudit(client, request);
    return Boolean(request.correctionId) && (await updateCorrection(client, turn, request));
  } catch (error) {
    // The station no longer has the request, or has no receipt. After any other error, the next poll tries again.
    if (error instanceof ApiError && [404, 409, 410].includes(error.status)) {
      if (request.audit === "pending") request.audit = "skipped";
      delete request.correctionId;
    }
    return false;
  }
}

// Polls while `isCurrent` returns true and an audit is open. `onChange` gets whether an answer was corrected.
export async function followAudits(client, conversation, isCurrent, onChange) {
  if (followedConversations.has(conversation)) return;
  followedConversations.add(conversation);
  const listOpenTurns = () => conversation.turns.filter(({outcome, requests}) => outcome && requests.some(isOpen));
  for (let delay = MIN_POLL_DELAY_MS; listOpenTurns().length > 0; delay = Math.min(1.25 * delay, MAX_POLL_DELAY_MS)) {
    await sleep(delay);
    for (const turn of listOpenTurns()) {
      for (const request of turn.requests.filter(isOpen)) {
        if (!isCurrent()) return;
        const before = JSON.stringify(request);
        const isCorrected = await pollRequest(client, turn, request);
        if (request.correctionId) delay = MIN_POLL_DELAY_MS;
        if (isCurrent() && (isCorrected || JSON.stringify(request) !== before)) onChange(isCorrected);
      }
    }
  }
  followedConversations.delete(conversation);
}
