# Attachments, and the cooperative's library

## Problem

Asked about a bulletin, the model invented "section 14.1.1, page 26". It had no way to read a document. The library had to reach every coordinator without the store,
keep replays exact, and search 10,000 pages in 0.2 s within the memory plan.

## Options

Only the chosen ones were built, unless a row has a measurement.

| Question | Option | Verdict |
|---|---|---|
| What is replicated | One signed SQLite file | Each change would send the whole index: 74 MB for 10,000 pages. Coordinators would open a foreign database |
| | A signed manifest and parts named by digest; each coordinator indexes | Chosen. 36 MB once, and then only the changed documents. A transfer resumes at any peer |
| How | The evidence replicator, or the registry's buckets | The first takes its list from the store and sends whole files as payloads, which links between stations refuse. The second keeps records in the store. Their connections, multiplexer, signature and membership check are reused |
| Who adds passages | The station, while it parses a request | An audit parses the body again, and would need that revision of the library |
| | The client, from a search route | Chosen. The body has the text, so nothing else changes |
| Which tokens are shared | A list of shared prefixes in the engine | Passages come in any combination, and the list would differ between coordinators |
| | A count in the request's cache scope | Chosen. The scope is already stored, and sent to standbys, helpers and peers. The count is the common start of the prompt and of a chat with only library text, so no template needs special code |
| PDF.js after a coordinator's failure | The service worker's cache | Every phone would load 2.4 MB at its first visit, and plain HTTP has no service worker |
| | Any coordinator, with hashes in the security policy | Chosen. A worker cannot come from another origin, so PDF.js runs in the page: 1.0 s for 71,000 characters, with its loading |
| Unzipping DOCX | JSZip | Debian 12 has no `libjs-jszip`, and `node-jszip` has no bundle for browsers |
| | `DecompressionStream` | Chosen. With a gzip header and trailer around a member, the browser also checks its CRC |
| A change in a directory from a backup | The later revision wins | The first design. It silently deleted the documents that the backup lacked |
| | Refuse to sign unless a station is reachable | A reachable station can be as old as the backup |
| | Merge by document | Needs a rule for two replacements of one document, and a wrong merge restores a withdrawn bulletin |
| | Ancestors in the manifest, and a conflict | Chosen. Coordinators enforce it too, so an old station cannot pass the change on |
| Pages of a DOCX file in the library | Word's `lastRenderedPageBreak` | The file that LibreOffice wrote has none, and a wrong page is an invented citation |
| | No page numbers | Chosen |

## Measurements

[figures-of-0.5.0](figures-of-0.5.0.md#the-library) has the figures on a station. In `library_benchmark`, questions of 2, 8 and 500 words took 9, 16 and 28 ms of CPU time on average.
Their slowest wall times were 112, 101 and 474 ms, at a load of about 300 on 32 cores. No board has been measured.

## Failures and wrong guesses

- Both PDF readers change numbers by default. `pdftotext -raw` wrote "10" with a raised "3" as "103", and PDF.js has no marker for it. Both paths now use the words' positions, and write `10^3`.
  For the same reason, text is normalized to NFC, and only keywords to NFKC.
- With `disableCombineTextItems`, PDF.js 2.14 lost the ends of lines: "café" and "2 L/ha" became "café2 L/ha". Line breaks now come from the positions too.
- One list of function words for four languages must omit "mais", "son" and "ha", which are maize, bran and hectares elsewhere.
- `codedlm ask` first sent its search to every station, also to one without a library, which broke its tests of Ctrl-C. It now asks first whether there is one.
