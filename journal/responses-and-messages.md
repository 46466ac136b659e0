# The Responses and Messages APIs

The OpenAI SDK's `responses`, the Agents SDK, Pydantic AI and the Anthropic SDK got a 404 on their first call.

| Question | Choice | Rejected |
|---|---|---|
| Parsing | Convert the body to that of a chat completion, keeping the order of members and the digits of numbers | A parser for each API would repeat the checks of messages, tools and schemas |
| Where the format is stored | One letter in the request's `api_options`, so every replica and every continuation has it | Translating in the proxy would serve only its clients, and `/v1/requests/{id}/stream` would have another format |
| Event ids | The count of events | The count of tokens: one token can cause several events, so a break between them would repeat or lose some |
| Beside 0.4.0 | The request waits for cluster version 5 | 0.4.0 ignores the letter, and would resume the stream with chat chunks |
| `previous_response_id` | A 400 | A request stores tokens, not messages, and only until its retention ends. None of the four SDKs sends it by default |
| `thinking.budget_tokens` | A 400 | Enforcing it would replace a token that the model chose, and ignoring it would give another answer than the one requested |
| `text.verbosity` | One sentence in the system message | A 400, as in a chat: the first test showed that the Agents SDK sends `low` by default |
| A failed stream | An `error` event with the nested object of a chat and the flat members of the Responses API | `response.failed`, which the OpenAI SDK yields as an ordinary event instead of raising |

No speed was measured. The conversion runs on the API's worker, and parses a body twice more than a chat does.
