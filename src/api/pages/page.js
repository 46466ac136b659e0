// What all pages share: element construction and signing in.

import {StationClient, tryStoreItem} from "./client.js";
import {deleteOrphanedReceipts, hasStoredConversations} from "./conversation_store.js";
import {translate} from "./translator.js";

const API_KEY_ITEM = "codedlm.api-key";
const REJECTED_KEY_ITEM = "codedlm.rejected-api-key";
const SIGN_IN_ERROR_ITEM = "codedlm.sign-in-error";

// String children become text nodes, so they are never parsed as markup. Skips falsy children.
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter(Boolean));
  return element;
}

export function getElement(id) {
  return document.getElementById(id);
}

async function clearStorage() {
  localStorage.clear();
  await deleteOrphanedReceipts();
}

// Also deletes the conversations, which the next user of this browser must not see.
async function signOut() {
  if (hasStoredConversations() && !confirm(translate`Sign out, and delete all chats from this browser?`)) return;
  await clearStorage();
  location.reload();
}

function forgetRejectedKey(apiKey, message) {
  if (apiKey === localStorage.getItem(API_KEY_ITEM)) {
    localStorage.removeItem(API_KEY_ITEM);
    tryStoreItem(REJECTED_KEY_ITEM, apiKey);
  }
  sessionStorage.setItem(SIGN_IN_ERROR_ITEM, message);
  location.reload();
}

function promptForKey() {
  const input = createElement("input", {
    type: "password",
    ariaLabel: translate`API key`,
    placeholder: translate`API key`,
    pattern: " *[!-~]+ *",
    required: true,
  });
  const form = createElement(
    "form",
    {className: "sign-in card stack"},
    createElement("h1", {}, translate`Sign in`),
    createElement("p", {className: "note"}, translate`Enter the API key from the station's operator.`),
    input,
    createElement("p", {className: "note error"}, sessionStorage.getItem(SIGN_IN_ERROR_ITEM)),
    createElement("button", {}, translate`Sign in`),
  );
  sessionStorage.removeItem(SIGN_IN_ERROR_ITEM);
  document.body.append(form);
  input.focus();
  return new Promise((resolve) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      form.remove();
      resolve(input.value.trim());
    };
  });
}

// Resolves to whether the user wants the chats of the previous key deleted.
function promptForDeletion() {
  const keepButton = createElement("button", {}, translate`Keep the chats`);
  const deleteButton = createElement("button", {type: "button", className: "quiet"}, translate`Delete the chats`);
  const form = createElement(
    "form",
    {className: "sign-in card stack"},
    createElement("h1", {}, translate`Keep your chats?`),
    createElement(
      "p",
      {className: "note"},
      translate`This browser has chats from another key. Keep them if this is your new key. Delete them if they are someone else's.`,
    ),
    keepButton,
    deleteButton,
  );
  document.body.append(form);
  keepButton.focus();
  return new Promise((resolve) => {
    form.onsubmit = deleteButton.onclick = (event) => {
      event.preventDefault();
      form.remove();
      resolve(event.type === "click");
    };
  });
}

// Takes the key from a "#key=..." link, from storage or from the user, and then shows the page.
export async function signIn() {
  // It needs HTTPS with a trusted certificate, or loopback. The page also works without it.
  navigator.serviceWorker?.register("/service_worker.js").catch(console.warn);
  addEventListener("hashchange", () => location.reload()); // A link was opened in this tab.
  deleteOrphanedReceipts(); // A tab may have saved one while another deleted its chat.
  const linkedKey = new URLSearchParams(location.hash.slice(1)).get("key");
  if (linkedKey) history.replaceState(null, "", location.pathname);
  const storedKey = sessionStorage.getItem(SIGN_IN_ERROR_ITEM) ? null : localStorage.getItem(API_KEY_ITEM);
  const apiKey = linkedKey || storedKey || (await promptForKey());
  const client = new StationClient(apiKey, (message) => forgetRejectedKey(apiKey, message));
  const previousKey = localStorage.getItem(API_KEY_ITEM) ?? localStorage.getItem(REJECTED_KEY_ITEM);
  if (apiKey !== previousKey) client.forgetPeers();
  // A mistyped key must neither replace the previous one nor put its conversations at risk.
  if (apiKey !== previousKey && (previousKey || hasStoredConversations())) {
    const error = await client.fetchStatus().then(() => null, (reason) => reason);
    if (error?.status === 401) await new Promise(() => {}); // The page is reloading.
    if (hasStoredConversations() && (await promptForDeletion())) await clearStorage();
  }
  localStorage.removeItem(REJECTED_KEY_ITEM);
  // With a full storage, the next load asks for the key again.
  if (!tryStoreItem(API_KEY_ITEM, apiKey)) localStorage.removeItem(API_KEY_ITEM);
  Object.assign(getElement("sign-out"), {hidden: false, onclick: signOut});
  addEventListener("storage", ({key}) => (key === null || key === API_KEY_ITEM) && location.reload());
  document.querySelector("main").hidden = false;
  return client;
}
