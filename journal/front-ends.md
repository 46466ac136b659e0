# The proxy, the chat page and Open WebUI

**Problem.** A killed coordinator gave the OpenAI SDK a connection error although the answer went on. The chat page showed raw
Markdown, kept one conversation, and failed for good once that filled the context.

## The proxy

`codedlm ask` already retried and resumed, so both now share `FailoverCall`. It blocks, which costs the proxy a thread per open
request and limits it to 256. An asynchronous client was not built, because a station serves about 25 requests at a time.

A stream that resumes after its last token repeats the finish reason. The proxy therefore holds the events from the finish reason on
until `[DONE]` has arrived.

The proxy adds an `Idempotency-Key` to streams only. With a key, the station does not cancel a non-streaming call whose client has
gone, and the proxy could not cancel it either, because the id arrives with the answer. The price is that such a call starts again
after a failover.

## Markdown

Debian packages markdown-it and marked. The Python port of markdown-it, 4.4.0, shows what CommonMark does to quantities:

| Text | Shown as |
|---|---|
| `2*3*4` | 234, with an italic 3 |
| `> 5 mm` | A quotation of "5 mm" |
| List items `3.` and `7.` | 3 and 4 |
| `[rate]: 2.5` | Nothing |
| A table row with more cells than its header | The surplus cells are dropped |

Each would have needed its own override of the library, beside a renderer from its tokens to DOM nodes. The page has its own
renderer of about 180 lines instead. It is not CommonMark: it lacks reference links, indented code and underlined headings.

## A full context

The page has no tokenizer, so it learns of an overflow from the station: by `context_length_exceeded`, or by a `length` before its own
limit. Dropping one turn at a time was rejected without a measurement: every later question would change the prompt's start, and
so compute a whole context again. It drops about half of the history.

## The export

Storing each request's replay body would grow with the square of a chat's length, up to about 48 KB a turn, in a storage of 5 MB. The
page stores the id, the seed and the digest, and fetches the replay bodies at export time.

## Open WebUI 0.12.4

It held a chat on SmolLM2-135M without any change to the station. A recording server showed 36 tools in each chat, which give a prompt
of 6,987 tokens for "Hi" once they are described to the model, and three more requests for a chat's first answer. The station cannot
tell wanted tools from unwanted ones, so docs/guide/clients.md gives the settings that turn them off.
