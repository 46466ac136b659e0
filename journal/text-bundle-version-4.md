# Text bundle version 4

## Problem

Several fixes change how tokens become text, or text tokens: the text of added tokens, `normalized`, reasoning tags by token, `[THINK]`, and Ministral's calls.
The store has only tokens, so a new rule would change stored answers. Stop strings depend on the same rules, so a standby, a peer and the reference must all agree on them.

## Options

| Option | Result |
|---|---|
| Apply the rules to every model | Stored answers change, and coordinators of two releases end an answer at different tokens |
| A flag in each request | Earlier imports are fixed too, but the flag must be in the parameters, the response options, the answer format and the replay body, behind a cluster version |
| **A version of the bundle** | Chosen. The model's digest covers it, so everything that runs one model agrees. An affected model must be imported again |

A bundle gets version 4 only if one of the rules can apply to it, which every chat template does: the search for foreign calls decides an answer's finish reason, [which audits compare](bugs/upgrade-quarantines-honest-coordinator.md).
Fixes that the import can make in the stored data need no version: ids of added tokens, split patterns, variables, end tokens and sampling defaults.
