import {watchBoards} from "./boards.js";
import {ApiError, sleep} from "./client.js";
import {drawIdentifier} from "./conversation.js";
import {createReasonItems, describeLastContact, describeMargin, describeRoleMargin, showSummary} from "./health.js";
import {createElement, getElement, signIn} from "./page.js";
import {createPlot} from "./plot.js";
import {watchQueue} from "./queue.js";

const REFRESH_PERIOD_MS = 1000;
const HEADLINES = {ok: "Healthy", degraded: "Degraded", paused: "Paused"};

const client = await signIn();
let shownExclusions = null;

function createLine(text) {
  return createElement("p", {}, text);
}

// `hasReason` tells whether a health reason names the node.
function createNodeCard(title, node, hasReason, ...details) {
  const state = node.state === "ready" && hasReason ? "impaired" : node.state;
  const readings = [
    node.temperature_celsius !== null && `${node.temperature_celsius.toFixed(0)} °C`,
    node.disk_free_bytes !== null && `${(node.disk_free_bytes / 1e9).toFixed(1)} GB free`,
    node.link_mbit_per_s !== null && `${node.link_mbit_per_s} Mbit/s`,
  ];
  return createElement(
    "div",
    {className: `card ${state}`},
    createElement("h3", {}, title),
    createElement("div", {className: "badge"}, state),
    ...details,
    createLine(node.address),
    createLine(readings.filter(Boolean).join(", ")),
    node.version && createLine(`Version ${node.version}`),
    createLine(describeLastContact(node)),
  );
}

function createDeviceCard(device, namedNodes) {
  const isRebuilding = device.state === "rebuilding";
  const lacksShards = isRebuilding && device.loaded_shards < device.total_shards;
  return createNodeCard(
    `Board ${device.id}`,
    device,
    namedNodes.has(`device-${device.id}`),
    device.latency_ms !== null && createLine(`${device.latency_ms.toFixed(1)} ms per round`),
    lacksShards && createElement("progress", {max: device.total_shards, value: device.loaded_shards}),
    lacksShards && createLine(`${device.loaded_shards} of ${device.total_shards} shards`),
    isRebuilding && createLine(`${device.missing_cache_blocks} cache blocks left`),
  );
}

function createCoordinatorCard(coordinator, namedNodes) {
  return createNodeCard(
    `Coordinator ${coordinator.id}${coordinator.is_leader ? " (leader)" : ""}`,
    coordinator,
    namedNodes.has(`coordinator-${coordinator.id}`),
    createLine(coordinator.reason ?? `Requests: ${coordinator.owned_requests}`),
  );
}

// The accusing coordinator has the file before the others have their copies.
async function downloadEvidence(status, exclusion) {
  const path = `/v1/evidence/${exclusion.evidence_file}`;
  const origin = status.coordinators[exclusion.coordinator].url;
  const response = await client.sendRequest(path).catch(() => client.sendRequest(path, {origin}));
  const href = URL.createObjectURL(await response.blob());
  createElement("a", {href, download: exclusion.evidence_file}).click();
  URL.revokeObjectURL(href);
}

function createExclusionCard(status, exclusion) {
  const errorLine = createElement("p", {className: "note error"});
  const onclick = () =>
    downloadEvidence(status, exclusion).catch((error) => {
      errorLine.textContent = `Cannot download the evidence: ${error.message}`;
    });
  const time = new Date(exclusion.created * 1000).toLocaleString();
  const advice = exclusion.is_on_probation ? "on probation; swap this board" : "swap this board";
  const outcome = exclusion.is_replaced ? "replaced or reinstated since" : advice;
  return createElement(
    "div",
    {className: "exclusion card stack"},
    createElement("h3", {}, `Board ${exclusion.device}: ${outcome}`),
    createElement("p", {className: "note"}, `${time}: ${exclusion.summary}`),
    !exclusion.is_replaced && createElement("code", {}, exclusion.replace_command),
    createElement("code", {}, `codedlm evidence verify ${exclusion.evidence_file} --model MODEL_DIRECTORY`),
    createElement("button", {onclick}, "Download evidence"),
    errorLine,
  );
}

