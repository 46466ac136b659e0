# Independent tests of attrition and continuations

An independent tester (a model) read the code of probation, re-encoding, spares and continuations at 719112ea, and ran it on a loaded machine. It found no wrong token and no exclusion of an honest device.

## Found

| Bug | Shown by |
|---|---|
| [Returning devices started a re-encoding](bugs/returning-devices-start-reencoding.md) | The planner in virtual time |
| [A lower k acknowledged requests that it could not hold](bugs/lower-k-acknowledges-long-request.md) | A real station |
| [The proxy stayed at a peer](bugs/proxy-stays-at-peer.md) | Two real stations |
| [A dark peer with another model was listed](bugs/dark-peer-with-other-model-listed.md) | Two real stations |
| [A revoked key froze the list of peers](bugs/revoked-key-freezes-peer-list.md) | Two real stations |

## Tried without a find

| Attempt | Result |
|---|---|
| 400 simulator seeds from 8,000,000,000 | No failure |
| One run of 8 devices from k = 4 to 3, 2 and back, under checked traffic, with two liars, a killed coordinator and a device's reboot during the changes | 20,887 tokens; only the two liars were excluded |
| A continuation after every token: a schema, an invalid answer, tools, split UTF-8, stop strings, log probabilities and penalties | The peer's events equal the home station's (`test_continued_formats.py`) |
| Only read: the two quorum rules, a secured spare's certificates, a continuation's signature, the ids of hosted jobs, and `keep_prompts_local` | Nothing |

`QuorumAuditor` now also accepts k + f correct shares of any slots. That is the probation rule, and still has k honest shares. It no longer notices an excluded device's share in such a quorum.

Without a quorum, requests are refused from 2 minutes after the failure until the re-encoding starts at 10. This stays: the refusal is explicit, and the alternative is a wait of over 10 minutes.

## Not tried

Spares on real board agents, the witness quorums below k + f devices, a model installation or `station update` at a lower k, adoption on real stations, the chat page, HTTPS, and n > 1.
