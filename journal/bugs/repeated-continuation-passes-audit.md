# A client resumed at a copy of its answer that had other tokens

- **Found by.** An independent tester (a model) who tried to break [the comparison of continued tokens](recomputed-continuation-passes-audit.md).
- **How it showed.** A faulty peer continued an answer and went dark, and the proxy resumed at the returned home station. 29 of 300 streamed tokens were wrong, the stream ended normally, and the home's copy passed its audit.
- **Cause.** Only a continuation that creates a request is compared. A station that has the id resumes by `Last-Event-ID` alone.
- **Fix.** The first update of a resumed stream has all tokens up to that event. The proxy, `ask` and the page compare it with their continuation, and end the answer with an error. The home's copy is right, so it still passes.
- **Cost.** None. The token that ends an answer is not compared. A station with `keep_prompts_local` [sent no updates](kept-prompts-hide-continued-tokens.md) at first.
- **Test.** `test_proxy_resumes_only_a_copy_that_has_its_tokens` and `test_page_resumes_only_a_copy_that_has_its_tokens`.
