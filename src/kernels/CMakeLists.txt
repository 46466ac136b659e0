codedlm_add_module(kernels)
# Scheduling before register allocation hoists loads until the sums spill (journal/kernels.md).
set_source_files_properties(micro_kernel_neon.cc attention_simd.cc narrow_products.cc PROPERTIES
                            COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-fno-schedule-insns>)

# The micro-kernels use the same file-local names, so a unity build must not combine them.
file(GLOB micro_kernel_sources micro_kernel_*.cc)
set_source_files_properties(${micro_kernel_sources} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
