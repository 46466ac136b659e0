# Without an embedding model, Open WebUI sent a question without its attachment

- **Found by.** An independent tester of the clients (a model).
- **Symptom.** The upload of a CSV file showed a 404 of `/v1/embeddings`, and the prompt lacked the file.
- **Cause.** Open WebUI embeds an attachment by default, and the guide's settings did not turn that off.
- **Fix.** The guide sets `BYPASS_EMBEDDING_AND_RETRIEVAL`, and turns off the request that generates retrieval queries.
- **Cost.** The whole file is in the prompt.
- **Test.** None is automated. In a browser with Open WebUI 0.12.4, the station's prompt lacked the file without the settings, and had it with them.
