# Clang's fuzzing build computed wrong attention weights with AVX2 and AVX-512

The known-answer test failed when a tester (a model) ran it in `build-fuzz`. `RoundNarrowWeights` lost all but the low 128 bits of each vector.

**Cause.** A miscompilation by Clang 14, not undefined behavior. In the source, the kernel and its lambda `round_weights` both have the baseline target,
so their calling conventions agree. Clang's `flatten` forces only the direct calls of `RunWithAvx2` and `RunWithAvx512` inline, without the inliner's
calling-convention check. The sanitizers made `round_weights` too large to inline. It returned its vector in XMM registers, and the caller,
now AVX code, read one YMM or ZMM register. Clang without sanitizers passed at `-O0`, `-Og` and `-O2`; with them it also failed at `-O2`.

g++'s `flatten` is recursive. In the release program, no function that these two wrappers call takes or returns a vector by value.

**Fix.** With Clang, the two wrappers have no `flatten`. The ordinary inliner then leaves a kernel out of line if inlining would change a call's convention.
In the LLVM IR of `src/kernels`, functions that exchange a wide vector by value with a caller of another target fell from 2 to 0.
`always_inline` on the lambda would have covered only this kernel.

**Cost.** With Clang, such a kernel runs as baseline code that calls the AVX helpers. At `-O2`, `WeighNarrowBlock` (AVX-512, 4 queries, head size 64, three runs
on a loaded x86-64 server) went from 0.27-0.42 to 1.1-1.4 µs, and under ThreadSanitizer from 0.58-0.64 to 1.6-2.1 µs.
The disassembly of g++'s release build of `src/kernels` is unchanged.

**Test.** `src/kernels/known_answer_test.cc`, in the fuzzing configuration. No stage runs it there; after `./test fuzz`, use
`ninja -C build-fuzz kernels_test && build-fuzz/bin/kernels_test`.
