# Text before `<think>` in a message did not reach the model

- **Found by.** An independent tester of the prompts' fixes (a model).
- **How it showed.** With a template that splits content as Qwen3's does, `Use 20 kg. <think>Check it.</think>Apply` lost its
  first sentence, with status 200.
- **Cause.** [The marker before the end tag](text-before-think-tag-dropped.md) and the one after the content both survived.
- **Fix.** Text before the start tag has a marker too. If the template omits it, it joins the reasoning.
- **Cost.** None.
- **Test.** `PromptFidelityTest.TextBeforeTheStartTagReachesThePromptOrIsRefused`.