function showRemediation({min_k: minK, device_margin: margin, spares, secured_spares: securedSpares, actions}) {
  getElement("reserve").textContent =
    `After a re-encoding to k = ${minK}, ${describeRoleMargin(margin, "board")}. ` +
    `Spares: ${spares}, secured: ${securedSpares}.`;
  const items = actions.map(({created, message}) =>
    createElement("li", {}, `${new Date(created * 1000).toLocaleString()}: the station ${message}.`),
  );
  getElement("actions").replaceChildren(...items.reverse());
}

function showStatus(status) {
  const {n, k, f} = status.code;
  const readyCount = status.devices.filter(({state}) => state === "ready").length;
  showSummary(
    status.health,
    HEADLINES[status.health],
    `${readyCount} of ${n} boards ready. ${describeMargin(status.margin)} ` +
      `Model ${status.model.name}, k = ${k}, f = ${f}.`,
  );
  getElement("reasons").replaceChildren(...createReasonItems(status.health_reasons));
  // During an upgrade, the page can fail over to a coordinator of version 0.4.0, which lacks this member.
  if (status.remediation) showRemediation(status.remediation);
  getElement("fleet-link").hidden = status.peers.length === 0;
  const namedNodes = new Set(status.health_reasons.map(({node}) => node));
  for (const [role, createCard] of [["devices", createDeviceCard], ["coordinators", createCoordinatorCard]]) {
    getElement(role).replaceChildren(...status[role].map((node) => createCard(node, namedNodes)));
  }

  // Replacing these cards on every refresh would clear a command that the user is copying.
  const exclusions = JSON.stringify(status.exclusions);
  if (exclusions === shownExclusions) return;
  shownExclusions = exclusions;
  const cards = status.exclusions.map((exclusion) => createExclusionCard(status, exclusion));
  if (cards.length === 0) cards.push(createElement("p", {className: "note"}, "None."));
  getElement("exclusions").replaceChildren(...cards.reverse());
}

function showHistory(history) {
  const tokenLabels = {generated_per_second: "Answer", prefilled_per_second: "Prompt"};
  getElement("throughput").replaceChildren(...createPlot(history, tokenLabels));
  getElement("queue").replaceChildren(...createPlot(history, {running: "Running", queued: "Queued"}));
}

// Shows the nodes that `change` returns, or its error, and then the new list of keys.
async function changeKeys(change) {
  try {
    getElement("key-result").replaceChildren(...(await change()));
    await refreshKeys();
  } catch (error) {
    getElement("key-result").append(createElement("p", {className: "note error"}, error.message));
    if (error.status === 409) await loadKeys();
  }
}

async function createKey(user) {
  const headers = {"X-Key-Nonce": drawIdentifier()};
  const {key} = await client.sendCommand("/v1/keys", {method: "POST", headers, body: {user}});
  return [`The key of ${user}, which is shown only once:`, createElement("code", {}, key)];
}

// `revision` is that of the list on the page, so a key that has replaced the listed one stays valid.
async function revokeKey(user, revision) {
  await client.sendCommand(`/v1/keys/${user}`, {method: "DELETE", revision});
  return [`Revoked the key of ${user}.`];
}

function createKeyRow({user, is_revoked: isRevoked}, revision) {
  const onclick = () => confirm(`Revoke the key of ${user}?`) && changeKeys(() => revokeKey(user, revision));
  const properties = {className: "quiet", disabled: isRevoked, onclick};
  const button = createElement("button", properties, isRevoked ? "Revoked" : "Revoke");
  return createElement("div", {className: "row"}, user, button);
}

async function refreshKeys() {
  const {data, revision} = await client.fetchJson("/v1/keys");
  getElement("keys").replaceChildren(...data.map((key) => createKeyRow(key, revision)));
  getElement("key-section").hidden = false;
}

// The section stays hidden from users other than the administrator, who get an ApiError.
async function loadKeys() {
  try {
    await refreshKeys();
  } catch (error) {
    if (!(error instanceof ApiError)) setTimeout(loadKeys, REFRESH_PERIOD_MS);
  }
}

getElement("key-form").onsubmit = (event) => {
  event.preventDefault();
  changeKeys(() => createKey(getElement("user").value.trim()));
};

loadKeys();
watchBoards(client);
watchQueue(client);
for (;;) {
  try {
    showStatus(await client.fetchStatus());
    showHistory(await client.fetchJson("/v1/status/history"));
  } catch (error) {
    showSummary("error", "No coordinator answers", `The values below are old (${error.message}).`);
  }
  await sleep(REFRESH_PERIOD_MS);
}
