# A user could end a turn by writing a marker that is not a token

- **Found by.** A documented limit, which an independent tester of the text path (a model) reproduced.
- **How it showed.** With Llama 2's markers, one message that contained `[/INST]` had the token ids of a conversation with an
  invented answer.
- **Cause.** Only added tokens were kept out of a user's text.
- **Fix.** At loading, the codec renders a sample conversation and notes each separator of turns that has no protected token. A
  chat that contains one gets a 400 that quotes it.
- **Rejected or wrong.** Splitting the marker into other tokens would change the ids, but the model would read the same text.
  Refusing every marker would also refuse those that a token already protects, such as `</s><s>[INST]`.
- **Not a bug.** A text that only resembles a separator is accepted, because it gives other token ids than a real turn.
  Presets, whose weights are random, are not checked.
- **Cost.** With such a model, a client's text cannot quote the separator. [The operator's can](shared-prefix-stops-upgraded-station.md).
- **Test.** `prompt_fidelity_test.cc`, `SeparatorWithoutATokenCannotBeImitated`.
