# A separator of turns in the operator's own text kept every coordinator from starting

- **Found by.** An independent tester of the prompt fixes (a model).
- **How it showed.** A Llama 2 station of 0.3.0 listed the start of its completion prompts, with `<</SYS>>`, in `shared_prefixes`.
  With the unreleased [check of separators](text-marker-ends-turn.md), its coordinators exited. A `system_prompt`, or a template
  variable in `request_defaults`, had the same fault.
- **Cause.** The check took everything that the template did not write for a user's text, and a coordinator encodes the operator's
  texts as chats when it starts.
- **Fix.** If the operator's part of a chat has a separator, the check runs on a copy in which that part's separators are masked.
  That part is the `system_prompt`, a shared prefix that starts the system message, and the default template variables.
- **Rejected or wrong.** Skipping the failed prefix would start the station, but refuse every chat of one with such a `system_prompt`.
  Marking the operator's text as markup would turn names of special tokens in it into tokens, and so change released prompts.
  Allowing that text wherever it occurs would let a user end a turn by quoting it.
- **Cost.** Such a chat is rendered and tokenized twice.
- **Test.** `prompt_fidelity_test.cc`, `OperatorMayWriteSeparators`.
