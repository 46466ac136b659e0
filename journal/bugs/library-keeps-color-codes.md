# The library kept the digits of a terminal's color codes

- **Found by.** An independent tester of clients and documents (a model), as a lead.
- **How it showed.** A red 5 in a log became `[1;31m5 [0m`. The chat page removed such codes.
- **Cause.** Only the escape character was replaced.
- **Fix.** The whole code is removed.
- **Limits.** The color is not named.
- **Cost.** None in the text, apart from the color. The time was not measured.
- **Test.** `ReadDocumentTest.RemovesTheColorCodesOfATerminal`.
