# One chat request of 250 bytes ended the coordinator that parsed it

An independent tester of the text path (a model) found it. A call in the history whose `arguments` had 19 digits and then NUL bytes
failed a check in `status.h`. The proxy sent the request again, so all three coordinators ended. A function with 1,023 members, or a
body with 65,536 containers, did the same on a model whose template has no tools.

## Cause

The code parsed JSON a second time, and assumed that this could not fail. Two things made it fail:

- The JSON library takes a NUL byte for the end of its input. So the first parse accepted text that the splitter for long integers
  then cut into invalid parts. For the same reason, whatever followed a NUL in `arguments` or in a body was dropped.
- The parser adds `description` and `parameters` to a function, after the limits on members and containers were checked.

## Fix

`ParseJsonObject` and `ParseOrderedJson` refuse a NUL byte. Such `arguments` are malformed, and reach the model as a string. The tools
are written from their parsed value, with no second parse.

A search of the request parser for other unchecked results and exceptions found one more: the serializer throws above 16 MiB, and
nothing caught that outside a template. Only a line of `codedlm reference` can be that large. It is now an error.

## Cost

A body with trailing NUL bytes, which is not JSON, gets a 400.

## Tests

In `src/model/request/chat_request_test.cc`: `ArgumentsWithNulBytesAreMalformed`, `TextAfterANulByteIsInvalidJson`,
`CompletedFunctionsMayExceedTheJsonLimits` and `ToolsBeyondTheSerializerLimitAreAnError`.
