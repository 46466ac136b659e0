codedlm_add_module(cache
  DEPENDS codedlm_coding codedlm_disk_cache codedlm_generator codedlm_kernels codedlm_model
          codedlm_protocol codedlm_rounds
  TEST_DEPENDS codedlm_fakes)
