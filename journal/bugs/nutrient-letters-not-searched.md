# N, S and the D of 2,4-D were never searched

- **Found by.** An independent tester of the documents (a model), at 0813c3b3.
- **How it showed.** By reading: a question about the N dose ranked the P dose as high.
- **Cause.** `c`, `d`, `n` and `s` were stop words, for French elisions and English possessives.
- **Fix.** They are stop words only beside an apostrophe. `Al`, `Na` and `Se` remain stop words of Spanish and Portuguese.
- **Cost.** The index has four more keywords.
- **Test.** `LibraryReplicaTest.LetterOfANutrientIsAKeyword`.
