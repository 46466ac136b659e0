# An end token without an embedding made each token mask write outside its memory

An independent tester of the text path (a model) found it, with a checkpoint whose `generation_config.json` came from another model.
After the import, a coordinator ended within 1 to 23 requests that had a `response_format`.

## Cause

`TextCodec` took the end tokens from the model file unchecked. The matcher sets the bit of each in a mask of the vocabulary's size.

## Fix

The codec drops such ids when it loads a model. That also covers the tokenizer's own `eos_token`, and the end token that the sampler
appends to a failed answer. To refuse the import instead would have left the models that are already imported as they were, and the
ids do no harm once dropped, because the model cannot generate them. The replay body of an older request leaves them out too.

## Cost

None. No answer changes.

## Test

`ChatRequestTest.EndTokenWithoutAnEmbeddingIsIgnored` in `src/model/request/chat_request_test.cc`.
