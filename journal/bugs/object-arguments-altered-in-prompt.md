# Arguments that a client sent as an object were sorted and rounded in the prompt

- **Found by.** An independent tester of the text path (a model).
- **How it showed.** A 20-digit SIM number in an earlier call became `8.933150319912346e+19`, and the names changed their order.
  Such integers in `tools` and `chat_template_kwargs` were rounded too.
- **Cause.** The arguments were serialized from the sorted tree of the body, and both trees held such an integer as a double.
- **Fix.** `ParseOrderedJson` keeps the digits of an integer beyond 64 bits, and the arguments come from that tree. This replaced
  a second parser that did the same for arguments in a string only.
- **Cost.** A chat with such arguments now has the limits of ordered JSON, as one with tools has. Its prompt changes.
- **Test.** `prompt_fidelity_test.cc`, `ObjectsKeepTheirOrderAndTheirLongIntegers`.
