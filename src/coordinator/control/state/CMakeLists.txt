codedlm_add_module(state
  DEPENDS codedlm_cache codedlm_defaults codedlm_generator codedlm_kernels codedlm_protocol
          codedlm_sampling codedlm_store)
