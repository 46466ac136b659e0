// Calls to the station's API, which move to the next coordinator after a failure.

export const REQUEST_TIMEOUT_MS = 5000;
// The coordinators' origins, starting with the one that answered last.
const ORIGINS_ITEM = "codedlm.coordinators";
// The peer stations that accept member keys, as the station last listed them.
const PEERS_ITEM = "codedlm.peers";
const READ_ONLY_PEERS_ITEM = "codedlm.readOnlyPeers";
export const PEER_UPDATE_PERIOD_MS = 10_000;
// An update that gets no answer takes one timeout for each coordinator.
const MAX_PEER_LIST_AGE_MS = 30_000;
const MEMBER_KEY_PREFIX = "cdlm-coop1-";

function isPlainLoopback({protocol, hostname}) {
  return protocol === "http:" && /^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname);
}

// Only HTTPS authenticates another machine.
function isAuthenticated(url) {
  return url.startsWith("https:") || (isPlainLoopback(location) && isPlainLoopback(new URL(url)));
}

// Returns those of `listedPeers` that accept the key, and stores in `item` those that accept member keys.
function storePeers(item, listedPeers) {
  const peers = listedPeers
    .map((peer) => ({...peer, urls: peer.urls.filter(isAuthenticated)}))
    .filter(({urls}) => urls.length > 0);
  const memberPeers = peers.filter(({accepts_member_keys}) => accepts_member_keys);
  localStorage.removeItem(item);
  if (memberPeers.length > 0) tryStoreItem(item, JSON.stringify(memberPeers));
  return peers.filter(({accepts_key}) => accepts_key);
}

// An error response that another attempt or coordinator would repeat.
export class ApiError extends Error {
  constructor(status, message, code) {
    super(message);
    this.status = status;
    this.code = code;
  }
}

// The station does not list the peer that a request was for, so nothing was sent.
export class UnlistedPeerError extends Error {}

export class StationClient {
  #apiKey;
  #onUnauthorized;
  #origins = [...new Set([...(localStorage.getItem(ORIGINS_ITEM)?.split(" ") ?? []), location.origin])];
  #originIndex = 0;
  #peerUpdate; // While one is running.
  #peerUpdateTime = 0; // Of the end of the last one, also if it failed.
  peers = []; // The other stations that accept the key.
  #readOnlyPeers = []; // These get no prompt, and only the calls of fetchBody for an existing request.

  constructor(apiKey, onUnauthorized) {
    this.#apiKey = apiKey;
    this.#onUnauthorized = onUnauthorized;
    if (!apiKey.startsWith(MEMBER_KEY_PREFIX)) return;
    this.peers = JSON.parse(localStorage.getItem(PEERS_ITEM)) ?? [];
    this.#readOnlyPeers = JSON.parse(localStorage.getItem(READ_ONLY_PEERS_ITEM)) ?? [];
  }

  get originCount() {
    return this.#origins.length;
  }

  get origins() {
    return this.#origins;
  }

  get origin() {
    return this.#origins[this.#originIndex];
  }

  // Does nothing if a concurrent call has already moved on from `failedOrigin`.
  selectNextCoordinator(failedOrigin) {
    if (failedOrigin !== this.origin) return;
    this.#originIndex = (this.#originIndex + 1) % this.#origins.length;
  }

