# A required call was lost after a stray end tag

An independent tester of tool calls (a model) found it on a station. With a required call, the model wrote one call, a second `</tool_call>`, and another call.
The client got only the first, with status 200. No release had this bug.

**Cause.** The [lookahead after a call](mask-changes-number-of-calls.md) ran only if the accepted start of the refused token completed the answer. The token `</`
has the accepted start `<`, which could begin a further call. The mask then ended the answer unchecked.

**Fix.** A `<` before a refused byte does not count as accepted. The answer is invalid if a further call follows, and otherwise ends after the call.

**Cost.** One lookahead at such a token.

**Test.** `DeliveredAnswerTest.FurtherCallAfterAStrayEndTagIsNotDropped`.
