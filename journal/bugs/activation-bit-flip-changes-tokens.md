# One flipped bit in a waiting pass changed the answer, and the wrong block stayed in the cache

- **Found by.** An independent tester of the engine (a model). The manual had listed this memory as unchecked.
- **How it showed.** With the devices paused, one bit of a prompt's residual stream was flipped. The answer differed from the reference, and
  so did that of a later request with the same prompt. No damage was counted.
- **Cause.** A pass spends most of its time waiting for devices, and its activations had no checksum. The Freivalds check takes a round's
  input as given.
- **Fix.** A row group computes a checksum at the end of each task, and verifies it at the start of the next. It covers the input scales,
  the RoPE factors, the queries, keys and values, the softmax weights and value sums between two cache rounds, and the sampled token. The
  residual stream has its own, because only two of a layer's five steps use it. After a mismatch the group computes nothing more, the damage
  is counted as `round_state`, and the pass runs again. The input of a weight round needs no checksum: its two forms must agree.
- **What remains.** Registers, code, and the buffers of a running task, which only a second computation could check.
  [The guarantees](../../docs/design/memory-damage.md) give their sizes. The 1 MB for each thread is calculated for groups of 4
  rows: 0.5 MB of decoded results, 0.26 MB of scratch rows, 0.18 MB of scores and weights, and 0.13 MB of logits.
- **Cost.** For each row and layer of `13b`, the checksums read about 180 kB, of which 160 kB are the residual stream. Coded attention adds
  twice the softmax weights and value sums. No format changes. With the checksums of the shares (d01f101 against 10bc71d), three alternating
  runs of `scripts/benchmark --seed 7301 --tokens 24 --measures decode prefill` on `13b`, gigabit links and an idle Zen 3 showed no loss beyond
  the noise: 25 answers ran at 31.4, 33.8 and 34.5 tokens/s against 33.1, 32.6 and 33.1, and prompts at 51.5, 53.3 and 54.7 against 50.6, 48.7
  and 54.0. Those tokens were not compared with the reference.
- **Test.** `DamagedActivationsTest`, which damages random buffers at random times, with and without resident blocks. All four cases fail
  without the verification.
