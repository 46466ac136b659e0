// The station page's list of active requests, by user.

import {sleep} from "./client.js";
import {createElement, getElement} from "./page.js";

const REFRESH_PERIOD_MS = 1000;
const ACTIVE_STATES = ["queued", "running"];

// The rows stay across refreshes, so that a button is not replaced under a finger.
const rowsById = new Map();
const cardsByUser = new Map();

function describeRequest({state, reason, progress, is_unread, prompt_tokens, completion_tokens}) {
  const parts = [
    progress?.phase === "queued" ? `Position ${progress.queue_position} in the queue` : state,
    `${prompt_tokens} prompt tokens, ${completion_tokens} answer tokens`,
    is_unread && "unread",
    reason,
  ];
  return parts.filter(Boolean).join("; ");
}

function createRequestRow(client, {id, user}) {
  const description = createElement("span", {className: "note"});
  const onclick = async () => {
    if (!confirm(`Cancel request ${id} of ${user}?`)) return;
    getElement("queue-error").textContent = "";
    await client.fetchJson(`/v1/requests/${id}`, {method: "DELETE"}).catch((error) => {
      getElement("queue-error").textContent = `Cannot cancel request ${id}: ${error.message}`;
    });
  };
  return createElement("div", {className: "row", title: id}, description, createElement("button", {className: "quiet", onclick}, "Cancel"));
}

// Creates and removes elements until `elementsByKey` has exactly the keys of `items`.
function updateElements(elementsByKey, items, createItemElement) {
  for (const [key, element] of elementsByKey) {
    if (items.has(key)) continue;
    element.remove();
    elementsByKey.delete(key);
  }
  for (const [key, item] of items) {
    if (!elementsByKey.has(key)) elementsByKey.set(key, createItemElement(item));
  }
}

function showRequests(client, requests) {
  const requestsByUser = new Map();
  for (const request of requests) requestsByUser.set(request.user, [...(requestsByUser.get(request.user) ?? []), request]);
  updateElements(cardsByUser, requestsByUser, () =>
    getElement("requests").appendChild(createElement("div", {className: "card stack"}, createElement("h3"))),
  );
  updateElements(rowsById, new Map(requests.map((request) => [request.id, request])), (request) =>
    cardsByUser.get(request.user).appendChild(createRequestRow(client, request)),
  );
  for (const [user, list] of requestsByUser) {
    const runningCount = list.filter(({state}) => state === "running").length;
    cardsByUser.get(user).firstChild.textContent = `${user}: ${runningCount} running, ${list.length - runningCount} queued`;
  }
  for (const request of requests) rowsById.get(request.id).firstChild.textContent = describeRequest(request);
}

// The administrator gets the requests of all users, and other users only their own.
export async function watchQueue(client) {
  for (;;) {
    try {
      const {data} = await client.fetchJson("/v1/requests?active=true");
      // A coordinator of version 0.4.0 also lists finished requests.
      showRequests(client, data.filter(({state}) => ACTIVE_STATES.includes(state)));
      getElement("queue-notice").textContent = rowsById.size > 0 ? "" : "No request is running or waiting.";
    } catch (error) {
      getElement("queue-notice").textContent = `The list below is old (${error.message}).`;
    }
    await sleep(REFRESH_PERIOD_MS);
  }
}
