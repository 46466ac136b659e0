# A library that was stripped again stopped every coordinator

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** After `objcopy --remove-section .gnu_debuglink` on `libfmt`, the coordinator failed its self-check at each start.
- **Cause.** The record names a library by its build ID, which stripping keeps, but the checksum covers the ELF header.
- **Fix.** The name also has the header's `e_shoff`.
- **Cost.** The first start of this release records all libraries again.
- **Test.** `StoredDigestsTest.LibraryThatWasStrippedAgainIsANewLibrary`.
