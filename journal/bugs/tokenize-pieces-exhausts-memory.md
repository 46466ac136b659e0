# One call of /tokenize took 800 MB

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** With `with_pieces` and 2 MiB of single-byte tokens, the coordinator's peak rose by 809 MB.
- **Cause.** The response was a tree with an object for each token, and was copied twice.
- **Fix.** The response is written as text, token by token. The server's quota of unsent responses bounds the calls that wait for their readers.
- **Cost.** None known.
- **Test.** `test_pieces_of_the_largest_text_fit_into_a_boards_spare_memory`.
