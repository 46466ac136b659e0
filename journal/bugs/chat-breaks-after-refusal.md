# One refusal broke an Open WebUI chat for good

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** After a refused question, every later one got "Conversation roles must alternate".
- **Cause.** Open WebUI omits the empty answer, and so sends two messages of the user in a row.
- **Fix.** If the template refuses a chat, consecutive messages of the user are joined.
- **Cost.** Such a chat's template is rendered twice.
- **Test.** `PromptFidelityTest.QuestionsAreJoinedOnlyForATemplateThatDemandsAlternation`.
