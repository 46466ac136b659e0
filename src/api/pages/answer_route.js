// The order in which one answer tries coordinators: those of its own station and, once that is dark,
// all of one peer station, then one of its own again, then those of the next peer.

import {ApiError, REQUEST_TIMEOUT_MS} from "./client.js";

// A station whose coordinators all fail for this long is dark. An election is shorter.
const DARK_TIMEOUT_MS = 2000;

function shuffle(items) {
  return items.map((item) => [Math.random(), item]).sort(([left], [right]) => left - right).map(([, item]) => item);
}

export class AnswerRoute {
  #client;
  #peerOrigins = []; // Of the current peer, less those that have failed. Empty at the own station.
  #triedPeerNames = new Set();
  #peer;
  #failureCount = 0;
  #firstFailureTime;
  #hasLeftHome = false;

  // Starts at the peer station that has `peerOrigin`, if there is one.
  constructor(client, peerOrigin) {
    this.#client = client;
    const peer = client.peers.find(({urls}) => urls.includes(peerOrigin));
    if (peer) this.#selectPeer(peer);
  }

  get isAtPeer() {
    return this.#peerOrigins.length > 0;
  }

  get origin() {
    return this.#peerOrigins[0] ?? this.#client.origin;
  }

  // The current coordinator serves the answer, so the others of its station are next.
  recordSuccess() {
    this.#failureCount = 0;
    this.#hasLeftHome = this.isAtPeer;
    if (this.isAtPeer) this.#peerOrigins = [...new Set([this.origin, ...this.#peer.urls])];
  }

  selectNextCoordinator(failedOrigin, error) {
    if (this.isAtPeer) return void this.#peerOrigins.shift();
    this.#client.selectNextCoordinator(failedOrigin);
    if (error.status === 429) return this.recordSuccess();
    if (++this.#failureCount === 1) this.#firstFailureTime = performance.now();
    const isDark =
      this.#failureCount >= this.#client.originCount && performance.now() - this.#firstFailureTime >= DARK_TIMEOUT_MS;
    if (isDark || this.#hasLeftHome) this.#selectNextPeer();
  }

  // Another station may know the key or the request, so only a peer's status 400 is an ApiError.
  async sendRequest(path, options) {
    const isAtPeer = this.isAtPeer;
    try {
      return await this.#client.sendRequest(path, {...options, origin: this.origin});
    } catch (error) {
      if (!isAtPeer || !(error instanceof ApiError) || error.status === 400) throw error;
      throw Object.assign(new Error(error.message), {status: error.status});
    }
  }

  async fetchJson(path, options) {
    return (await this.sendRequest(path, {...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)})).json();
  }

  // The choice is random, so that the users of one station spread out.
  #selectNextPeer() {
    const {peers} = this.#client;
    if (peers.every(({name}) => this.#triedPeerNames.has(name))) this.#triedPeerNames.clear();
    const candidates = shuffle(peers.filter(({name}) => !this.#triedPeerNames.has(name)));
    const peer = candidates.find(({is_ready}) => is_ready) ?? candidates[0];
    if (peer) this.#selectPeer(peer);
  }

  #selectPeer(peer) {
    this.#peer = peer;
    this.#peerOrigins = shuffle(peer.urls);
    this.#triedPeerNames.add(peer.name);
    this.#hasLeftHome = true;
  }
}
