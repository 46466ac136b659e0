# Descriptions and rules of a schema never reached the model

- **Found by.** An independent tester of the clients (a model), at 0813c3b3. A reader of the manual found the omitted rules.
- **How it showed.** With "The temperature in Celsius" inside an alternative of `anyOf`, as Pydantic writes an optional value, SmolLM2-360M answered in Fahrenheit. The outline also omitted `not`, conditions, dependencies, `contains`, a second limit under `allOf`, a referenced model's docstring, and annotations such as `unit`.
- **Cause.** The outline picked the keywords that it knew, each from the first schema that had it.
- **Fix.** `outline_notes.cc` visits every schema that applies to a value. A keyword is part of the outline's structure, is on a list of those without meaning for the model, or becomes a note. References inside a note are inlined.
- **Cost.** Such schemas have longer prompts. A schema of only types, limits and one description for each property has the same prompt as before.
- **Rejected.** Showing `default` or every `title`: Pydantic writes both for nearly every property, and a model may copy a default in place of an unknown value. Refusing unknown keywords: JSON Schema defines them as annotations, and the manual named `unit` as one. Only a [misspelled one](misspelled-keyword-not-validated.md) is refused.
- **Wrong guess.** The first rule for generated titles ignored all punctuation and took any single word for a class name. A tester of the fixes (a model) lost `Moisture (%)` and `kg/ha` that way.
- **Test.** `SchemaOutlineTest.EveryDescriptionIsShown` and `EveryRuleAndUnknownKeywordIsShown`.
