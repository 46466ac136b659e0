import {readAnswer} from "./answer.js";
import {AttachmentPicker} from "./attachment_picker.js";
import {followAudits} from "./audit.js";
import {PEER_UPDATE_PERIOD_MS, sleep, tryStoreItem} from "./client.js";
import {addTurn, continueLastTurn, createConversation, getOpenTurn, retryLastTurn} from "./conversation.js";
import {exportConversation} from "./conversation_export.js";
import {ConversationStore} from "./conversation_store.js";
import {createElement, getElement, signIn} from "./page.js";
import {deleteReceipts} from "./receipt_store.js";
import {translate, translateDocument} from "./translator.js";
import {TurnView, createButton} from "./turn_view.js";

const SHOWN_ID_ITEM = "codedlm.shown-conversation";
// While it exists, a page that loads during an outage searches the library of a peer station.
const HAS_LIBRARY_ITEM = "codedlm.has-library";
const SCROLL_MARGIN_PX = 8;
const MAX_TITLE_LENGTH = 80;
const LIBRARY_UPDATE_PERIOD_MS = 60_000;

translateDocument();
const client = await signIn();
const store = new ConversationStore(handleReplacedConversation);
const picker = new AttachmentPicker(client, () => shownConversation);
const pane = getElement("history");
let shownConversation;
let turnViews = [];
let isFollowingAnswer = true;
let lastScrollTop = 0;
let isTurnRefused = false;
let hasLibrary = localStorage.getItem(HAS_LIBRARY_ITEM) !== null;

const TURN_ACTIONS = {
  onContinue: () => startAnswer(continueLastTurn),
  onRetry: () =>
    startAnswer((conversation) => {
      deleteReceipts(conversation.turns.at(-1).requests);
      retryLastTurn(conversation, isLibraryUsed());
    }),
  onEdit: () => {
    const input = getElement("question");
    input.value = [shownConversation.turns.at(-1).question, input.value].filter(Boolean).join("\n");
    input.focus();
  },
};

function isLibraryUsed() {
  return hasLibrary && getElement("uses-library").checked;
}

// Keeps the known state if no coordinator answers.
async function updateLibraryOption() {
  const summary = await client.fetchJson("/v1/library").catch(() => null);
  if (summary) hasLibrary = summary.document_count > 0;
  hasLibrary ? tryStoreItem(HAS_LIBRARY_ITEM, "") : localStorage.removeItem(HAS_LIBRARY_ITEM);
  getElement("library-option").hidden = !hasLibrary;
}

function scrollToAnswer() {
  if (!isFollowingAnswer) return;
  pane.scrollTop = pane.scrollHeight;
  lastScrollTop = pane.scrollTop;
}

// Only the user scrolls upwards, so growing content never ends the following.
function updateFollowing() {
  const isAtEnd = pane.scrollHeight - pane.scrollTop - pane.clientHeight < SCROLL_MARGIN_PX;
  if (isAtEnd || pane.scrollTop < lastScrollTop) isFollowingAnswer = isAtEnd;
  lastScrollTop = pane.scrollTop;
}

function renderConversation() {
  const {turns} = shownConversation;
  // Only the last turn changes, and a retry replaces it.
  if (turnViews.at(-1)?.turn !== turns[turnViews.length - 1]) turnViews.pop().element.remove();
  for (let index = Math.max(turnViews.length - 1, 0); index < turns.length; ++index) {
    if (index === turnViews.length) {
      turnViews.push(new TurnView(turns[index], TURN_ACTIONS));
      getElement("turns").append(turnViews[index].element);
    }
    turnViews[index].renderTurn(index === turns.length - 1);
  }
  const openTurn = getOpenTurn(shownConversation);
  getElement("welcome").hidden = turns.length > 0;
  getElement("send").hidden = Boolean(openTurn);
  getElement("stop").hidden = !openTurn;
  getElement("stop").disabled = Boolean(openTurn?.isStopRequested);
  getElement("new-chat").disabled = turns.length === 0;
  getElement("export").disabled = turns.length === 0;
  getElement("storage-warning").hidden = !isTurnRefused && !store.hasUnsavedChanges;
}

function showConversation(conversation = createConversation()) {
  shownConversation = conversation;
  sessionStorage.setItem(SHOWN_ID_ITEM, conversation.id);
  picker.renderFiles();
  turnViews = [];
  getElement("turns").replaceChildren();
  renderConversation();
  isFollowingAnswer = true;
  scrollToAnswer();
}

function readAudits(conversation) {
  const isCurrent = () => store.findConversation(conversation.id) === conversation;
  followAudits(client, conversation, isCurrent, (isCorrected) => {
    isCorrected ? store.saveCorrection(conversation) : store.saveProgress(conversation);
    if (conversation === shownConversation) turnViews.forEach((view) => view.renderTurn(view === turnViews.at(-1)));
  });
}

