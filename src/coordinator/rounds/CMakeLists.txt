codedlm_add_module(rounds
  DEPENDS codedlm_coding codedlm_generator codedlm_kernels codedlm_model codedlm_protocol
  TEST_DEPENDS codedlm_fakes)
