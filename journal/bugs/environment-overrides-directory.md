# A variable sent a command to another station than its `--directory`

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** With `CODEDLM_URL` and `CODEDLM_API_KEY` of one station exported, `key revoke ana --directory south` revoked
  a key at that station. `CODEDLM_DIRECTORY` also made `--cooperative` fail.
- **Cause.** Variables and options were merged before the URLs overrode the directory, and CLI11's `excludes` counts variables
  too.
- **Fix.** A typed `--directory` discards `CODEDLM_URL` and the credentials beside it. The key commands prefer a typed option to a
  variable.
- **Rejected or wrong.** Ignoring every variable beside `--directory` would make `CODEDLM_API_KEY=... codedlm ask --directory DIR`
  act as the administrator without a word.
- **Cost.** None.
- **Test.** `tests/cli/test_command_line.py`, `test_options_outrank_the_variables_of_another_station`.
