# Token masks for JSON schemas

## Problem

`response_format` and required tool calls need a mask over up to 150,000 tokens at each position. An owner spends about
15 ms of CPU per token, so 5% is 0.75 ms. Any user can send a schema, so compilation and masks must be bounded. Output must be
valid for the schema, and a stored request must get the same masks in every release.

## Libraries

Debian packages neither XGrammar nor llguidance. llguidance is a Rust crate, which would add a Rust toolchain to the build;
it was not tried. XGrammar 0.2.8's source archive compiles with g++ 12 in 138 CPU-seconds. Its arm64 build was not tried,
because the x86-64 results decided.

Both columns use Qwen's 151,643 tokens, random walks through the mask, and the CPU time of one thread on a shared server.

| Schema | XGrammar: compile, mean mask (ms) | Ours (ms) |
|---|---|---|
| Any object | 51, 0.086 | 0.13, 0.010 |
| 5 strings | 50, 0.046 | 0.09, 0.007 |
| 30 optional nullable strings | 62, 0.092 | 0.33, 0.015 |
| 3 strings of 1 to 100 characters | 4,070, 0.50 | 0.15, 0.036 |
| 3 strings of up to 1,000 characters | 9,248, 0.77 | 0.14, 0.036 |
| 3 strings of `^[A-Za-z ]{1,40}$` | 1,616, 0.034 | 0.59, 0.25 |

Its compilation cannot be interrupted, and would run again on the new owner after each failover. It also accepted:

- the bytes ED A0 80 and the escape `\ud83c` in a string, which are not Unicode;
- a raw tab in a string with `maxLength`, which is not JSON, while it rejected `\n` there;
- `{}` for `{"type": "object", "required": ["a"]}`;
- `"x"` for an `allOf` of `integer` and a minimum, and `"aaaa"` for a pattern with `maxLength` 2, each with a warning only.

Using it safely would have meant writing the schema compiler anyway, which is most of the code. So the matcher is ours too.

## Design

- A schema compiles to a recursive transition network over bytes. A rule stands for a *list* of schemas, which gives `$ref`
  with siblings, `allOf`, and `anyOf` with siblings from one mechanism.
- `maxLength` and `maxItems` use a counter, so they cost no nodes. An edge's limit subtracts the distance to acceptance, so a
  pattern with `maxLength` has no dead end.
- The matcher determinizes on demand. Items that differ only in their callers merge; otherwise two alternatives that share a
  recursive prefix would double the stacks at each level.
- Nearly all tokens are plain text, and inside a free string their mask is a precomputed bit set for each remaining length.
  Only the others are walked.

## What stays slow

A pattern that admits most words needed a full walk at each new state: 1.1 ms per token for `^.*$` with `maxLength` 1,000, which
was above the 5%. XGrammar is faster per token on patterns, because it pays at compilation. 256 alternative unanchored patterns
took 514 ms per token, which led to the limit of 32 patterns. Precomputing masks per pattern state was not tried.

Most successive states differ only in a length limit that is further away than a token is long. The matcher now compares the new
state with the last walked one over all texts of up to 16 bytes, and reuses that part of the mask if they agree. Three alternating
runs of `token_matcher_benchmark` on a loaded server, in ms per token:

| Schema | Before | After |
|---|---|---|
| `^[A-Za-z ]{1,40}$` | 0.89, 0.82, 0.59 | 0.41, 0.38, 0.28 |
| `^.*$` with `maxLength` 1,000 | 1.36, 1.11, 1.17 | 0.35, 0.32, 0.23 |
| Free strings | 0.003, 0.005, 0.003 | 0.008, 0.005, 0.005 |

Only the last walk is kept, so alternative patterns for one string gain nothing.

On `14b` with 10 devices and 25 requests of 12 tokens, the three owners used 63.9, 65.1 and 63.1 ms of CPU per token. The machine
had a load average near 100, which inflates that figure; against the 15 ms above, the slower pattern is 2.7%.

## Checks

Random walks over 4,000 random schemas gave 28,310 texts, and the Python package `jsonschema` accepted all of them, leaving
aside non-ASCII text under `\W`, where Python's patterns differ from ECMA-262. Walks over the schemas that pydantic 2.13, LangChain and
the OpenAI SDK emit for three models passed too. The first step budget refused a `oneOf` of 256 constants, because it charged the
whole list for each pair.
