// Saves a conversation as a JSON file, in the format that docs/guide/clients.md describes.

import {ApiError} from "./client.js";
import {createElement} from "./page.js";

// Returns the records that the station still has, by request id. An export needs no station.
async function fetchRecords(client, {turns}) {
  const records = new Map();
  for (const {id, peerOrigin} of turns.flatMap(({requests}) => requests)) {
    try {
      if (id) records.set(id, await client.fetchJson(`/v1/requests/${id}`, {origin: peerOrigin}));
    } catch (error) {
      if (!(error instanceof ApiError)) break;
    }
  }
  return records;
}

function formatRequest(request, record) {
  return {
    id: request.id,
    seed: request.seed ?? record?.seed ?? null,
    model_digest: request.modelDigest ?? record?.model_digest ?? null,
    sampling: request.sampling,
    first_turn_index: request.firstTurnIndex,
    completion_tokens: request.tokenCount,
    request: record?.request ?? null,
    token_ids: record?.token_ids ?? null,
  };
}

export async function exportConversation(client, conversation) {
  const records = await fetchRecords(client, conversation);
  const exportTime = new Date().toISOString();
  const turns = conversation.turns.map(({question, reasoning, answer, outcome, notice, requests}) => ({
    question,
    reasoning,
    answer,
    outcome,
    error: outcome === "incomplete" ? notice : null,
    requests: requests.filter(({id}) => id).map((request) => formatRequest(request, records.get(request.id))),
  }));
  const text = JSON.stringify({format: "codedlm-chat", version: 1, exported_at: exportTime, turns}, null, 1);
  const href = URL.createObjectURL(new Blob([text], {type: "application/json"}));
  createElement("a", {href, download: `codedlm-chat-${exportTime.slice(0, 10)}.json`}).click();
}
