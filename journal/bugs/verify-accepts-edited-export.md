# `codedlm verify` accepted an export with an edited seed, length or error

- **Found by.** An independent tester of unattended operation (a model).
- **How it showed.** It exited with 0 after a change of `seed`, `sampling`, `completion_tokens` or `error`.
- **Cause.** It compared a list of members, and ignored the others.
- **Fix.** Each member of a turn and of a request is compared or refused by name. Only a turn whose last receipt ends at its length can be incomplete. A first question can no longer lose a start that ends with the template's delimiter. `--ca-file` is repeatable.
- **Cost.** No receipt has the `error` of an incomplete turn, which the output now says, or the `max_tokens` that the page asked for, which must only be at least the signed one.
- **Test.** `test_every_change_of_the_turns_is_rejected`.
