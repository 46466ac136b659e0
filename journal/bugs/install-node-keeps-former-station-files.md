# `codedlm-install-node` kept a former station's files

- **Found by.** An independent tester of the store (a model).
- **How it showed.** A coordinator that moved from a cooperative to another station kept `cooperative-key.pem`, `registry`, `https-chain.pem` and the former
  device CA's key. It used those files, and so exited at each start.
- **Cause.** The script only copied files.
- **Fix.** It removes each generated file that the new directory lacks, and the copy of another station's spec. Files that the operator has added stay.
- **Cost.** None.
- **Test.** `tests/cli/test_install_node.py`.
