# The search missed some Portuguese plurals, and the elements Al, Na and Se

- **Found by.** An independent tester of documents (a model), as a lead.
- **How it showed.** `pulgão` did not find `pulgões`, nor `limão` `limões`. A question for `Al` found no soil test.
- **Cause.** The list of plural endings had three of the forms of `-ões`, and the three symbols are Spanish or Portuguese stop words.
- **Fix.** Six more endings. A capitalized symbol is a keyword unless it is the first word of a sentence.
- **Rejected.** The ending `oes` alone, which also ends `potatoes`, and `ões` only with its accent, which a question on a phone often lacks.
- **Cost.** None. The upgrade from 0.5.0 already builds the index again.
- **Test.** `PassageIndexTest.PortuguesePluralsAndElementsThatSpellStopWordsAreFound`.
