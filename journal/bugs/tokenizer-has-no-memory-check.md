# The tokenizer and the chat template had no memory check

- **Found by.** The manual listed them as unchecked memory.
- **How it showed.** After one bit of the template was flipped in a running coordinator, it accepted a chat and answered it.
- **Cause.** Only the text of each token had a hash. A damaged merge, vocabulary entry or template node changed every later prompt that used it.
- **Fix.** A coordinator loads its codec twice, and encodes each prompt with both. A difference ends the process, which loads the model file again when it restarts.
- **Not chosen.** A checksum of the tables. It would have to walk all merges for each prompt, and would miss the hash tables' links, the compiled patterns and the template's tree.
- **Cost.** Encoding takes twice as long, and the tables twice the memory. With SmolLM2, in two runs each on a busy server, `/tokenize` of 2,006 tokens took at least 2.5 and 5.4 ms before, and 4.9 and 10.4 ms after.
  The coordinator's anonymous memory was 69 and 83 MB before, and 81 and 95 MB after. Larger vocabularies were not measured.
- **Tests.** `TextCodecTest.DifferenceFromTheRedundantCopyEndsTheProcess`, `test_coordinator_with_a_damaged_chat_template_ends_and_encodes_no_prompt`.
