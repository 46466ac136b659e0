codedlm_add_module(coding DEPENDS codedlm_kernels codedlm_model)

# A development tool that finds the matrices in parity_matrix.cc.
add_executable(parity_search EXCLUDE_FROM_ALL parity_search/main.cc)
target_link_libraries(parity_search PRIVATE codedlm_coding)
