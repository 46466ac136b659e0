# Permissive masks and a check of the finished value

## Problem

The masks of b24739b ([token-masks](token-masks.md)) allowed a convenient subset of the valid texts, and forced the model into it.
That changed values without notice: 2.5e-4 became 2.5 under `minimum: 0`, a 20-digit id lost a digit, and an optional property
vanished if the model wrote a later one first. A number beyond a bound was bent too, so port 18080 became 1808. Every keyword that
the mask could not enforce was refused, which was 47% of JSONSchemaBench. And only compilation had a limit of work: a choice of 8,320
`until` expressions took 3.5 GB in one mask.

## Options

| Option | Result |
|---|---|
| Exact masks for every keyword | `oneOf`, `not` and `uniqueItems` are not regular, and an exact mask for a bound is what bends a number. Not built. |
| Debian's valijson 1.0 as the validator | Not tried. The check needs a deterministic limit of work, exact digits and the mask's own patterns, which a general library was not expected to offer. |
| PCRE2 for the validator's patterns | Not built. The mask needs an automaton anyway, and one engine cannot disagree with itself. |
| A permissive mask, and a validator on decimal digits | Chosen. It deleted the automaton for bounded numbers, the merging of enums and the proof that `oneOf` is disjoint. |

The module still grew, from 2,600 to 3,900 lines without tests: the validator, exact numbers, Unicode classes and any order of
properties are new.

## Design

- **Numbers** are never masked, not even the point of an `integer`: 2.5e3 is an integer, and to forbid the point turns 2.5 into 2.
- **Any order.** Each call of an object's rule has 64 flags. A declared name outranks the rule for other names, which costs no
  complement automaton.
- **Early ends.** In an open object, a model that does not know a required name can neither close the object nor be led to the
  name. To allow other names only after the required ones would forbid valid orders. So `}` stays in the mask, and the sampler
  replaces it by white space and a comma, after which only missing names follow. The text itself records that decision, so a new owner
  needs no logits to continue.
- **Tool calls** have several values in one answer. The check searches the grammar's outer rule for a path, and asks the validator at
  each JSON expression. Offsets in the matcher's states would have made every state new.
- **Limits that ignore caches.** A new owner replays tokens without their masks, so its caches differ. Work that depended on them
  would stop the reference and a station at different tokens. Each walk over the vocabulary therefore starts without cached
  transitions, and a cached walk is charged its recorded steps. The comparison with the previous state, which saved walks in
  `^[A-Za-z ]{1,40}$`, depended on history; classes of states that agree on 16 characters are now computed at compilation.
- **Upgrades.** Keeping the old compiler to finish old requests would double the module for a few requests, so they end with an error.

## Public suites

JSONSchemaBench and its MaskBench instances are by guidance-ai, and the test suite is release 23.2.0 of json-schema-org's. None
is in the repository. Each valid instance was fed byte by byte as written, and again with shuffled members, indentation and escapes.

| Measure | Result |
|---|---|
| JSONSchemaBench accepted | 9,467 of 9,558 (99.0%). 74 exceed 128 KiB, 9 have a refused pattern, 5 a refused `$ref`, 2 `unevaluatedProperties`, and 1 is too complex |
| MaskBench, valid instances blocked | 0 of 13,868, in both spellings |
| MaskBench, invalid instances | 20,486 masked, 2,467 failed their check, 12 passed. Those 12 break only a format that is an annotation here, such as `regex` |
| Test suite, drafts 4 to 2020-12 | 1,243 of 1,603 schemas accepted, and 12 of their 3,661 valid instances blocked: 10 expect an enforced format to be an annotation, and 2 have a custom metaschema. The invalid ones that passed break only annotations |
| Four random walks for each accepted schema, against `jsonschema-rs` 0.68 | Of 32,443 finished answers it accepted 32,398. 42 have a number such as 1e999, which is valid but overflows its parser, and 3 break the annotation `json-pointer`. Of 1,111 errors it rejected 1,108; the others take 1e-566 for an integer |
| Compilation | Median 0.3 ms, p99 11 ms, at most 69 ms |
| A mask on SmolLM2's 49,152 tokens, over MaskBench | Mean 0.05 ms, at most 10 ms. No instance met a limit |

Wrong guesses that these runs found: three valid instances failed on an `if` in draft 4, which does not define it; addresses with
a local part of over 64 bytes passed as `email`; and a limit of 308 digits refused the integer 1e308.

## Cost

Three alternating runs of `token_matcher_benchmark` on a loaded x86-64 server, in ms of CPU per token:

| Properties | b24739b | Now |
|---|---|---|
| Any value | 0.020, 0.028, 0.019 | 0.044, 0.044, 0.042 |
| Strings | 0.008, 0.009, 0.008 | 0.019, 0.019, 0.018 |
| `^[A-Za-z ]{1,40}$` | 0.28, 0.27, 0.34 | 0.38, 0.39, 0.38 |
| `^.*$` with `maxLength` 1,000 | 0.29, 0.29, 0.31 | 0.16, 0.16, 0.13 |

Thirty-one grammars were built to be costly, among them 8,000 `until` expressions, 2,000 self-referring arrays, 300 alternative patterns
and 12,000 properties. The slowest mask took 62 ms, and the test process at most 59 MB. Compilation took at most 240 ms, except for 457 ms with
a `minItems` of 30,000 digits, which is now refused. On a `tiny` station on shared cores, three requests with the 2,000 arrays ended with an
error after 128 tokens. Another stream's largest gap was 0.26 s beside them and 0.21 s alone, but it took 27 s instead of 13 s.

## What got worse

A model that does not see the schema is no longer forced onto the declared names of an open object. SmolLM2-135M, greedy, got four
prompts that named none of three required fields. With `additionalProperties: false`, all four answers finished. Without it, two
finished by the replaced early end, and two added members until the limit of 200 tokens.

## The manual's last figures for masks

[Version 0.5.0 removed the masks](structured-output.md), and with them this text of the manual.

`build/bin/token_matcher_benchmark` measures the CPU time per token of one matcher, with the compilation, on 150,000 random words. These
figures are the ranges of three runs on one core of a loaded x86-64 server. They are for mask version 2, and so omit the second draws and
the lookaheads of version 3:

| Properties of the schema | ms per token |
|---|---|
| Any value | 0.042 to 0.044 |
| Strings; with `maxLength` | 0.018 to 0.019; 0.032 to 0.042 |
| Numbers with bounds | 0.021 to 0.023 |
| `date-time` | 0.034 to 0.035 |
| The pattern `^.*$`, with a `maxLength` of 1,000 | 0.13 to 0.16 |
| The pattern `^[\p{L} ]+$` | 0.23 to 0.24 |
| The pattern `^[A-Za-z ]{1,40}$` | 0.38 to 0.39 |

On the same loaded server, owners used 63 to 65 ms of CPU per token for 25 requests on the `14b` preset (152,064 tokens,
4 bits, 10 devices). The slowest mask above is 0.6% of that, and would reach 5% only for an owner that needs 8 ms.

Of the 9,558 schemas in guidance-ai's JSONSchemaBench, 9,467 (99.0%) are accepted. Under mask version 2, each went to `codedlm reference` as the
`response_format` of one request for 400 tokens, on the `tiny` preset with a `logit_bias` toward single bytes and closing brackets.
3,322 answers reached that limit, and 141 ended with `invalid_answer`. Of the 6,004 that finished, 6,003 were decoded and checked with
Python's `jsonschema` 4.26, without formats. It accepted all but one, whose `\s` matched U+FEFF, as ECMA-262 specifies and Python does not.
