# Embeddings and source matrices outside memory

## Problem

With a vocabulary of 152,064 x 5,120, the embeddings took 0.78 GB of a coordinator, and provisioning the LM head took it
from 0.83 to 2.04 GB. Neither the row scales nor a shard being encoded were checked against bit flips.

## Embeddings

| Option | Verdict |
|---|---|
| Map the model file | Rejected earlier: an overwritten file changed answers |
| Read a row per token from the model file, against a checksum | Never wrong, but `cp` over the file would stop a station that used to go on |
| The same, with a copy in the data directory as the second source | Chosen. It costs disk space and one write at the first start |

## Source matrices

A section has one SHA-256, and a parity shard needs rows from eight distant parts of it.

| Option | Verdict |
|---|---|
| One sequential pass into 16-bit sums | Not built: 195 MB of sums for the LM head |
| Digests per panel in the file | Not built: version-1 files do not have them |
| One pass for the digest that also takes a checksum per panel, then random access | Chosen: 76 KB for the LM head |

## Checking an encoded shard

Encoding twice would double the work. A checksum of the packed bytes would miss a flip in the buffers before it. The
encoder instead multiplies each source panel by four fixed vectors, and the finished shard must give the same
combination of those products. The check follows the digest, so a flip before the digest fails the check, and a flip
after it fails the chunk's checksum or the device's digest.

## Result

One run on the `14b` preset at 5 bits, on loopback, with one coordinator and the default `memory_bytes` of 3.5 GB. Six
prompts of 3,600 tokens filled the coordinator's resident budget, and a device was then restarted on an empty directory
while one answer was decoded. It rejoined after 17.6 s. Peak resident memory was 2.74 GB on the coordinator, 0.03 GB on
its etcd member and 1.82 GB on a device. The devices' caches were only about a fifth full, and the tokens were not
compared with the reference.
