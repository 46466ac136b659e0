# `codedlm verify` accepted an export whose question was shortened

- **Found by.** An independent tester of the audits (a model).
- **How it showed.** In the code: "spray at noon" would pass for "Never spray at noon", as would any text of the prompt. An edited `id`, `model_digest`, `request` or `token_ids` beside the receipt was not compared.
  Without `--ca-file`, 30 of 400 random one-byte edits of a receipt passed, all of them in the `authority`. So did a second member `text` before the signed one.
- **Cause.** The command searched the whole prompt for the question, and used only the public key of the authority.
- **Fix.** The question must fill the prompt's last user message, whose delimiters follow from the model's chat template. The repeated members must equal the receipt's.
  The authority must match its own signature, and a certificate has one valid PEM text. No object may repeat a name.
- **Cost.** None.
- **Test.** `tests/pages/test_audit_page.py`, and `test_every_edit_of_a_receipt_is_rejected`.
