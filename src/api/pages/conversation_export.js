// Saves a conversation as a JSON file, in the format that docs/guide/clients.md describes.

import {ApiError, UnlistedPeerError} from "./client.js";
import {createElement} from "./page.js";
import {loadReceipt} from "./receipt_store.js";

// Returns the records that the station still has, by request id. An export needs no station.
async function fetchRecords(client, {turns}) {
  const records = new Map();
  for (const {id, peerOrigin} of turns.flatMap(({requests}) => requests)) {
    try {
      if (id) records.set(id, await client.fetchJson(`/v1/requests/${id}`, {origin: peerOrigin}));
    } catch (error) {
      if (!(error instanceof ApiError || error instanceof UnlistedPeerError)) break;
    }
  }
  return records;
}

async function formatRequest(request, record) {
  const receipt = JSON.parse((await loadReceipt(request.id)) ?? "null");
  return {
    id: request.id,
    seed: request.seed ?? record?.seed ?? null,
    model_digest: request.modelDigest ?? record?.model_digest ?? null,
    sampling: request.sampling,
    first_turn_index: request.firstTurnIndex,
    completion_tokens: request.tokenCount,
    request: record?.request ?? null,
    token_ids: record?.token_ids ?? null,
    audit: request.audit ?? null,
    receipt,
  };
}

export function downloadJson(fileName, text) {
  const href = URL.createObjectURL(new Blob([text], {type: "application/json"}));
  createElement("a", {href, download: fileName}).click();
}

async function formatTurn({question, attachments = [], library, reasoning, answer, outcome, notice, requests}, records) {
  const acknowledged = requests.filter(({id}) => id);
  return {
    question,
    ...(attachments.length > 0 && {attachments: attachments.map(({name, text}) => ({name, text}))}),
    ...(library?.passages.length > 0 && {passages: library.passages}),
    reasoning,
    answer,
    outcome,
    error: outcome === "incomplete" ? notice : null,
    requests: await Promise.all(acknowledged.map((request) => formatRequest(request, records.get(request.id)))),
  };
}

export async function exportConversation(client, conversation) {
  const records = await fetchRecords(client, conversation);
  const exportTime = new Date().toISOString();
  const turns = await Promise.all(conversation.turns.map((turn) => formatTurn(turn, records)));
  const text = JSON.stringify({format: "codedlm-chat", version: 1, exported_at: exportTime, turns}, null, 1);
  downloadJson(`codedlm-chat-${exportTime.slice(0, 10)}.json`, text);
}
