// The administrator's section of the station page: approves pending boards, keeps spares and reinstates excluded boards.

import {ApiError, sleep} from "./client.js";
import {createElement, getElement} from "./page.js";

const REFRESH_PERIOD_MS = 2000;

const resultLine = createElement("p", {role: "status"});
const refreshErrorLine = createElement("p", {className: "note error", role: "alert"});
// The entry of the device that the administrator has selected in each form, by the pending board's id.
const selectedDevices = new Map();
const reasonInputs = new Map(); // By the pending board's id, so that a redrawn form keeps the text.
let latestRefreshId = 0;

// Shows the text that `change` returns, or its error.
async function changeBoards(client, change) {
  try {
    Object.assign(resultLine, {className: "note", textContent: await change()});
  } catch (error) {
    Object.assign(resultLine, {className: "note error", textContent: error.message});
  }
  await refreshBoards(client);
}

function postAdmission(client, path, body) {
  return changeBoards(client, async () => {
    const [{node, serial}] = (await client.sendCommand(path, {method: "POST", body})).admissions;
    return `${serial ? `Board ${serial}` : "The board"} is now ${node}.`;
  });
}

function changeSpare(client, {id, serial}, method) {
  return changeBoards(client, async () => {
    await client.sendCommand(`/v1/boards/${id}/spare`, {method});
    return `Board ${serial} is ${method === "POST" ? "now" : "no longer"} a spare.`;
  });
}

function createForm(title, buttonText, submit, ...children) {
  const button = createElement("button", {}, buttonText);
  const onsubmit = async (event) => {
    event.preventDefault();
    button.disabled = true;
    await submit();
    button.disabled = false;
  };
  const heading = createElement("h3", {}, title);
  return createElement("form", {className: "card stack", ariaLabel: title, onsubmit}, heading, ...children, button);
}

function createReasonInput() {
  const text = "Why is this board trusted again?";
  return createElement("input", {placeholder: text, ariaLabel: text, required: true});
}

function createApprovalForm(client, board, devices) {
  const options = devices.map(({id, state}) => new Option(`Replaces board ${id} (${state})`, id));
  const properties = {ariaLabel: "Slot", required: true};
  const slot = createElement("select", properties, new Option("Choose a slot", ""), ...options);
  const selected = selectedDevices.get(board.id);
  const isSelectionCurrent = selected && selected.generation === devices[selected.id]?.generation;
  slot.value = selected ? (isSelectionCurrent ? selected.id : "") : (board.default_device ?? "");
  slot.onchange = () => selectedDevices.set(board.id, devices[slot.value]);
  const reason = board.excluded_from_device === null ? null : (reasonInputs.get(board.id) ?? createReasonInput());
  reasonInputs.set(board.id, reason);
  const path = `/v1/boards/${board.id}/approve`;
  const createWarning = (text) => createElement("p", {className: "note error"}, text);
  const submit = async () => {
    const {id, state, generation} = devices[slot.value];
    const isServing = state !== "unavailable" && state !== "excluded";
    if (isServing && !confirm(`Board ${id} is ${state}. Revoke it, and give its slot to ${board.serial}?`)) return;
    const expected = {expected_generation: generation, expected_state: state};
    await postAdmission(client, path, {device: id, reason: reason?.value, ...expected});
  };
  return createForm(
    `Serial number ${board.serial}`,
    "Approve",
    submit,
    createElement("p", {className: "note"}, `Compare it with the label. ${board.address}, ${board.id}`),
    board.hasDuplicateSerial && createWarning("Another pending board claims this serial number."),
    reason && createWarning(`This board was excluded from slot ${board.excluded_from_device}.`),
    slot,
    reason,
  );
}

function createSpareButton(client, board) {
  const onclick = () => changeSpare(client, board, "POST");
  const ariaLabel = `Keep as a spare: ${board.serial}`;
  return createElement("button", {className: "quiet", ariaLabel, onclick}, "Keep as a spare");
}

function createSpareForm(client, spare) {
  const role = spare.coordinators.length > 0 ? "a device or a coordinator" : "a device";
  const text = spare.is_connected ? `It can replace ${role}.` : "It is not connected.";
  const note = createElement("p", {className: spare.is_connected ? "note" : "note error"}, text);
  return createForm(`Spare ${spare.serial}`, "Withdraw", () => changeSpare(client, spare, "DELETE"), note);
}

function createReinstatementForm(client, {id, serial}) {
  const reason = createReasonInput();
  const submit = () => postAdmission(client, `/v1/devices/${id}/reinstate`, {reason: reason.value});
  return createForm(`Board ${id}${serial ? `, serial number ${serial}` : ""}`, "Reinstate", submit, reason);
}

// The children of the section, by the data that they show. An unchanged form keeps its input and focus.
let shownElements = new Map();

function showBoards(client, {nodes, pending, spares = []}) {
  const elements = new Map();
  const addElement = (data, create) => {
    const key = JSON.stringify(data);
    elements.set(key, shownElements.get(key) ?? create());
  };
  const addHeading = (text) => addElement(text, () => createElement("h2", {}, text));
  const devices = nodes.filter(({role}) => role === "device");
  for (const board of pending.filter(({id}) => !spares.some((spare) => spare.id === id))) {
    addHeading("Pending boards");
    board.hasDuplicateSerial = pending.filter(({serial}) => serial === board.serial).length > 1;
    addElement([board, devices], () => createApprovalForm(client, board, devices));
    if (board.excluded_from_device === null) addElement(board.id, () => createSpareButton(client, board));
  }
  for (const spare of spares) {
    addHeading("Spares");
    addElement(spare, () => createSpareForm(client, spare));
  }
  for (const device of devices.filter(({state}) => state === "excluded" || state === "probation")) {
    addHeading("Excluded boards");
    addElement(device, () => createReinstatementForm(client, device));
  }
  if ([...elements.keys()].join() === [...shownElements.keys()].join()) return;
  shownElements = elements;
  getElement("admission").replaceChildren(...elements.values(), resultLine, refreshErrorLine);
  getElement("admission").hidden = false;
}

// Returns false for users other than the administrator, who get status 403. The section stays hidden from them.
async function refreshBoards(client) {
  const refreshId = ++latestRefreshId;
  try {
    const boards = await client.fetchJson("/v1/boards");
    if (refreshId !== latestRefreshId) return true;
    refreshErrorLine.textContent = "";
    showBoards(client, boards);
  } catch (error) {
    if (error instanceof ApiError && error.status === 403) return false;
    if (shownElements.size > 0) refreshErrorLine.textContent = `This list may be outdated: ${error.message}`;
  }
  return true;
}

export async function watchBoards(client) {
  while (await refreshBoards(client)) await sleep(REFRESH_PERIOD_MS);
}
