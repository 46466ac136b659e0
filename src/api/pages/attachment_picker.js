// The files that the user has chosen for the next question.

import {ApiError} from "./client.js";
import {formatAttachment, listAttachments} from "./conversation.js";
import {FileError} from "./file_error.js";
import {readFile} from "./file_reader.js";
import {createElement, getElement} from "./page.js";
import {translate} from "./translator.js";
import {createButton, describeAttachment} from "./turn_view.js";

// A chat's attachments are never dropped, so they leave this part of the context to its turns.
const RESERVED_CONTEXT_FRACTION = 0.25;

export class AttachmentPicker {
  #client;
  #getConversation;
  #entries = []; // Each has a `name` and, once the file is read, an `attachment` or an `error`.
  #contextLength;
  #isSubmissionRefused = false;

  constructor(client, getConversation) {
    this.#client = client;
    this.#getConversation = getConversation;
    const input = getElement("files");
    getElement("attach").onclick = () => input.click();
    input.onchange = () => {
      for (const file of input.files) this.#addFile(file);
      input.value = "";
    };
  }

  // Returns null, and says why, unless every file is ready. The model would otherwise invent its content.
  getAttachments() {
    this.#isSubmissionRefused = this.#listErrors().some(Boolean) || this.#entries.some(({attachment}) => !attachment);
    this.renderFiles();
    return this.#isSubmissionRefused ? null : this.#entries.map(({attachment}) => attachment);
  }

  clearFiles() {
    this.#entries = [];
    this.renderFiles();
  }

  renderFiles() {
    const errors = this.#listErrors();
    getElement("attachments").replaceChildren(...this.#entries.map((entry, index) => this.#createItem(entry, errors[index])));
  }

  // Returns each entry's error, if any, for the shown conversation.
  #listErrors() {
    let freeCount = Math.floor(this.#contextLength * (1 - RESERVED_CONTEXT_FRACTION));
    for (const {tokenCount} of listAttachments(this.#getConversation())) freeCount -= tokenCount;
    return this.#entries.map(({attachment, error}) => {
      if (!attachment) return error;
      const {tokenCount} = attachment;
      if (tokenCount <= freeCount) return void (freeCount -= tokenCount);
      return translate`The file has ${tokenCount} tokens, and this chat has room for ${Math.max(freeCount, 0)}. Attach a part of it, or start a new chat.`;
    });
  }

  #createItem(entry, error) {
    const {name, attachment} = entry;
    const readingText = translate`Reading ${name}`;
    const description = error ? `${name}: ${error}` : attachment ? describeAttachment(attachment) : readingText;
    const advice = error
      ? translate`Remove this file to send the question.`
      : !attachment && translate`Wait for this file, or remove it, before you send the question.`;
    const removeEntry = () => {
      this.#entries = this.#entries.filter((other) => other !== entry);
      this.renderFiles();
    };
    return createElement(
      "li",
      {},
      createElement(
        "span",
        {className: error ? "note error" : "note", dir: "auto"},
        description,
        this.#isSubmissionRefused && advice && createElement("div", {}, advice),
      ),
      createButton(translate`Remove`, removeEntry),
    );
  }

  #listPeerOrigins() {
    return this.#client.peers.flatMap(({urls}) => urls);
  }

  // Falls back to the peer stations, as the question will.
  async #fetchJson(path, options) {
    try {
      return await this.#client.fetchJson(path, options);
    } catch (error) {
      for (const origin of error instanceof ApiError ? [] : this.#listPeerOrigins()) {
        const body = await this.#client.fetchJson(path, {...options, origin}).catch(() => null);
        if (body) return body;
      }
      throw error;
    }
  }

  async #addFile(file) {
    const entry = {name: file.name};
    this.#entries.push(entry);
    this.#isSubmissionRefused = false;
    this.renderFiles();
    try {
      const origins = new Set([this.#client.origin, ...this.#client.origins, ...this.#listPeerOrigins()]);
      const attachment = {name: file.name, ...(await readFile(file, origins))};
      const body = {content: formatAttachment(attachment)};
      const {tokens} = await this.#fetchJson("/tokenize", {method: "POST", body});
      this.#contextLength = (await this.#fetchJson("/v1/models")).data[0].context_length;
      entry.attachment = {...attachment, tokenCount: tokens.length};
    } catch (error) {
      entry.error = error instanceof FileError ? error.message : translate`The file could not be attached (${error.message}). Try again.`;
    }
    this.renderFiles();
  }
}
