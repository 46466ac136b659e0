// Keeps each conversation in one item of localStorage, which all tabs of a browser share.

import {tryStoreItem} from "./client.js";
import {compareProgress, createRequest, getOpenTurn} from "./conversation.js";
import {deleteOtherReceipts, deleteReceipts} from "./receipt_store.js";

const ITEM_PREFIX = "codedlm.conversation.v2.";
const VERSION_1_ITEM = "codedlm.turns.v1";
const CAPACITY_PROBE_ITEM = "codedlm.capacity-probe";
// 64 characters for each of the 1,024 tokens of a request.
const RESERVED_ANSWER_LENGTH = 65536;

function convertVersion1Turn({idempotencyKey, requestId, tokenCount, ...turn}) {
  const sampling = {temperature: 0.7, top_p: 0.95, max_tokens: 1024};
  const request = {...createRequest(idempotencyKey, 0), sampling, id: requestId, tokenCount};
  return {...turn, reasoning: "", requests: [request]};
}

function readItem(key) {
  return JSON.parse(localStorage.getItem(key));
}

// While both copies are open, each tab reads its own stream.
function isSuperseded(copy, otherCopy) {
  const areBothOpen = copy.revision === otherCopy.revision && getOpenTurn(copy) && getOpenTurn(otherCopy);
  return !areBothOpen && compareProgress(otherCopy, copy) > 0;
}

export function hasStoredConversations() {
  return Object.keys(localStorage).some((key) => key.startsWith(ITEM_PREFIX) || key === VERSION_1_ITEM);
}

function listStoredKeys() {
  return Object.keys(localStorage).filter((key) => key.startsWith(ITEM_PREFIX));
}

// A receipt has its whole prompt and answer, so none may outlive its chat.
export function deleteOrphanedReceipts() {
  const listRequestIds = (key) => readItem(key).turns.flatMap(({requests}) => requests.map(({id}) => id));
  return deleteOtherReceipts(() => listStoredKeys().flatMap(listRequestIds));
}

// A tab's view of localStorage lags while the tab is blocked, and no lock is available without HTTPS, so a
// tab can overwrite a later copy or restore a deleted one. The storage events, which every tab gets in
// order, undo that.
export class ConversationStore {
  #conversations = new Map();
  #unsavedIds = new Set();
  #writtenTexts = new Map(); // What this tab has last written, by item.
  #onReplaced;

  // `onReplaced` gets the id of a conversation that another tab has changed or deleted.
  constructor(onReplaced) {
    this.#onReplaced = onReplaced;
    for (const key of listStoredKeys()) this.#conversations.set(key.slice(ITEM_PREFIX.length), readItem(key));
    this.#migrateVersion1();
    addEventListener("storage", ({key, newValue}) => {
      if (key === null) this.#removeOwnItems([...this.#writtenTexts.keys()]);
      if (!key?.startsWith(ITEM_PREFIX)) return;
      if (newValue === null) this.#removeOwnItems([key]);
      this.#restoreFurthestCopy(key.slice(ITEM_PREFIX.length), JSON.parse(newValue));
      this.#loadConversation(key.slice(ITEM_PREFIX.length));
    });
    // A page in the browser's back-forward cache gets no storage events.
    addEventListener("pageshow", () => {
      for (const id of [...this.#conversations.keys()]) {
        if (!this.#unsavedIds.has(id)) this.#loadConversation(id);
      }
    });
  }

  get hasUnsavedChanges() {
    return this.#unsavedIds.size > 0;
  }

  // Whether the storage can hold `input`, its answer, and all changes that are not saved yet.
  hasCapacityForTurn(input) {
    this.#writeUnsavedConversations();
    if (this.hasUnsavedChanges) return false;
    const hasCapacity = tryStoreItem(CAPACITY_PROBE_ITEM, JSON.stringify(input) + "\u0100".repeat(RESERVED_ANSWER_LENGTH));
    localStorage.removeItem(CAPACITY_PROBE_ITEM);
    return hasCapacity;
  }

  findConversation(id) {
    return this.#conversations.get(id);
  }

  // The most recently used one is first.
  listConversations() {
    return [...this.#conversations.values()].sort((left, right) => right.revision - left.revision);
  }

  // Saves an action of the user.
  saveRevision(conversation) {
    conversation.revision = Math.max(Date.now(), conversation.revision + 1);
    this.#conversations.set(conversation.id, conversation);
    this.#writeConversation(conversation);
  }

  // Saves a corrected answer. It yields to any later action of the user in another tab.
  saveCorrection(conversation) {
    ++conversation.revision;
    this.saveProgress(conversation);
  }

  // Saves an answer's progress, unless a tab has deleted the conversation or saved more of it.
  saveProgress(conversation) {
    const stored = readItem(ITEM_PREFIX + conversation.id);
    if (!stored || conversation !== this.#conversations.get(conversation.id)) return;
    const isStale = compareProgress(stored, conversation) > 0;
    isStale ? this.#loadConversation(conversation.id) : this.#writeConversation(conversation);
  }

  deleteConversation({id, turns}) {
    deleteReceipts(turns.flatMap(({requests}) => requests));
    localStorage.removeItem(ITEM_PREFIX + id);
    this.#conversations.delete(id);
    this.#unsavedIds.delete(id);
    this.#writeUnsavedConversations();
  }

  #writeUnsavedConversations() {
    for (const conversation of this.#conversations.values()) {
      if (this.#unsavedIds.has(conversation.id)) this.#writeConversation(conversation);
    }
  }

  // Another tab has deleted `keys`, possibly before this tab wrote them.
  #removeOwnItems(keys) {
    for (const key of keys) {
      if (localStorage.getItem(key) === this.#writtenTexts.get(key)) localStorage.removeItem(key);
      this.#writtenTexts.delete(key);
    }
  }

  // `reported` is what another tab has written, or null.
  #restoreFurthestCopy(id, reported) {
    const stored = readItem(ITEM_PREFIX + id);
    if (!stored || !reported) return;
    const [furthest] = [reported, this.#conversations.get(id) ?? reported].sort(compareProgress).reverse();
    if (isSuperseded(stored, furthest)) this.#writeConversation(furthest);
  }

  // Takes the stored copy if it is further.
  #loadConversation(id) {
    const stored = readItem(ITEM_PREFIX + id);
    const loaded = this.#conversations.get(id);
    if (stored && loaded && !isSuperseded(loaded, stored)) return;
    stored ? this.#conversations.set(id, stored) : this.#conversations.delete(id);
    this.#onReplaced(id);
  }

  #writeConversation(conversation) {
    const [key, text] = [ITEM_PREFIX + conversation.id, JSON.stringify(conversation)];
    const isSaved = tryStoreItem(key, text);
    if (isSaved) this.#writtenTexts.set(key, text);
    isSaved ? this.#unsavedIds.delete(conversation.id) : this.#unsavedIds.add(conversation.id);
  }

  // Version 1 held the turns of a single conversation. Its item stays until the new one is written.
  #migrateVersion1() {
    const turns = readItem(VERSION_1_ITEM);
    if (!turns?.length) return;
    const id = turns.at(-1).idempotencyKey;
    if (!this.#conversations.has(id)) this.saveRevision({id, revision: 0, turns: turns.map(convertVersion1Turn)});
    if (!this.hasUnsavedChanges) localStorage.removeItem(VERSION_1_ITEM);
  }
}
