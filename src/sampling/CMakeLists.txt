codedlm_add_module(sampling
  DEPENDS codedlm_schema codedlm_kernels codedlm_text
  TEST_DEPENDS codedlm_request)
