# Tool calls and reasoning

**Problem.** Most front ends send `tools`, and got a 400. An application could not give the model a
calculator.

**Formats.** The format is detected by rendering one sample call with the model's template, since a
model writes new calls as its template writes old ones. A list of model names was rejected because
fine-tunes rename themselves. With the templates that the `trl` package ships, the prompts for Qwen 2.5,
Qwen3 (with both 2507 variants), Llama 3.1, Mistral 7B v0.3 and Nemo equal those of `transformers`, with
tools, a call and its result. Qwen3-Coder, Qwen3.5, OLMo 3 and DeepSeek-R1-Distill have other formats and
get the text description. No weights of these families could be downloaded, so the parsing of their
answers has been tested on written and on masked random answers only.

**Streaming.** A call is released whole. Streaming its arguments would make it impossible to return a
malformed call as text, because nothing may be retracted.

**Templates without tools.** Describing the tools by default was rejected: front ends offer tools in
every chat, and SmolLM2-135M has the same template as the 1.7B model, which alone was trained on calls.
The description is used for a required or named call, and with `tool_prompt`.

The first wording of a result, `The function returned: X`, failed: SmolLM2-1.7B-Instruct repeated its
call in all 6 LangChain round trips. Other wordings, on 3 questions at temperature 0:

| Result message | Text answers | Note |
|---|---|---|
| The first wording, with the tools left out of the prompt | 0 of 3 | |
| `<tool_response>X</tool_response>` | 3 of 3 | One echoes the tags |
| Plus "Now answer my question in plain text." | 3 of 3 | Forbids a second call |
| Plus "Tell me the result in one sentence, without a function call." | 3 of 3 | Forbids a second call |
| **Plus "Use this to answer in plain text. Call another function only if you need more information."** | 3 of 3 | All 6 round trips then pass |

The wording was chosen on the question that the test asks and on two others, so it is weak evidence
for other models.