  // Returns a successful response. Any error other than ApiError is worth retrying.
  async sendRequest(path, {method = "GET", headers, body, signal, origin = this.origin, isRecordCall = false} = {}) {
    if (!this.#origins.includes(origin)) await this.#checkPeer(origin, isRecordCall);
    const response = await fetch(origin + path, {
      method,
      headers: {
        "Authorization": `Bearer ${this.#apiKey}`,
        "X-Client-Time": Math.floor(Date.now() / 1000),
        ...headers,
      },
      body: body && JSON.stringify(body),
      signal,
    });
    if (response.ok) return response;
    const {message, code} = (await response.json()).error;
    if (response.status === 401 && this.#origins.includes(origin)) this.#onUnauthorized(message);
    const isTransient = response.status === 429 || response.status === 503;
    if (isTransient) throw Object.assign(new Error(message), {status: response.status});
    throw new ApiError(response.status, message, code);
  }

  // A stored request names its peer, which may have been removed since.
  async #checkPeer(origin, isRecordCall) {
    if (Math.abs(Date.now() - this.#peerUpdateTime) > MAX_PEER_LIST_AGE_MS) await this.updatePeers();
    if (!this.#findPeer(origin, isRecordCall)) throw new UnlistedPeerError(`${origin} is not a peer station`);
  }

  #findPeer(origin, isRecordCall) {
    return [...this.peers, ...(isRecordCall ? this.#readOnlyPeers : [])].find(({urls}) => urls.includes(origin));
  }

  fetchJson(path, options) {
    return this.fetchBody(path, (response) => response.json(), options);
  }

  // Tries each coordinator once: those of the peer station that has `peerOrigin`, or else the own station's.
  async fetchBody(path, readBody, {origin: peerOrigin, timeoutMs = REQUEST_TIMEOUT_MS, ...options} = {}) {
    const isRecordCall = path.startsWith("/v1/requests/");
    const listedOrigins = this.#findPeer(peerOrigin, isRecordCall)?.urls ?? [];
    const peerOrigins = peerOrigin && [...new Set([peerOrigin, ...listedOrigins])];
    for (let attempt = 1; ; ++attempt) {
      const origin = peerOrigins?.[attempt - 1] ?? this.origin;
      try {
        const signal = AbortSignal.timeout(timeoutMs);
        return await readBody(await this.sendRequest(path, {...options, origin, signal, isRecordCall}));
      } catch (error) {
        if (error instanceof ApiError) throw error;
        this.selectNextCoordinator(origin);
        if (attempt >= (peerOrigins ?? this.#origins).length) throw error;
      }
    }
  }

  // As fetchJson, for an administrative write. It fails with status 409 if another command on the same resource has
  // followed `revision`, which defaults to the current one.
  async sendCommand(path, {revision, headers, ...options}) {
    revision ??= await this.#fetchRevision();
    const idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
    const condition = revision === undefined ? {} : {"X-Expected-Revision": revision, "Idempotency-Key": idempotencyKey};
    return this.fetchJson(path, {...options, headers: {...headers, ...condition}});
  }

  // Returns undefined from a coordinator of version 0.4.0, as in a rolling upgrade.
  async #fetchRevision() {
    try {
      return (await this.fetchJson("/v1/revision")).revision;
    } catch (error) {
      if (error.status !== 404) throw error;
    }
  }

  // Also learns the other coordinators' addresses, and stores them for the next load of a page.
  async fetchStatus() {
    const status = await this.fetchJson("/v1/status");
    const reportedOrigins = status.coordinators.map(({url}) => new URL(url).origin);
    this.#origins = [...new Set([this.origin, location.origin, ...reportedOrigins])];
    this.#originIndex = 0;
    tryStoreItem(ORIGINS_ITEM, this.#origins.join(" "));
    return status;
  }

  updatePeers() {
    return (this.#peerUpdate ??= this.#fetchPeers().finally(() => {
      this.#peerUpdate = undefined;
      this.#peerUpdateTime = Date.now();
    }));
  }

  // For a new key, which a peer from an earlier list must not get.
  forgetPeers() {
    this.#setPeers({peers: []});
  }

  // Keeps the known peers if the station does not answer.
  async #fetchPeers() {
    const body = await this.fetchJson("/v1/peers").catch(() => null);
    if (body) this.#setPeers(body);
  }

  // A coordinator of version 0.5.0 sends no `read_only_peers`.
  #setPeers({peers, read_only_peers = []}) {
    this.peers = storePeers(PEERS_ITEM, peers);
    this.#readOnlyPeers = storePeers(READ_ONLY_PEERS_ITEM, read_only_peers);
  }
}

export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

// Returns false if the storage is full.
export function tryStoreItem(key, text) {
  try {
    localStorage.setItem(key, text);
    return true;
  } catch {
    return false;
  }
}
