// Keeps the text of receipts by request id. Each has its whole prompt, so they would soon fill localStorage.

const DATABASE_NAME = "codedlm.receipts";
const STORE_NAME = "receipts";

// Returns the result of the call that `operate` makes, once it is committed. Returns undefined after any error.
function runTransaction(mode, operate) {
  return new Promise((resolve) => {
    const opening = indexedDB.open(DATABASE_NAME);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME);
    opening.onerror = () => resolve();
    opening.onsuccess = () => {
      const transaction = opening.result.transaction(STORE_NAME, mode);
      const call = operate(transaction.objectStore(STORE_NAME));
      transaction.oncomplete = () => resolve(call.result);
      transaction.onabort = () => resolve();
      opening.result.close();
    };
  });
}

// Returns false if the storage is full.
export async function saveReceipt(id, text) {
  return (await runTransaction("readwrite", (store) => store.put(text, id))) !== undefined;
}

export function loadReceipt(id) {
  return runTransaction("readonly", (store) => store.get(id));
}

// Deletes all receipts but those of the request ids that `listKeptIds` returns.
export function deleteOtherReceipts(listKeptIds) {
  return runTransaction("readwrite", (store) => {
    const call = store.getAllKeys();
    call.onsuccess = () => {
      const keptIds = new Set(listKeptIds());
      call.result.filter((id) => !keptIds.has(id)).forEach((id) => store.delete(id));
    };
    return call;
  });
}

export function deleteReceipts(requests) {
  for (const {id, hasReceipt} of requests) {
    if (hasReceipt) runTransaction("readwrite", (store) => store.delete(id));
  }
}
