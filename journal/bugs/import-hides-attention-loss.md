# An import could be far from the float model without a warning

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** SmolLM2, rewritten as a Qwen2 checkpoint with large query and key biases, was 0.28 nats from its float model
  at 8 bits, without a warning. At 5 bits the warning recommended 8 bits, which lost as much. No trained Qwen checkpoint was
  tried.
- **Cause.** A channel that is large in both the queries and the keys sets the 8-bit step of its whole head. The import measured
  the loss only against its own 8-bit model, which has the same error.
- **Fix.** Every import runs the checkpoint in float32 on built-in text (`float_reference.cc`), prints the 8-bit model's loss
  against it, and includes that in the warning. It measures 0.60 nats for that checkpoint and 0.004 for SmolLM2-135M-Instruct.
- **Rejected or wrong.** A threshold on the biases would need a calibration for each head size, and would miss every other cause.
  The key bias cannot be subtracted, because RoPE rotates it by the position.
- **The loss itself is a limit, and no bug.** The promises are a warning above 0.1 nats, and tokens that equal the reference of the imported model. Both hold. The import
  cannot remove the loss: scaling a channel down in the keys scales it up in the queries, where it is large too. Wider queries or keys would change the arithmetic,
  and so the tokens of every released model. Neither was tried. The README lists it under its limits.
- **Cost.** An 8-bit import of SmolLM2-135M-Instruct takes 4.4 s and 316 MB on 3 cores, instead of 1.1 s and 89 MB. Its digests at
  5 and 8 bits are unchanged. Larger models were not measured.
- **Test.** `tests/model_import/test_loss_report.py`.
