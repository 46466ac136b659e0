# A test waited for the progress of a prompt that had already ended

**Found by** a full test run, in which `test_question_overtakes_a_batch_whose_streams_show_their_progress` saw no progress comment.

**Cause.** Heartbeats carry the progress. On a fast machine, the test's 2,000 tokens gave a first token after 0.13 s, and no heartbeat fell inside the prompt.
The product was right: a stream reports progress only while it waits.

**Fix.** The test stops the devices until it has the comment. The state then lasts 3 s, until the stream reports a pause, and the comment came after 0.16 s.
The requests and assertions are unchanged.

**Cost.** None.

**Two similar tests** had not failed, but needed a report of progress within the 0.7 s of a 7,000-token prompt: `test_ask_shows_the_queue_position_and_the_prompts_progress_on_a_terminal`
and `test_page_shows_progress_and_uses_the_operators_defaults`. They expect computed tokens, so stopped devices would not do. Their devices now delay the rounds by 0.1 s,
which also holds the queue. Their requests and assertions are unchanged.