// An answer and its audit are read to their end even while another conversation is shown.
async function readOpenTurn(conversation) {
  readAudits(conversation);
  if (!getOpenTurn(conversation)) return;
  await readAnswer(client, conversation, () => {
    store.saveProgress(conversation);
    if (conversation === shownConversation) renderConversation();
  });
  readAudits(conversation);
}

function handleReplacedConversation(id) {
  const conversation = store.findConversation(id);
  if (conversation) readOpenTurn(conversation);
  if (id === shownConversation.id) showConversation(conversation);
  renderConversationList();
}

// `openTurn` gives the shown conversation an open turn. A turn that could not be saved is not started.
function startAnswer(openTurn, input = "") {
  isTurnRefused = !store.hasCapacityForTurn(input);
  if (isTurnRefused) return renderConversation();
  openTurn(shownConversation);
  store.saveRevision(shownConversation);
  renderConversation();
  isFollowingAnswer = true;
  scrollToAnswer();
  readOpenTurn(shownConversation);
}

function submitQuestion(event) {
  event.preventDefault();
  const input = getElement("question");
  if (getOpenTurn(shownConversation) || !input.value.trim()) return;
  const attachments = picker.getAttachments();
  if (!attachments) return;
  const sources = {attachments, usesLibrary: isLibraryUsed()};
  startAnswer((conversation) => addTurn(conversation, input.value, sources), [input.value, attachments]);
  if (isTurnRefused) return;
  input.value = "";
  picker.clearFiles();
}

function getTitle({turns}) {
  return turns[0].question.trim().slice(0, MAX_TITLE_LENGTH);
}

function deleteConversation(conversation) {
  if (!confirm(translate`Delete the chat "${getTitle(conversation)}"?`)) return;
  conversation.turns.at(-1).isStopRequested = true;
  store.deleteConversation(conversation);
  isTurnRefused = false;
  conversation === shownConversation ? showConversation() : renderConversation();
  renderConversationList();
}

function createConversationItem(conversation) {
  const titleButton = createButton(getTitle(conversation), () => {
    getElement("chats").close();
    showConversation(conversation);
  });
  Object.assign(titleButton, {className: "quiet title", dir: "auto", ariaCurrent: conversation === shownConversation});
  const date = new Date(conversation.revision).toLocaleDateString([], {month: "short", day: "numeric"});
  return createElement(
    "li",
    {className: "row"},
    titleButton,
    createElement("span", {className: "note"}, date),
    createButton(translate`Delete`, () => deleteConversation(conversation)),
  );
}

function renderConversationList() {
  const items = store.listConversations().map(createConversationItem);
  getElement("chat-list").replaceChildren(...items);
  getElement("no-chats").hidden = items.length > 0;
}

async function discoverStation() {
  for (;;) {
    try {
      const {model, notice} = await client.fetchStatus();
      await Promise.all([client.updatePeers(), updateLibraryOption()]);
      getElement("model").textContent = translate`Model: ${model.name}`;
      getElement("notice").textContent = notice;
      setInterval(updateLibraryOption, LIBRARY_UPDATE_PERIOD_MS);
      return;
    } catch (error) {
      getElement("model").textContent = translate`The station is unreachable (${error.message})`;
      await sleep(1000);
    }
  }
}

getElement("composer").onsubmit = submitQuestion;
getElement("question").onkeydown = (event) => {
  // A touch keyboard has no Shift+Enter, so there Enter starts a new line.
  const sends = event.key === "Enter" && !event.shiftKey && !event.isComposing;
  if (sends && matchMedia("(pointer: fine)").matches) submitQuestion(event);
};
getElement("stop").onclick = () => {
  getOpenTurn(shownConversation).isStopRequested = true;
  store.saveProgress(shownConversation);
  renderConversation();
};
getElement("new-chat").onclick = () => showConversation();
getElement("export").onclick = () => exportConversation(client, shownConversation);
getElement("open-chats").onclick = () => {
  renderConversationList();
  getElement("chats").showModal();
};
getElement("close-chats").onclick = () => getElement("chats").close();
addEventListener("beforeunload", (event) => store.hasUnsavedChanges && event.preventDefault());
pane.onscroll = updateFollowing;
// Opening a question or the reasoning must not scroll it out of view.
pane.onclick = ({target}) => {
  if (target.matches(".question button, summary") && !target.closest(".turn[aria-busy=true] .reasoning")) {
    isFollowingAnswer = false;
  }
};
const resizeObserver = new ResizeObserver(scrollToAnswer);
resizeObserver.observe(pane);
resizeObserver.observe(getElement("turns"));

getElement("library-option").hidden = !hasLibrary;
discoverStation();
setInterval(() => client.updatePeers(), PEER_UPDATE_PERIOD_MS);
const shownId = sessionStorage.getItem(SHOWN_ID_ITEM);
showConversation(store.findConversation(shownId) ?? store.listConversations()[0]);
store.listConversations().forEach(readOpenTurn);
