# A cut emoji in a prompt rounded the numbers of the schema

**Found by** a developer (a model), by reading, while fixing [the digest of a body](idempotency-key-rounds-numbers.md).

**How it showed.** With half of a surrogate pair anywhere in the body, `"const": 100000000000000000000001` reached the grammar as `1.0000000000000001e+23`.

**Cause.** The parser that keeps all digits refused such a body, and the schema was then taken from the parse that has doubles.

**Fix.** Both parsers get the text in which unpaired surrogates are replaced.

**Cost.** One more copy of the body during that parse.

**Test.** `CompletionRequestTest.UnpairedSurrogateDoesNotRoundTheNumbersOfASchema` fails without the fix.
